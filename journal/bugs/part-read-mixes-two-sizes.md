# A GET of a trip's only part mixed two sizes

**Found by** an independent tester (a model) of the S3 clients.

**Symptom.** `GET ?partNumber=1` during an append returned the earlier bytes as the only part, with the ETag and the closed flag of the later size, in 150 of 300 trials.
A DELETE with that ETag then removed bytes that were never read.

**Cause.** One lookup chose the part's range, and a second one read it. Only their versions were compared, which an append keeps.

**Fix.** The range of an only part is open-ended, so the second lookup decides the size. The read starts again if an append has turned a multipart object into one part, which happens once per version.
Starting again after every append would starve the readers of a busy trip.

The same mistake was in the last range of `aws s3 cp`, which ends at the size of its `If-Match` but had the current ETag and closed flag. It now has those of that size.

**Tests.** `test_only_part_includes_a_concurrent_append` and `test_last_range_of_the_aws_cli_ends_at_the_size_of_its_etag`.
