# An interrupted restore dropped the closed state, and its guard refused newer objects

**Found by** reading the code, and reproduced on a local cluster.

**Symptom.** A restore that stopped between an upload's PUT and its closing append left it open, and the next backup replaced the closed state.
A restore also failed for any newer, open object with the size of its closed backup.

**Cause.** An [earlier fix](restore-changes-closed-upload.md) used two requests, and recognized the state between them by its size.

**Fix.** A PUT with `If-None-Match: *` accepts `x-zonestore-final`, so that state no longer exists. The second request and the guard are gone.

**Rejected.** Comparing the bytes, in both commands, cannot tell an interrupted restore from a new PUT of the same bytes, and an append could still precede the close.
Accepting the header on every PUT would let a final append that lacks its offset replace its trip.

**Cost.** The S3 API accepts one more request. Version 0.2.0 answers it with 400, so the script cannot restore such an object there.

**Tests.** `test_interrupted_restore_keeps_the_closed_state`, `test_final_put_never_replaces_an_object`, and the end of
`test_restore_keeps_the_etag_of_an_upload_that_was_only_closed`, which used to expect the guard's error.
