# A legal hold was set without the action, or on another object

**Found by** independent testers (models) of access control and of the core.

**Symptom.** Credentials with only `write` set a hold through the tag `zonestore-hold`. Separately, a repeated append with a hold got 200 while a PUT replaced the trip, and the
new object was held.

**Cause.** Only the header was checked against the action `hold`. A repeated append sets its hold with a second request, which named no version.

**Fix.** `authorize_legal_hold` checks the attributes that a request would store, whether they come from a header, a form, PutObjectTagging or a copy's source. Refusing every PutObjectTagging with that tag
would stop a writer from adding a label to a held object, so the owner accepts it on the condition that the object is already held. The repeated append's request is conditional
on the version. If it fails, the append gets 503, because it may have closed the trip.

**Cost.** Without `hold`, copying an object that has the tag needs `x-amz-tagging-directive: REPLACE`.

**Tests.** `tests/integration/test_s3_hold_permission.py`.
