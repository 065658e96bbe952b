# A suspended owner dated writes early, so they expired early

**Found by** the project's own review (journal/wall-clocks.md), and reproduced in the simulator.

**Symptom.** The host of a range's owner is suspended for 30 s while no controller runs. An object that it writes afterwards expires 30 s early.

**Cause.** A write is dated by the later of the owner's clock and the reference time, which the owner advances by its monotonic clock.
A suspension stops both, and only a heartbeat's reply corrects that.

**Fix.** The gateway that has the client sends its own time with each mutation, and the owner dates it no earlier. That is the earlier of
the sender's clock and its reference time, so one clock that is ahead postdates nothing at other owners. The field uses bytes that 0.2.0 leaves 0.

That left the writes that the suspended gateway itself received. Now a write whose sender and owner share a host also waits for a [query of targets](../../src/gateway/clock_check.h) that began after it arrived.
If two failure domains are at least 1 s ahead, it gets the earlier of their times. A time beyond the reference time needs half of all domains. Concurrent writes share a query.

A gateway registers its kernel's boot id, and each route carries that of its owner. An unknown id counts as the same host. The sender reports the targets that do not answer its query, so a partitioned one becomes unready.

| Attempt | Result |
| --- | --- |
| Date writes by the client's signing time | A client whose clock was 10 minutes ahead put `Last-Modified` 599 s in the future, also for another client's next PUT of the key |
| Query only for a presigned request, or if the signing time disagrees | No query for most writes, but the object of a client that shared the suspension still expired early |
| Query before the wait for credit | Under overload, the longest wait exceeded the limit of `RefusedWritesDoNotStarve`. The two waits now overlap |
| Wait for the answer without recording its absence | A gateway missed its own isolation of 1 s, and a PUT then replaced a later append |
| Query also if the owner is on another host, whose clock has kept running | An independent tester (a model) partitioned a gateway without ranges from the targets. It stayed ready, and 28 of 407 appends through a proxy took over 10 s. Now 0 of 1,339 do, with a loopback address for each gateway |
| Identify a host by its address | Two gateways with different addresses on one suspended host still dated their forwarded writes early |
| Let the owner query for every write, with no time from the sender | It removed the special cases and passed the suspension tests, but every append in production would take three more RPCs. Four scenarios failed. `RangeTriesOneThreadOfEachGateway` did so for 20 of 20 seeds, probably because the query did not yet report silent targets |
| Believe any two domains | The same tester set the clocks of two of seven targets a year ahead, and 28 of 100 PUTs got that date and outlived their lifecycle rule. Now 0 of 300 do |
| Copy the request for each new date | The same tester found by reading that a retry then freed the key that its attempt still used. It has no test, because no effect was observed |

A stopped clock cannot tell that a heartbeat is old. A correction after the commit is lost if the owner fails first, so the query precedes the write.

**Limit.** Virtual machines, and containers that are given their own boot id, count as separate hosts, and the promise covers one.

**Cost.** Such a write takes one more round trip, and gets 503 at a gateway that reaches targets in fewer than two failure domains.
On one host that is every write; the cost on several was not measured. With `bench fleet --fill 0.6 --duration 10`, 4 gateways of 2 threads and 6 targets with memory drives on 16 cores, built without a profile and run alternately:

| | Appends/s | Server CPU per append, µs |
| --- | --- | --- |
| Query only if the signing time disagrees | 23,747; 24,240; 25,428 | 411; 411; 390 |
| Query for every write | 23,204; 23,662; 23,252 | 461; 453; 458 |

**Tests.** `SuspendedOwnerTest`, `SharedHostTest`, `ForwardedWriteTest`, `SixDomainClockSkewTest`, `ClockSkewTest.TargetWhoseClockIsAheadDoesNotPostponeTheExpiry` and `LateMutationTest.OwnerNoticesItsIsolationWhileAWriteAwaitsTheTime`.
No real host was suspended.

**Since 0.4.0** the [replies to the log round](../time-in-replies.md) replace the query.
