# Wrong wall clocks and expiry

## Problem

Lifecycle expiry compares two readings of wall clocks: the date of the write, and the time of the scan. The scan used the earlier of
the owner's and the controller's clock. That left two ways to delete an object early:

- An owner whose clock was behind dated its writes too early. Signatures do not prevent that, because another gateway may have checked them.
- A controller that shares the owner's host confirms nothing.

A clock that was a day ahead also dropped the tombstones that refuse a late first append, and revocations from the index.

## Options

| Option | Result |
| --- | --- |
| Refuse writes while the skew to the controller exceeds a threshold | Not built. A wrong clock on the controller would stop every write, and a shared host would still go unnoticed |
| Date writes by the client's signing time | Not built. Presigned URLs are signed up to a week earlier |
| Replace a skewed local clock by the cluster's time everywhere | Not built. A stale reading from a suspended controller would set correct clocks back |
| **Two bounds** | Chosen. Writes get the later, and scans the earlier, of the local clock and a reference time |

The reference is the median over the failure domains of the targets' latest heartbeats. Writes need three domains anyway, and those are
three hosts. A gateway advances it by its monotonic clock for the upper bound, so a jump between two heartbeats, or during a controller
outage, changes nothing. The lower bound uses the bare reading, because a monotonic clock may jump forward. An owner refuses writes until
its first reading, since clocks are most often wrong after a power loss. In the simulator, that delays a new cluster's first write by 0.15 s.

`ClockSkewTest` shifts the clocks of the gateways, the controller and one target together. With the earlier rules, all of its 12 cases fail.

## What remains

- With a clock that is behind, a date is early by the age of the reading: a target's heartbeat interval, a controller tick and the network's delay.
- A suspended host stops both of its clocks, so a write that arrives at its owner's host also [asks targets for the time](bugs/suspended-owner-dates-writes-early.md). That date is early by up to 1 s.
- Signatures and the expiration of credentials use the local clock alone, so that wrong clocks on targets cannot lock clients out.
  Revocations are pruned by the lower bound, and leave a [cutoff](bugs/wrong-clock-prunes-revocations.md).
