# Empty zones that go offline count as free (open)

**Found by** the simulator, in 1 of 10 runs of a temporary scenario about read leases. It was not run on real processes, because no zone of a file drive goes offline while its target runs.

**Symptom.** Of four targets with 64 zones, one had 36 empty zones go offline, and a second crashed. Writes failed for over 30 s with "the cluster is full at live_fraction=0.005".
In a reduced scenario they still failed after 10 minutes. Reads continue, and writes resume when the second target returns.

**Cause.** A target notices a defective empty zone only at its start, or when it tries to open it. It reuses reset zones first, so the others can count as free for long.
It therefore granted data reservations down to its last usable zone, below every [floor](../space-management.md#zone-classes), and GC saw no pressure.
Its zones held garbage, but their release needs a checkpoint. That needs a new segment if the crashed target held the open one, and every segment now needs the exhausted target.
This is the state of [offline-zones-stop-deletes.md](offline-zones-stop-deletes.md), reached without a full cluster. It takes more undetected zones than the target's reserve.

| Attempt | Result |
| --- | --- |
| Three targets, and no second fault | Writes continue in 20 of 20 seeds |
| The crash of an arbitrary second target | Writes stop in 14 of 20 seeds; in 20 of 20 if it holds the open checkpoint segment |
| The first target restarts after its zones went offline | Writes continue in 20 of 20 seeds |
| `ZoneAllocator::open_zone` retires every defective zone of the free list, not only the first ones | Writes continue in 20 of 20 seeds. Withdrawn, because it fixes only the simulator: `ZnsDrive` caches the states, and reloads one only after a failed command on that zone |

**Not fixed.** A fix needs that change, and a `ZnsDrive` that polls the device's zone report or Changed Zone List. That was not built: the simulated drive has no such cache, so it could not test the polling.

**Tests.** `OfflineEmptyZonesKnownIssueTest.WritesStopOnANearlyEmptyClusterUntilATargetReturns`, an expected failure, and its control `WritesContinueIfARestartHasDetectedTheZones`.
