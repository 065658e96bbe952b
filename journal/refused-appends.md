# A refused append is not idle time

## The problem

`--close-after` counted the time in which a range's own probe of 24 KiB was admitted. Testers closed live trips in three ways, in each of which the probe succeeded and the vehicles did not:
[a full cluster](bugs/full-cluster-closes-live-trips.md), [an outage of the ledger](bugs/ledger-outage-closes-live-trips.md), and [keys that a rebuild had disabled](bugs/rebuild-closes-live-trips.md). A closing cannot be undone.

## Options

| Option | Result |
| --- | --- |
| A larger probe, and one for the ledger | Rejected. Each further cause of a refusal would need its own probe |
| Any refusal stops the range's time until a payload is admitted | Rejected. Small appends are admitted while large ones are refused, and one customer's quota would keep all trips open |
| A refusal updates the trip's index entry | Rejected. A full cluster cannot log it, and it would change Last-Modified |
| The last refusal of each trip, in memory | Rejected. A new owner inherits the writable time, and would close the trip before its next retry |
| The same, stored together with the writable time | Chosen. A crash forgets both from the same moment, so it only delays a closing |

The owner records a refusal where an operation ends, so a new kind of refusal needs no code. It applies to every write to an open trip, because the pieces of a large append do not say that they belong to one.
Refusals that never reach the owner's executor still stop the whole range's time: those of tickets on a full cluster, and those of the authentication.

## Costs

- A successful write tests one more flag. A refused one costs a lookup in the index, in ranges that close trips. Neither was measured.
- A manifest has up to 1,024 refusals, in 14 KiB. A further one restarts the time of every trip in the range, which in production has about 200.
- Before cluster version 3 a manifest cannot store them. It then omits the writable time, so a move after a refusal restarts the timeout.
