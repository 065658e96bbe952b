# Which drives form the cluster

## Problem

Only etcd knew the cluster id and each target's drives. With an empty etcd, a controller drew a new id, and the targets guessed from the
number of records and buckets whether a drive with another id was foreign or their own. They wrote to the drives at once, and the rebuild chose
the real id last. Independent testers (models) found nine ways to make a guess wrong, from one drive that halted a healthy cluster to one
that replaced its whole contents. Each is in [bugs/](bugs/).

## Decision

Nothing is guessed, and nothing is written on a guess.

| Question | Answered by |
| --- | --- |
| Is an empty etcd new or lost? | The operator: `zonestore init` or `zonestore rebuild`. Until then targets register and only read |
| Which cluster was it? | All drives that hold data, unanimously, except for the [temporary ids](bugs/own-drives-are-several-clusters.md) of earlier versions. The rebuild writes that id first, and only then do targets mount |
| Which drives had a target? | A list in each of its superblocks. An absent or removed drive leaves it when the controller has seen three replicas of every segment without it |
| Is a generation above etcd's a sign of a restore? | Only if both are from the same period between rebuilds, which a random rebuild id names |
| Is a missing drive lost? | The operator: `rebuild --declare-lost`, or `declare-lost`. An empty drive in its place proves nothing |
| Is a drive stale? | Its contents, compared with what etcd or its target's other drives require. Not its id |

In a halt, drives serve reads without a new generation, and empty ones stay empty. So a refused or interrupted rebuild leaves nothing that
the next one, or the original etcd, could misread. When the halt ends, running targets do the rest of their start.

## Alternatives, all rejected by reasoning

- **A cluster id in the configuration.** It also prevents a new cluster, but every existing machine would need an edit, and a copied
  configuration carries it along.
- **A majority of drives chooses the id.** With few targets started, the foreign drive is the majority.
- **Absent drives stay listed for ever.** With 3,840 drives, three failure domains soon have a replaced one, every rebuild refuses, and
  operators learn to pass `--ignore-missing-targets`.
- **A rebuild raises all generations by a margin, as it does epochs.** A second rebuild that misses the only target with a raised generation
  computes the same margin again, and that target then halts the cluster. A counter of rebuilds has the same flaw, and a random id has not.
- **Restart the target's objects when the halt ends.** Requests in flight refer to the drives. The superblock got a mutex instead.

## What went wrong on the way

- I tested for "ahead" before "stale". On an empty etcd every drive is ahead, so an old copy beside its current sibling was accepted. A scenario showed it.
- A target whose drives are all empty has no list. It first looked complete after one start; its new drives now list an unknown drive until repair.

## Cost

One more command for a new deployment. About 16 bytes in each superblock for each drive of the target. A rebuild of an empty etcd reads the
zone headers twice, and after any rebuild a target accepts writes only once it has seen the end of the halt and stored a generation. I did not time either.

## Leads that were tried

Three were bugs: [reused epochs](bugs/rebuild-reuses-epochs.md), [a restored lifecycle rule](bugs/restored-rule-deletes-objects.md) and
[`remove --drive 0`](bugs/removed-drive-0-hides-failures.md). The others hold:

| Lead | Run | Why it holds |
| --- | --- | --- |
| A snapshot predates a target's removal, or its new failure domain | Real processes, twice each | The snapshot awaits the target, or refuses its registration, so the rebuild refuses. With an empty etcd, all 150 objects returned |
| All drives of a target are old copies | `RebuildAwaitsTheThirdTargetOfTwoWithOldDrives`, 200 seeds | The rebuild reads every replica, and merges their records |
| Two copies of the newest checkpoint are damaged | `UsesTheLastIntactCopyOfTheNewestCheckpoint`, 300 seeds | A record is unreadable only if no replica has it intact. Three damaged copies were not tried |
| A rebuild undoes an observed DELETE | `ObservedDeleteOutlivesTheOnlyCopyThatARebuildFound`, 300 seeds | Recovery gives a record three replicas before it serves |

The random schedules have unmounted drives in one to three domains, a target that never returns, and interrupted and repeated rebuilds. Old copies and
other targets' drives appear before the loss of etcd. Only scenarios have another cluster's drives, or a rehearsal's.

In about 1,000 new seeds with `--rebuilds`, three failed because etcd was lost again before all targets had seen the end of a rebuild. That now needs
`--accept-old-drives`, which the schedule passes only then. One expected a refusal for a drive that had failed and was repaired. After both corrections to the
schedule, 2,400 further seeds passed, as did 1,200 without that option.

## What remains

- If etcd is lost and *all* drives of a target are old copies or leftover files, nothing on that target shows it. A rebuild refuses three such targets only if [other drives reveal them](bugs/rebuild-believes-copied-drives.md).
- A rebuild accepts a rehearsal's drives if no original is attached.
- Drives that 0.3.0 has not yet mounted have no list. An empty drive in place of one is noticed, but one omitted from `drives` only if a segment table names it.
- A copy of a drive that was rebuilt elsewhere, as in a rehearsal, and then attached to the original cluster looks like a restore of etcd, and halts it.
