# A late request passed as the retry of another, or as the successor of a late one

**Found by** a reviewer (a model), by reading, and by the author of the marks.

**Symptom.** After a refusal, any request for that key with a matching signing time passed as its retry. A test had depended on that: its last append followed a refused one with other bytes.
And if nginx answered two requests of one connection with 504, a late append became the proof of the late DELETE behind it.

**Fix.** Attempts must have the same credentials, operation, offset and body. A copy's body is left out, because its source may grow. A request that appears delayed and passes no check itself leaves no connection in the mark,
unless it is known to follow the previous change. Omitting the connection of every such request would have made each overwrite by a wrong clock wait behind a proxy.

**Cost.** A client with a wrong clock that never repeats a request is refused for up to 30 minutes after another writer's change. Before, its third request passed.

**Tests.** `LateRequestGuardTest.OnlyTheSameRequestIsARetry` and `LateAppendIsNoProofForTheNextRequestOfItsConnection`.
