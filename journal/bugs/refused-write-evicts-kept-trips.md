# Refused requests evicted every kept trip

**Found by** an independent tester (a model) who reviewed 0.4.0.

**Symptom.** At 81% full, 30 DELETEs of one trip got 412, or 30 overwrites 403. All kept trips of the cluster were then gone.

**Cause.** Planning counted the trip as deleted, and the generation and the quota were checked afterwards. The count then looked like the load generator's turnover.

**Fix.** The admission is a query, and the bytes count once the records have entered the log.

**Test.** `ChurnKeptObjectTest.RefusedDeletionsEvictNothing`.
