# A replaced part kept its space until the upload ended

**Found by** the project's own records. A client that repeats parts under overload could fill a small cluster with one upload.

**Cause.** Parts are indexed by the LSN of their body, not by their number, so an UploadPart does not see the part that it replaces.
Only Complete and Abort dropped it.

**Fix.** The lifecycle pass already visits every part. It now keeps the latest part of each number, and drops the others. A replaced part
can never become current again, so the drop needs no other check. Searching in each UploadPart was rejected: it takes quadratic time.

**Test.** `ReplacedPartTest.SpaceIsFreedBeforeTheUploadEnds`: 39.6 MB stayed live without the fix, and under 0.8 MB with it.
