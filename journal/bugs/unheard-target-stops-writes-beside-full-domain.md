# One cut link to the controller stopped all writes beside a small failure domain

**Found by** an independent tester (a model) of the [rule for missing copies](../missing-copies.md), which caused it. No release had it.

**How it showed.** Three targets had 320 MiB, and one had 48 MiB. The controller could not reach one large target, which all other nodes reached. That target became `lost`, the small one filled, and every append got 507 at a fill of 0.40.

**Cause.** An unheard target stayed in service only if the heard ones spanned fewer than three domains. A full domain counted as one of them.

**Fix.** It stays in service, or returns, while the heard targets could not store every copy below the fill ceiling, while fewer than three of their domains have a zone for data, or while a gateway refuses writes for lack of zones.
The controller remembers the lowest fill at which zones ran out, and takes the target out of service again only below it. So deletes and added drives end the exception.

**Rejected.**

- Free zones alone: the small domain regains zones once the target returns, so the state would oscillate. A needless repair would also fill that domain first.
- The fill alone: the reserve of a small target makes it full well below the ceiling.
- The gateways' refusals alone: clients would see them first.

**Wrong guesses.** The first version divided the ranges evenly among the targets, so its floor was one zone below the gateways', and an append got 503 before the target returned.
It also lowered the remembered fill on every tick without zones. A delete then lowered it to 0 before GC had freed them, and the target never left service again.

**Cost.** While the heard targets lack the space, a drive of the unheard one can fail unnoticed. The status shows `controller_unreachable`. While a target is unheard, each tick summarizes the cluster a second time.

**Tests.** In `UnheardTargetsTest`: `StayInServiceIfTheHeardTargetsCannotStoreTheData` and `ReturnToServiceWhenAHeardDomainIsFull`.

## What remains

A controller that has never heard the target in its term has no report of its drives, and cannot publish it as up. It leaves the state unknown if the data already exceeds the heard targets' ceiling, so running gateways continue to use the target.
Otherwise the target is out of service until it is heard, even if a heard domain fills later. `ReturnToServiceWithoutAReportInTheCurrentTerm` is expected to fail.
An unknown state is no default, because it withholds the cluster's space from the gateways, and a restarted gateway then evicts no kept trips. A fix needs heartbeats that are relayed through a gateway.
