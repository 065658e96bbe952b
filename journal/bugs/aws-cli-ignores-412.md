# The AWS CLI reported a refused change of metadata as a success

**Found by** a review (a model) of [the move's 412](move-loses-appends.md), and reproduced with the AWS CLI 2.34.24.

**Symptom.** `aws s3 cp KEY KEY --metadata a=b --metadata-directive REPLACE` on a growing trip of 5 MiB printed nothing, exited with 0, and changed nothing.

**Cause.** The self-copy got 412, and the `aws s3` commands take each `PreconditionFailed` for a destination that `--no-overwrite` skips.

**Fix.** Their writes get 409 `ConditionalRequestConflict` instead, unless they send `If-None-Match`. Other clients keep the 412 that the manual promises.

**Test.** `test_conflict_is_not_412_for_the_aws_s3_commands`.
