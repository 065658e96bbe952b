# Faults that last

## The problem

The brief allows 10 s of refusals. Independent testers (models) showed on real processes that one broken link stops a range for as long as it stays broken, while 8,999 of 9,000 new
simulator seeds passed. The simulator ended every fault after at most 24 s, and demanded progress only afterwards. Two earlier efforts had fixed the known cases, and testers then found new ones.
So `--lasting` checks the whole kind, as TigerBeetle's liveness mode does: it heals only a core that the failure model says is enough.

## A run

1. Clients append to trips, delete them, write small objects beside them, and read. In 15% of the runs they only read.
2. Half of the runs have the other modes' transient faults, without those that destroy data. A quarter have three to six failovers of a gateway or the controller, which raise the backoffs.
3. Lasting faults start, among the transient ones or after them, some of them during a drain, a checkpoint or a recovery. They leave a gateway, a controller, and all targets but two.
4. Some runs restart the core, one node at a time.
5. `LivenessChecker` observes 120 s more. Then everything heals, every key is read, and the history is checked.

The clusters have equal or unequal failure domains, a code in 15% of the runs, a quota in 25%, little free space in 5%, and zones that take 2 to 5 s to read in 7%.

## What is demanded, and what is not

| Question | Decision | Reason |
| --- | --- | --- |
| May a client change its gateway? | Only if that gateway is an end of a faulty link | The cluster cannot know which end is faulty, and may exclude the one in the core. Otherwise a retry elsewhere would hide a core gateway that never serves |
| When does a wait start? | At the request, the end of the transient faults, or the return of a restarted core node | A further fault outside the core does not restart it |
| May a target's fault start among the transient ones? | No, only once the health is `ok` | The model permits two faulty targets, and needs an operator if the others have restarted |
| Two usable failure domains | Reads only, and after a gateway's fault only of old keys | That is the model's text. A target with any fault but a wipe counts as unusable, which is lenient |
| etcd has no majority | Reads only, and no other fault | Likewise |
| Ownership settles | In the last 60 s, each range fails over at most once, and once more for each recurrence of a fault | A faulty node may be tried again. Planned moves do not count, because the simulated balancer is eager |
| A copy is missing | No gateway can read it while the fault lasts | A target that only the controller cannot reach still serves |
| The status | It may lag by 7 s for a request and 10 s for a copy, and by one more scrub for an idle drive | The promises give it no bound |

A violation of liveness does not end the run, so that the checks of safety still apply. A request gives up after 30 s, which tells a slow recovery from none.

## What it rediscovers

These seeds ran on the code of 0.4.0, with an earlier draft of the mode, so only some still reproduce. To establish a cause, one build had twelve crude fixes, each behind a switch.
Each seed below fails without a fix, has no long wait with the fix for its cause, and still fails with three other fixes. Each scenario was run with all twelve, one at a time: its own fix ended its failure, except for the alternating ranges.
One other fix did so for the needless failover, whose scenario depended on a race and now repeats its fault.

