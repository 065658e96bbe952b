# Writes got 507 at a fill of 35% if objects had much metadata

**Found by** an independent tester (a model) of the operating procedures.

**How it showed.** Objects of one byte with 2,000 bytes of user metadata filled a cluster at a reported fill of 0.348, with health `ok`.

**Cause.** The index knows only payload lengths, and the fill assumed 128 bytes of metadata for each record. A record keeps its key and attributes, and the
zone's summary repeats them.

**Fix.** Each entry of the segment table counts its chunks and their metadata, and the fill uses that mean. The same load now gets 507 at 0.884, with
`capacity_missing`. GC keeps the low estimate until it has read a victim's summary, because the mean would hide garbage if the large records are the dead ones.

**Cost.** Two more fields in `Segment`. Segments of earlier versions lack them, and count as before until GC has copied them.

**Test.** `MetadataFillTest`.
