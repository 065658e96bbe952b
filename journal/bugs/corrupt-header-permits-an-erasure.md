# A last copy that a restart would lose permitted an erasure

**Found by** an independent tester (a model), on real processes.

**Symptom.** Of three targets, one was wiped, one returned with a stale drive, and the running one had corrupt zone headers. The stale drive was erased.
When the third target restarted before repair, acknowledged data got 503 for good.

**Cause.** The [scrub before an erasure](stale-drive-erased-before-a-scrub.md) verified what a running target reads, and not what it keeps in memory and reads only when it starts.

| A start also reads | Without the fix | The scrub now |
| --- | --- | --- |
| The zone header | The replica was lost | Verifies it in each request, including its replica id. The periodic scrubber gained that comparison too |
| The superblock | The drive became stale | Writes a new one, once per drive |
| A drive file's header and zone table | With both header copies corrupt, GET got 503 on real processes | Repairs them, once per drive |
| A footer or offset page that was cached | Its damage went unnoticed | Evicts them first |

A stalled recovery also ignored the result of its tail's scrub, and relied on the next summary, which lists the records behind a corrupt header.
Each record of the tail now needs a replica with an intact header.

| Other option, not built | Why not |
| --- | --- |
| Refuse whenever a replica of the tail is damaged | One stale drive and one damaged record elsewhere in a zone would stop a recovery for good |
| Answer with an error if the superblock cannot be written | The first draft did. By reading, a drive that refuses writes then stopped the scrub of a tail whose other replica sufficed |

**Cost.** One read of 4 KiB per 4 MiB, and one superblock write per drive. A copy on a drive whose superblock write fails permits no erasure.

**What remains.** A drive that has no zone for a new superblock counts with its unverified old one, because on a full cluster only the erasure frees a zone.
Damage that follows the scrub and precedes the repair still destroys the last copy.

**Wrong guesses.** Two reruns of the tester's case passed without the fix: the gateway's cache answered, and repair had copied the one object that was read.
With 600 objects and a restart of the gateway, five of six sampled objects were lost. With the fix, the drive is kept and all six are read.

**Tests.** `RequestedScrubTest`, whose first four cases failed without the fix, and `UndiscoveredDamageTest.InAZoneHeader...`, of which three of four did.
The drive file's header was checked only on real processes.