| The testers' find | Seeds | Failures of this kind in 2,000 seeds |
| --- | --- | --- |
| [Small writes hide a stall](bugs/small-writes-hide-a-stall.md) | 3030, 3356 with `--fault-kinds gateway.link_down` | 0; 2 of 400 with that option |
| [Reads cause no failover](bugs/reads-cause-no-failover.md) | 39, 527 | 19 |
| [A closing range never fails over](bugs/closing-range-never-fails-over.md) | 192, 1442 | 6 |
| [An owner without etcd keeps an unreadable range](bugs/owner-without-etcd-keeps-unreadable-range.md) | 129 | 2 |
| [A needless failover stops reads](bugs/needless-failover-stops-reads.md) | 204, 1085 | 3 |
| [A damaged zone blocks a recovery](bugs/damaged-zone-blocks-recovery.md) | 361, 907 | 3 |
| [A held gateway outlasts the usable ones](bugs/held-gateway-outlasts-usable-ones.md) | 3066 with `--fault-kinds gateway.firewall`, 3001 with `--full --fault-kinds gateway.link_down` | 0; 1 of 200 and 1 of 100 with those options |
| [A controller misses etcd's large replies](bugs/controller-misses-large-etcd-replies.md) | 844, 1353 | 7 |
| [Short terms delay a takeover](bugs/short-terms-delay-takeover.md) | 566, 874, 1409 | 6 |
| [A controller in a crash loop keeps its term](bugs/crash-looping-controller-keeps-term.md) | 666, 1079 | 2 |

The last column sorts the reports by their text and faults, so it is an estimate. Of the 150 failures, 52 were of repair: unreachable and unheard targets were never repaired, which has been fixed since.
Seed 1786 looked like seed 129, but needs more than that one fix.

It missed five of the testers' fifteen finds on ownership and the controller:

| Find | Why |
| --- | --- |
| [Ranges alternate between uncallable gateways](bugs/ranges-alternate-between-uncallable-gateways.md) | The checks show it in a scenario. It needs the same firewall on two idle gateways, and no random seed was confirmed to have it. One such gateway failed the check of ownership, with 39 failovers in 60 s |
| An unheard target stopped all writes | The checks showed it in a scenario, now `WritesContinueWithAnUnheardTarget`. It needs restarts of the controller and the gateways, and more writes than the capacity. No seed had all that |
| A failover after an outage of etcd replays whole zones | It needs millions of records, and events take no time here. The trace of a scenario with slow drives does show a recovery that advances being reassigned after 7 s, but a run with slow drives has no bound after a power loss |
| A deposed owner's GC exhausts the zones | No seed of 100 with `--full --fault-kinds gateway.link_down` showed it. The testers needed 76% fill and far more load |
| etcd's leadership moves to a slow member | The simulated etcd has no members |

It found two new bugs: [idle seals stop reads without etcd](bugs/idle-seals-stop-reads-without-etcd.md), and [the status hides a hung drive](bugs/status-hides-a-hung-drive.md). It found no loss and no wrong answer.

## Failure rates

With that repair fixed, 48 of the seeds 1 to 1,000 fail, at 0.8 CPU seconds each: 33 for a wait, 12 only for the status, 2 for a recovery, 1 for the ownership, and none for repair.
With `--fault-kinds KIND --seeds 5001:100`, in which a run has up to three faults of that kind:

| Kind | Failed seeds of 100 |
| --- | --- |
| `none`, `crash`, `power_loss`, `pause`, `drain`, `drive_failure`, `drive_wipe` | 0 |
| `firewall` | 2 |
| `packet_loss`, `slow_link`, `slow_drive` | 3 each |
| `mtu_black_hole`, `slow_processor` | 4 each |
| `link_down` | 7 |
| `drive_hang` | 54, all for the status |
| `etcd_outage` | 58. The simulated targets seal idle replicas after 2 to 60 s |

Rare failures remain among the kinds with 0, such as the controller's crash loop. These failures have not been traced, and have no scenario:

- With three failure domains, ranges keep failing over while one target's links lose 20 to 70% of their packets (seed 381). With slow gateways they do too.
- Two gateways that the controller cannot use, for different reasons, keep the ranges from the third.
- Requests fail, and the status names no faulty node (seeds 69, 104 and 820).

## Wrong guesses

- **Uniform faults found little.** Most random links are ones that nothing depends on. The peers are now weighted by role, the victim is usually an owner or the active controller, and half of the runs with a link fault restart the core.
- **Clients that use only the core hid faults.** The links of a faulty gateway without ranges carried nothing, so it was never excluded. Unchecked reads now go to every gateway, which also exposes stale answers.
- **A machine that lost power for 0.1 s every few seconds** made requests wait, because each forwarded call took its whole timeout. No machine boots that fast, so power now stays off for at least 5 s.
- **A fill of 60% was refused** at `live_fraction=0.475`, because small zones have large fixed costs. A nearly full run now fills until the first refusal, and deletes a quarter.
- **A failed drive that nothing touches** was reported as hidden by the status. Only a scrub can find it.
- **An attempt from before the core had healed** waited 10 s for its answer, and its client sent no other. The client now retries when the core is complete.
- **With a code and a GC that is always on,** 4 of about 5,000 seeds exceeded the CPU limit. In the one that was traced, GC rewrote one narrow coded segment 40 times per second without end, and two more have the same probes. The cause is not known.
  The other modes raise `gc_free_fraction` to make GC run, and this one keeps the default for coded runs. Whether a coded cluster that really lacks space can loop like this is open.

## Limits

A message is lost or delayed alone, whereas TCP blocks the later ones of its connection. A slow drive has no queue. The clients send no multipart uploads and change no bucket.
