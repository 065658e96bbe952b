# One transient NVMe status failed a ZNS drive

**Found by** a review (by a model) of the code against the documents of systemd, Linux, NVMe and etcd. It was not observed on a device.

**Cause.** Linux repeats block I/O unless the status has the Do Not Retry bit, but never a passthrough command. One failed Flush fails a drive until its target restarts.

**Fix.** Every command except Zone Append is repeated up to five times, after the controller's Command Retry Delay or 100 ms. That applies to four statuses, and only without Do Not Retry:
Command Interrupted, Transient Transport Error, Namespace Not Ready and Command Abort Requested.

**Rejected.** Repeating every status without that bit, as Linux does, or EINTR. After a write fault, an internal error or a controller reset, a second Flush can succeed although the cached writes are lost, and they would then be acknowledged.

**Test.** `NvmeRetryTest` covers the decision. The loop and the read of the delays run on QEMU's device, but no test makes that return such a status.
