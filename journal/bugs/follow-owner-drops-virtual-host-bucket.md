# With virtual-hosted addressing, the uploader's `--follow-owner` wrote to another bucket

**Found by** an independent tester (a model) of the clients. The key `trips/vehicle-2/trip` of the bucket `fleet` was stored as `vehicle-2/trip` in the bucket `trips`, and the uploader exited with 0.

**Cause.** The owner's address replaced the URL's host, which held the bucket. The last HEAD then got 404, which the uploader took for size 0, and it accepted any size up to the recording's.

**Fix.** `--follow-owner` uses path-style addressing. The last HEAD must report exactly the uploaded size, so the uploader also fails if its trip was deleted or replaced by a shorter one just before.

**Tests.** `test_uploader_follows_the_owner_with_virtual_hosted_addressing` and `test_uploader_fails_if_its_trip_is_deleted_after_the_last_append`.
