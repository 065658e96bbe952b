# ffmpeg's overwrite was discarded if its URL was signed at the start of a second

**Found by** CI, in which `test_ffmpeg_replaces_only_an_object_that_precedes_its_url` failed once. An independent tester (a model) had shown the same for a signer whose clock was 0.7 s ahead. No release has the bug.

**Cause.** A URL counted as a proof only if its time did not follow the request's first byte. By the logs, that upload arrived at most 8 ms after a full second, and the gateway's estimate of an arrival can be earlier by that much.

**Fix.** The comparison has the tolerance of every other signing time, 1.1 s, and such a URL counts as signed at the first byte.

**Test.** `test_ffmpeg_replaces_an_object_with_a_url_that_is_dated_just_after_its_first_byte`.
