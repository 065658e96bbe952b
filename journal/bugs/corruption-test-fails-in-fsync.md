# `test_corrupted_drives_of_two_targets` failed in its own `fsync`

**Found by** that test, once.

**Cause.** It corrupts the drive files by buffered writes while the target uses direct I/O. If both touch one page, Linux logs "Page cache invalidation
failure on direct I/O", and reports EIO to the next `fsync`.

**Fix.** The test ignores that error of its own call. Its writes and its checks are unchanged.
