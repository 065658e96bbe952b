# Unanswered DNS queries for a webhook kept a gateway from reconnecting to its targets

**Found by** an independent tester (a model).

**Symptom.** With 240 queues and name servers that dropped the queries, appends waited up to 28 s after a target's restart.

**Cause.** Every attempt started its own `getaddrinfo`, which a timeout cannot cancel. They occupied all 256 worker threads.

**Fix.** Concurrent lookups of one address share a call, in the whole process.

**Cost.** An attempt just after the name servers have returned can get the failure of an earlier lookup.

**Test.** `UnansweredNameDelaysNoOther`.
