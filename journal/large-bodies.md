# Large bodies, copies and long reads

## Problem

In 0.3.0 one thread did everything for a large body: CopyObject ran at 1.04 GB/s, a multipart upload with 16 streams at 0.79, and one download at 2.19.
A copied byte entered a gateway once or twice, and left it three or four times. The MD5 of one piece of 1,152 KiB stopped an event loop for 1.4 ms.

## Copies at the targets

| Option | Outcome |
| --- | --- |
| Share the chunks between both objects | Not built. A chunk has one owning key, in its record and its content tag. GC, splits and rebuilds rely on that, and the keys may be in two ranges |
| Targets fetch the payloads of a log round | Not built. A hedge would need a payload that the owner lacks, and a slow source would stall every append of the range |
| **Targets copy into a survivor segment, as for GC, and one log record names the locations** | Built. It needs no new stored format: a move of a chunk that had no location adds it |

The copy is the staging of a large body, so conditions, late-request checks and the commit are unchanged.

- **Checks.** Each of the three targets compares the source's content tag and length with what the index gave, and verifies the CRC while it writes. It changes only
  the tag, the metadata and the LSN. The record is logged after all three have flushed, under the key's lock, and only while the staged body exists.
- **Failures have one remedy.** After any error the gateway reads that batch and sends it through the log, which has the hedges, retries and the answers for a full cluster.
  The failed request may still take effect, so the bytes are sent with the source's chunk boundaries. With new boundaries, chunks of the two attempts would overlap.
- **Outputs stay open for 2 s,** so that the parts of a multipart copy share zones of 1 GiB. A range has eight with small zones, and two with large ones.
- **Left to the gateway:** copies below 2 MiB; sources whose chunks average under 16 KiB, which that path merges; and a range's two partial chunks.
- **Digests.** The source's MD5 and checksum are reused if they describe the copied bytes. Otherwise, as for a trip or a part, the gateway reads the bytes once, only to hash them.
  Passing the MD5's state from target to target would remove that read too, but not its time: one MD5 is sequential. It was not built.

## Hashing on worker threads

Pieces from 256 KiB get their MD5 and SHA on workers, while the loop receives the next piece. MD5 and SHA-256 run in parallel. A loop has two workers for MD5.
Pieces that wait for them are hashed together in [vector lanes](read-path.md), so that gain remains at high concurrency. CRCs and the signatures of `aws-chunked` bodies stay on the loop.
