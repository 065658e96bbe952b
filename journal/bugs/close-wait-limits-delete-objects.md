# DeleteObjects of recent keys was limited to 26 requests per second and thread

**Found by** an independent tester (a model) of the fixes to requests. No release had the bug.

**Symptom.** Through HAProxy, 250 clients that each wrote and deleted a key waited 4 s, and some got 503, on an idle cluster.

**Cause.** Two fixes met. A request takes [one of 8 permits](delete-objects-collapse.md), and only then began its [0.3 s wait for the client's close](busy-proxy-skips-close-wait.md).

**Fix.** The wait begins once the body has been read, so it overlaps the time in the queue.

**Test.** `DeleteObjectsTest.QueuedRequestsAwaitTheirClosesConcurrently`.
