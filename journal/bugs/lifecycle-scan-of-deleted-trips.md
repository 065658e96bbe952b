# The lifecycle scan stalled a range with many deleted trips

**Found by** an independent tester (a model) of the S3 clients. With any expiration rule, 6 million adjacent deleted trips stalled their owner
for up to 0.55 s every 5 s. With 16 million, the range failed over six times in 40 s.

**Cause.** A step of the scan was limited to 128 live objects. It passed any number of deleted keys, which are remembered for a day, without yielding.

**Fix.** The step also ends after 4,096 deleted keys, as a listing's does. The other scans were checked for the same mistake:
[those of uploads](scans-of-many-parts.md) had it.

That check missed the loop over the rules' prefixes. An independent tester (a model) of the limits measured waits of 1.3 s with a million rules, so
a step now also ends after 128 prefixes.

**Tests.** `BoundedScanTest.ExpirationYieldsAmongDeletedTrips` and `ExpirationYieldsAmongRulesWithoutObjects`.
