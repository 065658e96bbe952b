# Which replicas recovery may believe

## The problem

A committed record is on all three replicas of a log segment, so one replica's summary lists them all, unless its drive has
returned with older content. Write counts reach etcd every 30 s, so a shorter rollback goes unnoticed. Recovery accepted one
restarted replica after 5 s, on the argument that two silent targets beside a rollback are three failures.

That argument was wrong: a target that boots late has not failed. After a power loss on every node, one drive that was 20 s old
and booted first left 1 of 21 acknowledged chunks, with health `ok`. The 5 s also started before the restore check, so they could
shrink to 100 ms. Of 60 start times in the simulator, 16 lost data if the intact targets started 0.5 s later, 51 at 3 s and all at 10 s.

The random schedules had combined undetected rollbacks only with gateway faults, on the same argument. A fault that the
simulator excludes is an assumption that nothing tests.

## Options

| Option | Outcome |
| --- | --- |
| Count the 5 s from the first reply, or wait longer | Not built. Machines boot minutes apart, and any timeout makes two failures depend on it |
| Store write counts in etcd more often | Not built. Only a write to etcd before each acknowledgement closes the window |
| Always wait for all three replicas | Not built. Every failover with a dead target would need an operator |
| One replica that has not restarted, or else all that are not gone | Chosen. None of the 240 runs above loses data |

*Gone* needs a durable record: etcd lists the drive as stale, or lists as many other drives as the target had with it, or an operator
has declared it lost. A target used to say "gone" for every drive that it did not serve, also for one that was merely unplugged or slow
to mount, and also when the request was meant for the previous holder of its address.

A failed drive is not recorded as gone. A record would have to be final, and then a loose cable on three targets would discard three
good drives. If it returns errors, it excuses the third replica when two others are undamaged, so one dead drive among 3,840 does not
delay the return of power. At first a target that had outlasted the restart grace period counted likewise. That repeated the mistake above, and
[lost data](bugs/grace-period-excuses-a-replica.md).

The price is an operator in cases that used to resume: after a total power loss, one target never returns.

## When the operator is wrong

Recovery lists each replica that it did without in the root, and nothing resets such a replica until an owner has read it. If it holds a
record that reports a discarded LSN as committed, it stays, and the status shows `writes_discarded`. A loss of only the last round cannot be
told from an unacknowledged write. Detecting this in orphan collection, without state, did not work on paper: the end of an epoch is
forgotten at the next checkpoint, and repair and GC reset replicas without that path.

## Other steps that discard data

| Step | Depended on | Now |
| --- | --- | --- |
| Erasing a stale drive after repair | Three replicas that the map showed as healthy | Three verified copies |
| The same when repair makes no progress for 60 s | One readable replica, even a damaged one | Two verified copies; the 60 s only postpone it |
| The same when no segment can be placed without it | For a recovering range, the prefix of an error message; for a closing one, nothing | One verified copy of every segment, from zone reports |
| Resetting the replica of a target that outlasted its grace period | A committed copy of all records | Unchanged |
| A release without a log record after 300 ms | Committed deletes and a read barrier | Unchanged |
| The restore check without some targets after 5 s | A target that has not restarted | Unchanged |
| Expiry of staged bodies; idle seals; drive timeouts | Time | Unchanged: they discard nothing that was acknowledged |
| Lifecycle expiration | The owner's clock | Unchanged: the user asked for it |

Requiring verified copies first kept needed drives from being erased, in 5 of about 9,000 seeds:

| Cause | Change |
| --- | --- |
| The evidence was the text of a stall reason, which flickered while recovery sealed again | A field of the report |
| A range that cannot record its epoch retains GC victims that were reset without a log record, and counted them as lost | It verifies as a recovering range does: a segment that no inspected drive holds was released |
| Both written replicas of a segment were gone, and its third copy was in origins | Origins on inspected drives count |
| Each reassignment of a stalled recovery restarted the delay before the erasure | The evidence lasts until the topology changes |

Random boot orders did not detect the planted bug `timeout_excuses_two_replicas` in 600 seeds: exactly the two intact holders of the open log segment must be
late. Half of the rollbacks in an outage now choose that order, and seed 105 detected it. With recovery's present rule, seed 61 of 600 does.

## A dropped write after a rebuild

In 2 of 2,500 seeds that lose etcd, a PUT with an unknown outcome took effect after a later DELETE had succeeded. Recovery had dropped the partly
stored record, the new epoch could write nothing, and the DELETE of the missing key passed only a read barrier. The rebuild must keep such a record,
because with one rolled-back drive it could be acknowledged. We first exempted these runs in the checker, and reverted that: a mutation that succeeds
without a record now commits an empty one until the zones record the epoch.

## What the random schedules still exclude

| Combination | Reason |
| --- | --- |
| Lost or damaged data on three targets before redundancy is restored. A mistaken declaration of loss counts as one | Beyond promise P1. `AwaitedTargetTest` covers two mistaken declarations beside a rollback |
| Undetected rollbacks or bit rot on two targets, with a third target that never returns | Three failures. Bit rot in a zone's last records looks like a torn write |
| Two targets that never return; one whose data does not fit on the others | Repair could not end, which every run requires. Scripted scenarios cover both |
| A rollback to an image of a foreign drive | It is the fault `foreign_drive`, without the operator who ends it |
| A detached drive | Only scripted: it needs an operator for each drive |
| A drive that loses flushed writes while its target keeps running | Outside the model: such a replica is believed |
| Faults during the 10 s in which progress is checked, and during a rebuild of etcd other than its own interruption | The limit applies once faults stop, and a rebuild requires every target |

## The grace period across controller terms

Recovery no longer uses the grace period, so this now only keeps repair from pausing.

On separate machines, two targets had been lost for 45 s while every gateway was down, so the roots still listed them. After a power
cut, the new controller counted them as down, and all 27 ranges awaited them for another grace period: 22 s there, and up to 600 s in production.

The node record now says that this boot has exceeded the grace period. A new boot clears that in its registration. The same boot, back
from a pause, stays lost until etcd has been updated, for up to half a second. Otherwise it could take new records that the next term would not await.
A grace period that has not ended still restarts with each term.

The controller also reassigned 14 of those ranges at the moment their wait ended, because it had counted the wait as a stall. It now subtracts it.
