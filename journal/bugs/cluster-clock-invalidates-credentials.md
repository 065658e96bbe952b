# Clocks that were ahead made valid credentials invalid

**Found by** reading the code during [the fix of pruning](wrong-clock-prunes-revocations.md), and reproduced on real processes with a preloaded clock.

**Symptom.** All nodes' clocks were a week ahead for a while, as with a wrong time server. After their correction, credentials that nobody had revoked got 403, and so did new ones with the same lifetime.

**Cause.** The nodes agreed on the time, so the cutoff passed the expiration of a revocation, and a cutoff is final.

**Fix.** The cutoff also stays a day behind the time in the latest valid signature that the pruning thread has received. Clients do not share the cluster's time server, and
while its clocks are wrong, no request with a right time is valid.

**Rejected.** Lowering the cutoff would make the pruned credentials valid. Bounding the wall clock by the monotonic one fails at a restart.

**Cost.** Nothing is pruned while the owner of the first range receives no S3 requests. A client with credentials whose clock is equally wrong still lets the cutoff advance.

**Test.** `RevocationTest.ClusterWhoseClocksAreAheadOfItsClientsInvalidatesNoCredentials`. The other tests of pruning now supply a client's time.
