# The rest of an interrupted trip matched no suffix filter

**Found by** an independent tester (a model).

**Symptom.** With the manual's rule for `.ts`, the example uploader's `trip.ts.from-18800` was closed without an event.

**Fix.** The key is `trip.ts.from-18800.ts`. Unlike `trip.from-18800.ts`, it also stays within every prefix that covers the trip. The uploader continues a key with the earlier name if that exists.

**Test.** `test_continued_trip_keeps_its_extension`.
