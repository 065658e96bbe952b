# A drive that fails every read stays healthy

**Found by** an independent tester (a model) of the core. **Open:** no fix has been tried, and no test shows it.

**How it showed.** Every read of one of four drives returned EIO, and its writes succeeded. The health stayed `ok`. After two other targets were killed, 4 and 10 of 60 objects were unreadable in two runs.

**Cause, by reading.** Only a flush or a zone command fails a drive. A read error marks one replica as damaged, and placement and repair keep choosing that drive.

**Direction.** Fail a drive after read errors in many distinct zones without a successful read between them.
