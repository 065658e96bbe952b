# The download of a deleted object and the writes that need its space

**Found by** an independent tester (a model), who attacked the [retained chunks](../retained-chunks.md). Both faults are open, and fixing one alone worsens the other.

**Writes wait.** One client read a deleted object of 64 MiB at 600 KiB/s from a cluster of 768 MiB that had been 83% full. PUTs waited over 22 s with 48 writers, and 11.9 s with 16, while the status showed a fill of 0.74 and no problem.
On 0.4.0 they waited 0.1 s, because it aborted the download. Retained bytes count in neither the fill nor a problem.

**A slow reader is aborted.** At 100 and 200 KiB/s a steady download ended once writes needed its space, and at 300 it completed. A renewal reports the position of the last batch of up to 1 MiB, so two renewals can show no progress.

**To try.** Report the bytes that the socket has accepted. Count retained bytes as live once writes have waited for them, so that those get a prompt 507 and the status names the cause.

The tester also saw 71 of 416 such downloads end without a fault on two gateways, apparently at automatic splits and merges. That is the [known abort](overwrite-aborts-download.md#what-remains) under a new owner.
