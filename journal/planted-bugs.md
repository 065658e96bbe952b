# Planted bugs

## The problem

Thousands of seeds had passed without a lost write or a stale read. That shows either a correct protocol or a weak
simulator. To tell which, each failing case of the protocol's model checker, and six other bugs, became a patch.

## Random faults missed most fencing bugs

Twelve of the 20 bugs were detected within 100 random seeds. The other eight were given 300 random seeds each, with any
safety violation counting. Only `hedged_location` was detected, by seed 35.

The other seven need three to five faults on specific nodes. `barrier_quorum`, for example, needs an owner that is cut off
from the controller and etcd but not from its targets, and a successor that reaches exactly one replica of its open segment.

| Option | Result |
| --- | --- |
| More random seeds | Not tried beyond 300. Each costs 0.2 CPU-seconds |
| One scripted test per bug | Rejected: detection depends on placement and reply order, which any change to the code shifts |
| Eight directed schedules, with seeded placement and latencies (`--takeovers`) | Chosen. 0.006 CPU-seconds per seed, and each of the eight bugs is detected within 50 seeds |

Two schedules were wrong at first:

- `allocate_after_restart` took 233 seeds. The targets restarted during recovery, and the new owner then reset the old
  standbys, which forbids their ids. The targets now restart after that reset, and it takes three seeds.
- `ignore_last_lsn` was not detected with one chunk in the log. The schedule now appends a second one, so that recovery
  keeps the segment in the root.

## Two gaps in the checks

| Gap | Change |
| --- | --- |
| Only acknowledged writes needed three copies. A write that recovery keeps is never acknowledged, but can be read | Data that a GET returns needs three copies too. That detects `no_rewrite` |
| The history was checked last, so `ignore_last_lsn` lost an acknowledged append but was reported as a timeout | The history is checked before a lack of progress is reported |

## Bugs that differ from the model

| Bug | Difference |
| --- | --- |
| `no_rewrite_loss` | The root stores the committed LSN, so the second takeover would wait instead of losing the record. The patch removes that check too |
| `reset_before_release` | Resetting dead segments and orphans before their release record commits failed none of 300 seeds. The records that made them dead have committed already, so it is probably harmless. The patch resets one step earlier, before the survivors' new locations commit |
| `old_disk_witness` | The product accepts a restarted witness after 5 s, so the schedule's partition lasts 2.5 s. A longer one is outside the failure model |

## Found in the product

Takeover seed 612 of 5,000: a refresh of the bucket cache read etcd before a concurrent CreateBucket committed, and then
evicted the new bucket. The gateway could not serve it while etcd was unreachable. A refresh now evicts only entries that
were cached when it began. Takeover seeds 1 to 10,000 then passed.

## Rerun at aad7927

Two checkers and the rebuild schedule [had changed](fault-test-review.md#third-review-666a3f3-to-aad7927). All 22 bugs are still
detected, 17 of them within ten seeds.

| Bug | First detecting seed |
| --- | --- |
| `barrier_quorum` | 16 |
| `restart_does_not_seal` | 26 |
| `serve_before_cas` | 56 |
| `no_rewrite_loss` | 60 |
| `reset_before_epoch_recorded` | 222. It was 91 three commits earlier, and 13 at first |

`use_unlisted_segment` had stopped compiling after a rename, until 7a40818. CI did not notice, because the patch still applied.

## Rerun at 828920c

25 of the 26 bugs were detected within 250 seeds. `restart_does_not_seal` first failed at seed 2,274, so the search now tries 10,000. Why its
schedule has become that much less effective is not known.

## Rerun at 3d806a1

26 of the 27 bugs were detected within 300 seeds. `ignore_zone_floor` was not detected within 3,400, because the line that its patch replaced had moved to another function,
where the change was harmless. The patch now replaces the signature of `get_zone_floor`, and seed 1 detects it.

## Why `restart_does_not_seal` was no longer detected

The simulator had become weaker. No guard is redundant. Its schedule cut the witness's power right after the seal. Since an idle log reports its last commit in an empty record, the recovery has that record to rewrite, and so lost its only source.
It then needed the other replicas, and sealed them. The old owner met those seals, whatever the restart did.

Half of that schedule's seeds now let the recovery finish, and then restore the witness's disk from just before the seal. 23 of the first 400 seeds detect the bug, the first being seed 2, and 2,000 pass without it.
An image from before the owner's suspension did not work, because its write count exposed it as stale.

## Rerun at 3ee9bba28

All 39 bugs were detected, 37 of them within 206 seeds. `unlogged_marks` first failed at seed 775. `timeout_excuses_two_replicas` was not detected by 500 random seeds, so it now uses `--takeovers`, where seed 15 detects it.

## Rerun for 0.4.0

All 46 bugs were detected at 85d228c1 or shortly after it, 43 of them within 57 seeds. The others took 135 (`usage_counts_unscanned_changes`), 147 (`reset_before_epoch_recorded`) and 253 (`unlogged_marks`).

All 46 were detected again at 55bd0b0e, 45 of them within 133 seeds. `unlogged_marks` took 696, and remains the weakest.

`no_barrier` still applied, but had stopped compiling, and that ended the whole run. Such a patch now fails only its own row. Each job also reuses one build, instead of configuring a new copy and
fetching 410 objects from the cache for every bug.

## The takeover schedules

Fencing bugs need several faults on specific nodes at specific steps, which random faults rarely produce. With
`--takeovers`, the seed selects one of these schedules, the placement and all latencies.

| Seed mod 8 | Schedule |
| --- | --- |
| 0 | The next owner seals one replica, and the previous owner resumes |
| 1 | The previous owner appends during the takeover |
| 2 | The only sealed replica loses power before its footer is written |
| 3 | Targets restart after the takeover, and receive duplicates of `AllocateZone` |
| 4 | A write reaches one replica. The second owner sees only that one, and the third only the others |
| 5 | The second owner misses records and reuses their LSNs. The third sees both |
| 6 | A hedged record is incomplete in one segment, and partly unreachable in the other |
| 7 | The only reachable replica was rolled back undetectably, and the others stay silent for up to two minutes |
