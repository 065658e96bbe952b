# A repeated `key remove` did not wait for the drives

**Found by** reading the code.

**Symptom.** `key remove` failed because the drives could not record it. Its repetition said that the key "is not a valid access key", although a loss of etcd could still undo the removal.

**Cause.** The command stopped at the check of the key's validity, before it synchronized with the drives.

**Fix.** For a key that is already removed, it only synchronizes, and succeeds once the drives have the removal.
The other commands were read for the same mistake. `credential revoke`, `key enable` and both listings synchronize on every run, each `key add` makes a new key, and `credential issue` stores nothing.

**Test.** `test_repeated_key_removal_reports_whether_the_drives_have_it`.
