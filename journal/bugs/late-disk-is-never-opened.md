# A disk that was mounted after its target had started was never opened

**Found by** a review (by a model) of the code against the documents of systemd, Linux, NVMe and etcd.

**Symptom.** After a power loss, each target's second disk appeared 3 s late. Reads still got 503 after 60 s, and the status offered `declare-lost` for three intact drives. A restart of the targets ended it.

**Cause.** A target opened each path once, and served without those that were missing. systemd does not order a `nofail` mount or an NVMe device before the service, and without `nofail` one dead disk stops the boot.

**Fix.** The target polls each path that it could not open, twice a second and on another thread. Once one is accessible, it announces a shutdown, and starts again within its process with a new boot id.
That is the operator's remedy, which the protocol already covers. The manual also names the mount options that avoid the race.

| Rejected option | Reason |
| --- | --- |
| Add the drive to the running target | The lists of absent and missing drives, and the replacements, are decided once at the start. A second path through them would guard last copies, and the simulator covers only the first |
| Exit, and let systemd restart the target | `cluster up` and containers may have no supervisor, and the new process would read a configuration that may be half edited |
| Wait at the start for all paths | A dead disk would delay every start by the timeout, and a later mount would still be missed |
| Repeat the open instead of polling | It creates the file as soon as its directory exists, and allocates the remainder of a copy that is in progress. The poll instead waits for a file of the full size |

**Cost.** One restart for each late disk, at most. A drive that was accessible and damaged is not polled, so it causes none.

**Limits.** A new disk without a drive file needs a restart, as before. If the file's directory exists without its disk, the target creates an empty drive there, and does not notice the mount; the manual says how to avoid that.

**Tests.** `test_disks_that_are_mounted_after_their_targets_have_started_are_opened`, which times out with 0.3.0 and takes 4 s now, and `test_drive_file_is_not_opened_before_its_copy_is_complete`. A rename stands for the mount; neither systemd nor a late ZNS device was run.
