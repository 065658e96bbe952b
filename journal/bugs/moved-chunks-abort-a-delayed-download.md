# A download of a live object was aborted if its chunks moved during a long wait

**Found by** reading the code, after two [runs on 368 machines](../production-node-count.md) had logged 22 and 143 downloads that ended with "no replica returned the record: it is absent".
The message did not say whether the object still existed, so how many of those had this cause is unknown. A download of a deleted trip [may end so](overwrite-aborts-download.md#what-remains). Every release had the bug.

**Cause.** A reader asked the owner for new locations only within 4 s of the start of a batch. Under overload a batch can wait that long in the gateway's read window, or for the owner, while GC moves its chunks.
The first "absent" then ended the download, although nobody had asked again. No byte was wrong or lost.

**Fix.** After the 4 s, a reader still asks again if the chunks are absent from replicas that it had not yet tried. The error now says if the object was deleted or replaced.

**Test.** `ReadLeaseDrainTest.GetFollowsMovedChunksAfterALongWait`, which failed with the machines' message.
