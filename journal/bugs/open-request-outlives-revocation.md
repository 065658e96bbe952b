# An open request changed objects after its credentials had become invalid

**Found by** an independent tester (a model) of access control.

**Symptom.** PUT, DeleteObjects and form requests whose bodies ended 50 s after a revocation, a key's removal or an expiration deleted
or replaced objects, in 7 of 7 cases.

**Cause.** Credentials were checked once, before the body was read.

**Fix.** `Incarnation::check_caller`, which precedes each attempt of a mutation and each staged part of a body, also checks the
credentials, and the expiration of a presigned URL or a form. Unless the keys have changed, that compares one version and two times.
A download that has started continues: it reads only what it was allowed to open.

**Cost.** An upload now fails if its credentials, URL or form expire before it ends.

**Tests.** `test_open_requests_change_nothing_once_their_credentials_are_invalid` in `tests/integration/test_revocations.py`.
