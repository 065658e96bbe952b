# The list of targets on the drives

## Problem

A write can be on three new targets only. After a loss of etcd, the other drives did not show that these exist, so a rebuild
[depended on the operator's count](bugs/rebuild-with-outdated-count.md). Any remedy must write to an earlier target before such a write is acknowledged.

## Decision

The controller keeps a versioned list of the registered targets in etcd, and sends each version to every target, which stores it in its superblocks.
A starting target takes it from etcd, and one that the controller cannot call [from its heartbeats](bugs/one-way-link-blocks-replacement.md). A new target is `joining`, and down in the cluster map, until one of these holds:

| Condition | Reason |
| --- | --- |
| Earlier targets in three failure domains have stored its id | `--declare-lost` allows two missing domains |
| Every earlier target with a healthy drive has answered, and one has stored it | A cluster of three must be able to replace two targets. A rebuild without options still reads that one, or names it |
| The same, but that one runs 0.2.0, or has no zone for its superblock | Rolling upgrades; added capacity must end a stall |
| All earlier targets are declared lost | None is left to store it |

Targets that register while others are joining share the next version. The first list is written once three failure domains have registered, [before a term accepts registrations](bugs/first-list-includes-spare-target.md) if they already have. Nobody waits for it.
No target is added [while all gateways are stopped](bugs/refused-rebuild-lists-spare-target.md).
A target is added once it has mounted [a usable drive](bugs/mistyped-name-blocks-rebuild.md), and the earlier ones have [confirmed the current version](bugs/added-targets-count-as-incomplete.md) by the same conditions.
A rebuild takes the highest version among the drives with the same last rebuild, and [each target of another list whose removal that version does not record](bugs/snapshot-reuses-list-version.md).
It writes a version above all earlier ones.

## Which targets may have data

Five bugs made a target without data count as one that may have some. One rule covers them: **once etcd has a list, a target has needed replicas only from its listing until its removal.** Registering, mounting and restarting show nothing.
The rule holds because an unlisted target is down in the cluster map, a removal needs three replicas of every segment elsewhere, and a rebuild lists every target that a segment table names.

| Use | Why no acknowledged write is overlooked |
| --- | --- |
| [A mistyped name](bugs/mistyped-name-blocks-rebuild.md) and [a spare target after 0.2.0](bugs/first-list-includes-spare-target.md) are not listed | They stay joining, and get no replica. The rebuild's checks are unchanged |
| [A stopped target that a rebuild omits](bugs/unjoined-target-is-awaited.md) is declared lost | That follows all checks. No drive's list, no list in etcd and no segment table names it |
| [A restart](bugs/added-targets-count-as-incomplete.md) keeps the fact that a target was unlisted | It must still join, and a start without its drives clears the fact |
| [A removal](bugs/old-drive-lists-removed-targets.md) applies to the lists before a rebuild | Only if the operator states that the rebuild was the cluster's own. `--targets` is still checked |

The cluster's first term, which no restore precedes, also lists only targets with a usable drive. It still awaits neither a gateway nor the confirmation of the current version.
Without that exemption, five scenarios about clocks and stale drives failed, probably because they begin before the last targets have joined. So it stays.

## Alternatives, all rejected by reasoning

- **The union of all lists, without versions.** One target that was down during a removal would make the removed one missing.
- **The new target refuses allocations.** A gateway tries eight triples for a segment, which a large expansion would exhaust.
- **A new drive generation for each version.** It would reuse the admission of drives, but costs an etcd transaction for each target.
- **Failure domains in the list.** An outdated one would turn a refusal into a loss, so a target that has not registered still counts as a domain of its own.
- **Omitting lost targets whose data is repaired.** Such a target would return after a rebuild as an omitted one, with refused drives.

## What went wrong on the way

- At first a failed write also let the new targets join. That gave up data for availability, so now only a lack of zones does.
- I expected a target that mounts late to be refused needlessly. The scenario showed the opposite: it was accepted, and its zones were reset.
- A restart read a fixed length of the superblock zone, which with a long list no longer held every slice of the footer hints. It now counts the versions.

## What remains

A drive that has missed two rebuilds [still lists targets that were removed between them](bugs/old-drive-lists-removed-targets.md).

## Cost

In `TargetListTest`, 680 targets that joined 320 within 1.4 s brought the version to 10. That is one superblock write on each drive for each version.
The list of 1,000 took 13,846 bytes, and every superblock write repeats it, twice, which a busy drive does each second. Names beyond 8 KiB are omitted, and
appear as `unknown-ID`. Beyond 10,000 targets, only the count reveals the rest. A new controller sends the list to each target once, and that writes nothing.
With real processes, `cluster up` added three targets in 0.43 s.
