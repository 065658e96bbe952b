# The targets' time in the replies to a round

## Problem

0.3.0 [queried three targets](bugs/suspended-owner-dates-writes-early.md) before every write whose sender and owner share a host. On one machine that is every
write, and it cost 86 of 696 µs at 10,000/s. With owner routing it would be every write in production too.

Only a reply to a request that follows the write can show that the host was suspended before it. A write's log round is such a request, but the record's date is in it already.

## Options

| Option | Result |
| --- | --- |
| Date a write only after the next round's replies, and send it with the round after that | Not built. It keeps 0.3.0's order, but doubles the wait for rounds, and a range with 100 appends/s would still send three extra RPCs per write |
| Targets refuse a round whose date is early, and the owner dates it again | Not built. A target on the suspended host accepts it, so one LSN would have two contents, which breaks recovery's union |
| Fail a write whose date is not confirmed, and leave the rest to its retry | Not built. A conditional PUT's retry gets 412, and two targets with wrong clocks would fail writes forever |
| A new owner dates the tail's unreported records again | Not built. It would change `Last-Modified` of acknowledged writes at each failover |
| **Confirm by the round's replies, and otherwise query and correct before the acknowledgement** | Chosen |

## Design

- At cluster version 2, a target appends its Unix time to the reply. A date is confirmed if two of the three times are less than 1 s ahead of the clock that dated it, at the round's start.
  A missing time or a round of over 1 s confirms nothing, which costs a query and is safe.
- The owner only flags the response. The sender knows whether it shares the owner's host, and has 0.3.0's query, with its rule that a time beyond the reference needs half of all domains.
  It then sends `correct_date`, which dates that version or multipart upload again if it is 1 s or more early.
- It sends the correction also if the query finds nothing, because NTP may have stepped the clock between the write and the query.
- While the last query showed a clock that is behind, queries precede writes again, so only the first writes after a suspension are ever visible with an early date.
- If the sender or owner fails before the correction, the write is unacknowledged. A PUT's retry is a new write. An append's retry is recognized by its bytes, so it dates the trip again,
  if it repeats the last append, and the date precedes this owner's start or its last unconfirmed date.
- At version 1 the owner may run 0.3.0, so the query precedes every write as before. `ClockCheck` therefore stays, off the usual path.

**What is weaker than in 0.3.0:** a write that is never acknowledged, and never retried successfully, can keep an early date. That needs a suspension, and a failure within the next few round trips.

By itself, that took an append at 10,000/s from 925-977 µs to 767-836 ([all runs](batching.md#each-change-by-itself)), and at 24,000/s from 569-612 to 537-567.

## Tests

`SuspendedOwnerTest` and `SharedHostTest` now run at both cluster versions. Two tests of the wait for the query, `SenderThatCannotConfirmTheTimeBecomesUnready` and
`OwnerNoticesItsIsolationWhileAWriteAwaitsTheTime`, run unchanged at version 1, because at version 2 there is no such wait. `DateCorrectionTest` is new.

## Independent review of the two weaker promises

By an independent tester (a model).

**The early date affected one acknowledged write, which is fixed.** The retry of CompleteMultipartUpload succeeds by reading the object, so nothing corrected its date if the sender had failed first.
In `CompletionOfAnUploadIsNeverStoredWithAnEarlyDate`, the object expired early after a suspension of 30 s. The query now precedes each completion, as in 0.3.0, which costs one round trip per upload.
By reading, every other acknowledgement follows a confirmation or correction: the retry of a PUT, a copy or CreateMultipartUpload is a new write, and an append's is dated again. A conditional PUT's retry gets 412, which acknowledges nothing.
An unacknowledged write can still keep an early date. Only the query before every write prevents that, for 12% of an append's CPU time.

**"503, unless the mutation is already being written" is what 0.3.0 did.** It checks the incarnation only before it sends a mutation to the owner. With its real binary, a PUT waited for a paused target while
its gateway was stopped for 1 s, and got 200 in three of three runs. The old sentence was therefore wrong. Version 2 only lets an isolated owner log its own write where 0.3.0 first waited for the query.
That write holds its key's lock, and a successor's seal stops it, so it undoes nothing later (`WriteThatAnIsolatedOwnerHasLoggedDoesNotUndoALaterOne`).
