# A stalled CreateBucket undid a later DeleteBucket

**Found by** an independent tester (a model) of the ranges. A gateway paused during a CreateBucket. The client created and deleted the
bucket through another gateway, and the bucket returned when the first one resumed.

**Cause.** The caller was checked before a wait of up to 4 s, and the transaction required only that the key did not exist, which is
true again after a deletion. Reading the code showed a second case: a CreateBucket of an existing bucket succeeded without a write,
so a stalled DeleteBucket could follow it.

**Fix.** Every change checks its caller immediately before its transaction. A pause can still fall between the two, so the transaction
must fail after any later change. A creation now also compares a key that every removal writes. A repeated creation reads the bucket's
first range, and reopens the bucket if a deletion has closed it, which cancels that deletion.

**Rejected.** Comparing the catalog's revision makes all concurrent creations conflict. Rewriting the bucket's key at each repeated
creation costs a write to etcd before every upload of rclone.

**Cost.** One more read of etcd per creation, and one read of a range per repeated creation.

**Tests.** `BucketChangeTest.StalledCreationDoesNotUndoALaterDeletion` and `StalledDeletionDoesNotFollowALaterCreation`.
