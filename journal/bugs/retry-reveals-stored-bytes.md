# Append-only credentials can test guesses of stored bytes (a limit)

**Found by** the developers. The manual states it.

**Symptom.** An append inside an object succeeds if the stored bytes equal its body, and gets 400 otherwise. So a holder of `append` learns each byte under its prefix in 128 requests on average. The access log has each wrong guess.

**No fix keeps the protocol.** A client that has lost a response must learn whether its bytes or another writer's are stored, or it either drops its chunk or duplicates it. That answer is the comparison.
A guess is the same request as an honest retry of one byte, so the server cannot answer one and refuse the other. These options were examined, and none was built:

| Option | Why it fails |
| --- | --- |
| Compare only bodies of a minimum length | The client appends known bytes, and then guesses the one byte before them |
| Compare only whole appends | A rebooted vehicle sends other lengths than before, and then continues inside a stored append. A self-copy or a restore also merges the appends. Honest retries would fail |
| Compare only near the object's end | The end of every trip is still readable, and that is more bytes than a client can guess. The retry of a large append would fail |
| Limit the conflicts per credential | It only slows the reader, and each of hundreds of threads would have its own limit. Vehicles that share credentials would block each other's retries |
| Recognize a retry by a token | The SDKs send none that survives a reboot, so it is a new protocol |

A prefix for each vehicle limits the exposure to that vehicle's own footage.

**Test.** `test_append_only_credentials_learn_no_stored_byte` is the expected failure.
