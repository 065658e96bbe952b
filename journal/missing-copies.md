# When a target's replicas stop counting

## Problem

Repair started only for a target without heartbeats that no witness reached. Testers showed two running targets whose data kept two copies for ever:
one that was [unreachable](bugs/unreachable-target-is-never-repaired.md), and one that was [unheard and empty](bugs/unheard-target-hides-lost-drive.md). A crash loop did the same.

## The rule

A replica counts only while the current boot of its target has reported it, and can serve it. `Member::is_out_of_service()` is the one predicate: a target is down, excluded, unheard for 10 s, or departing.
The map publishes each of these as down, so the status counts the missing copies. `down_duration` grows during all of them, and the target is lost at the grace period.

| Question | Option | Decision |
| --- | --- | --- |
| A target that returns briefly | Restart the grace period, as before | A flapping link or a crash loop then prevents repair |
| | Restart it after some time in service | It needs another threshold, and a cycle slightly longer than that still prevents repair |
| | **Subtract the time in service** | Any target that is out of service for most of the time becomes lost. One that serves most of the time does not |
| A target that only witnesses reach | Compare boot ids only | A drive that fails within that boot stays unnoticed, and a witness of 0.4.0 reports no boot id |
| | Relay its heartbeats through a gateway | Not built. It keeps the capacity, but registration, directives and the target list would need the relay too |
| | Declare it down | The witnesses stop probing it, so it could not return when writes need it. With three domains, writes would stop for a fault that costs nothing otherwise |
| | **A flag that each tick recomputes** | It is set unless [writes need its space](bugs/unheard-target-stops-writes-beside-full-domain.md) or [reads need its replicas](bugs/unheard-targets-count-as-unreadable.md). At first, three heard domains sufficed, even full ones. It is not set while the controller is congested or hears under half of the nodes |

The 10 s leave a better connected standby the time to take over. Reads still try such a target, as their last choice.

## Costs

- An unheard target now costs its capacity and a repair, like a dead one.
- A target that fails again soon after an outage is repaired sooner. The time in which it mounts its drives no longer gets a new grace period.

## Limits

- While writes need an unheard target, its last report still counts, and the status shows only `controller_unreachable`. A complete repair would not fit then.
- A new controller inherits only a grace period that has ended.
