# A suspended owner dated writes early, so they expired early

**Found by** the project's own review (journal/wall-clocks.md), and reproduced in the simulator.

**Symptom.** The host of a range's owner is suspended for 30 s while no controller runs. An object that it writes afterwards expires 30 s early.

**Cause.** A write is dated by the later of the owner's clock and the reference time, which the owner advances by its monotonic clock.
A suspension stops both, and only a heartbeat's reply corrects that.

**Fix.** The gateway that has the client sends its own time with each mutation, and the owner dates it no earlier. That is the earlier of
the sender's clock and its reference time, so one clock that is ahead postdates nothing at other owners. The field uses bytes that 0.2.0 leaves 0.

| Option | Result |
| --- | --- |
| Infer the lag from the sender's bound on the owner's monotonic clock | Not built. A sender without a recent reply has no such bound |
| Date writes by the client's signing time | Built and removed. A client whose clock was 10 minutes ahead put `Last-Modified` 599 s in the future, also for another client's next PUT of the key. It cannot date a presigned request either |
| Get the time from the targets | Not built. Before the write it adds a round trip to every append. Afterwards it needs a field in their replies, and a second record that changes a date which a reader may have seen |
| Refuse writes without a recent heartbeat | Not built. A stopped clock cannot tell that the heartbeat is old |

**Open.** A write that the suspended gateway itself receives, before its first heartbeat's reply or correction of its clock, is still early.
It has heard from no running clock by then. The signature check limits that to 15 minutes, except for a presigned URL or form from before the suspension.

**Tests.** `SuspendedOwnerTest.ForwardedWriteDoesNotExpireEarly`; `DirectWriteIsKnownToExpireEarly` is the expected failure.
