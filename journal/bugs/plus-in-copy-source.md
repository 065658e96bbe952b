# `s5cmd mv` lost a key that contains a space

**Found by** an independent tester (a model) of the S3 clients.

**Symptom.** `s5cmd cp` of a key with a space got 404. With the keys `front rear` and `front+rear`, `s5cmd mv` copied the second twice, and deleted both.

**Cause.** s5cmd encodes a space in `x-amz-copy-source` as `+`, and the gateway took it literally.

**Fix.** `+` is a space in that header. Amazon S3 was not tested, but it answers `NoSuchKey` to an unencoded `+` (aws/aws-sdk-js, report 1821).

**Cost.** A program that builds the header itself must encode `+` as `%2B`, as it must for Amazon S3.

**Test.** `test_plus_in_copy_source_is_a_space`.
