# Refusals of many trips keep a range's idle trips open

**Found by** an independent tester (a model). It is a cost of [counting refused appends](../refused-appends.md), and is open.

**Symptom.** While 1,100 trips of one bucket got 403 for a quota, an idle trip of another bucket with `--close-after 12s` was still open after 52 s. With 1,000 trips it closed.

**Cause.** A range remembers 1,024 refused trips. One more restarts the idle time of all.

**Not done.** Ignoring the buckets without `--close-after` takes one line. But a bucket that gets the setting later might then close a trip whose appends were being refused, which cannot be undone.
Not yet tried: one time for each bucket on an overflow.
