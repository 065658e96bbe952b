# The backup failed for an object with 95 metadata entries

**Found by** an independent tester (a model) of the operator's tools.

**Symptom.** It reported a closed connection for that object.

**Cause.** Python's HTTP client accepts 100 headers.

**Fix.** The program raises that limit, for which Python has only a private variable.

**Test.** `test_restore_reproduces_hundreds_of_metadata_entries`.
