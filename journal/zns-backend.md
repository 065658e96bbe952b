# A backend for NVMe zoned namespaces

## Problem

Every drive that the code had met was one of its own three emulators, which share `ZoneTable`. A wrong assumption about
zoned devices would have passed every test.

## Choices

| Question | Chosen | Rejected |
| --- | --- | --- |
| Route | NVMe passthrough through io_uring: the only one that returns a Zone Append's address without blocking | Direct writes to the block device allow one write in flight per zone. libnvme blocks, so only its structure definitions are used |
| Path in the configuration | The block device, because `/dev/disk/by-id` has stable names for it, sysfs has its limits, and `O_EXCL` detects a mount | `/dev/ngXnY`, whose number changes between boots. The backend finds it as a sibling in sysfs |
| `get_zone_info`, which cannot wait | A `ZoneTable` predicts the state. After a failed command the zone is reported again, under a lock that excludes appends | A report for every call |
| Durability | Flush, grouped by the drive scheduler | Trusting sysfs's `write_cache`, which root can override. Force Unit Access was not measured: an emulator's latency says nothing |
| A device that is missing at start | The target logs it and serves its other drives, since a dead NVMe device leaves `/dev` | Refusing to start, which turns one failed drive into twelve |

## Results on QEMU 7.2 with Linux 6.1

The drive contract passed unchanged, with both block sizes, on the first run. So did a cluster of four targets that mixes
the block sizes. Nothing in the format or the target had to change.

The cluster test took 178 s with 640 MiB of drives on two emulated cores, and 79 s with 384 MiB on four. It serves about
40 appends/s, so it tests correctness only.

Not tested: reordered appends, power loss, Read Only and Offline zones (the simulator has all four), the cost of Finish,
and any hardware.

The guest later found a bug that has nothing to do with zones: it has no locale files, and the controller crashed when it loaded `C.UTF-8`
to compare failure domains. Names are now normalized with utf8proc, and nothing loads a locale (`FailureDomainNameTest`). With `/usr/lib/locale`
hidden and `LC_ALL=C`, a real controller put targets in `Zürich` and `ZÜRICH` into one domain, and its health was `ok`.
