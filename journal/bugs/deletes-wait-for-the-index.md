# Below the overflow floor, deletes wait for the index after a failover (partly open)

**Found by** a review of the code (by a model), and then shown by a scenario.

**Symptom.** One of three targets was at its [overflow floor](../space-management.md#zone-classes), and the owner of an index that loads in 18 s crashed. A DELETE waited 40 s.
A cluster that writes alone had filled stayed above that floor, and its deletes waited at most 4.1 s during a load of 31 s.

**Cause.** The log borrows a zone only after a checkpoint has returned its segments without live chunks, and that checkpoint needs the whole index.

| Defect | Fix | Wait |
| --- | --- | --- |
| Before the load, every segment seemed to have no live chunk | A segment that has received a chunk was not borrowed, so it delays nothing until the index is loaded | Under 1 s, if the tail has only such segments |
| The controller reassigned the stalled range after 7 s and 14 s, and each owner began the load again | It waits while the index loads, if the stall is for zones and the owner reaches the targets and etcd | 19 s |

**What remains.** If the tail has a segment without chunks, as after deletes, the next ones wait for one load. That exceeds 10 s for a [large index](../../docs/scale.md#failover-of-a-large-index).

**Failed attempt.** A second loan before the first is returned. In the [model](../../tests/unit/range/zone_class_model_test.cc), the lowest overflow floor without a permanent stall is 6 for one range and 9 for two.
With a second loan it is 6 and 10, so a range needs four zones where the floor provides three. A complete fix needs a larger reserve, or a checkpoint that frees zones without the index.

**Wrong guess.** Some variants of the scenario waited over 120 s. They slow merges down as much as the load, so one merge step exceeded the controller's timeout.

A later change of timing left such a merge pending in the scenario itself, for 17 of 20 seeds. Since 0.4.0 the controller also waits while the owner reports a merge step as the reason.

**Cost.** An owner whose load never ends keeps a range that also lacks zones.

**Test.** `DeleteDuringIndexLoadTest`. The limit of 10 s in `LogSegmentWithoutChunksDelaysItForOnlyOneLoad` is the expected failure.
