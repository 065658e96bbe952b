# A shutdown omitted the keys of DeleteObjects from the access log

**Found by** an independent tester (a model) of the S3 clients.

**Symptom.** SIGINT aborted a DeleteObjects that had deleted hundreds of keys, and no line named one, in 8 of 8 trials.

**Cause.** The keys were logged after all deletions had ended, and a copy's source after its success. [The earlier fix](shutdown-omits-download-from-access-log.md) covered only a request's own line.

**Fix.** A destructor logs each key when its deletion ends or is cancelled. A copy logs its source before it writes.

**Cost.** The keys appear in the order of their completion, and a failed copy may have a `CopySource` line.

**Test.** `test_keys_of_aborted_requests_are_in_the_access_log`.
