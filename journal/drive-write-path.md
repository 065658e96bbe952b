# Write path of memory and file drives

## Problem

Every appended byte reaches three drives, and GC multiplies that. The figures are from a temporary program that
verified and appended 64 KiB records with 100 bytes of metadata through `DriveStore` on one thread, with 4 MiB zones
and 512-byte blocks. The 32-core VM was shared (load average 40 to 60), so CPU time is more reliable than throughput.
Versions alternated, three runs each.

## Memory drives: non-temporal stores

The guess was that bypassing the cache would make the copy cheaper. It did not.

| Copy into a 1 GiB drive | CPU per record, CRC included |
| --- | --- |
| Non-temporal stores (added in c6247cf) | 5.2 to 5.8 µs |
| `memcpy` (replaced them in e4c57ae) | 4.3 to 5.8 µs |

The effect on other processes' cache hit rates was not measured. `memcpy` is simpler and stays.

## File drives: page-aligned, merged writes

The first version (c6247cf) issued one direct write per append. On a newly allocated file it used about twice the CPU
with 512-byte blocks as with 4 KiB blocks (156 to 168 µs against 74 to 77 µs), and about the same once the file had
been written. That points to ext4's handling of partial-block writes into unwritten extents; it was not profiled.

The second version (94027f2) keeps one write in flight per zone, merges the appends that queue behind it, and extends
the write to whole pages from a copy of the zone's last partial page. Merging and alignment were not measured apart.

| Drives x appends in flight | File | One write per append | Merged and aligned |
| --- | --- | --- | --- |
| 1 x 1 | new | 91 to 107 MB/s, 300 to 367 µs | 98 to 104 MB/s, 292 to 302 µs |
| 1 x 1 | rewritten | 132 to 139 MB/s, 238 to 253 µs | 134 to 147 MB/s, 222 to 251 µs |
| 16 x 8 | new | 702 to 767 MB/s, 197 to 225 µs | 844 to 966 MB/s, 80 to 81 µs |
| 16 x 8 | rewritten | 899 to 1,073 MB/s, 90 to 97 µs | 1,066 to 1,104 MB/s, 65 to 71 µs |
| 16 x 59 | new | 586 to 635 MB/s, 195 to 207 µs | 888 to 961 MB/s, 44 to 45 µs |
| 16 x 59 | rewritten | 857 to 890 MB/s, 63 to 69 µs | 1,115 to 1,219 MB/s, 38 to 40 µs |

`dd bs=4M oflag=direct conv=fdatasync` wrote 1.3 GB/s directly afterwards.

Each flush also writes the zone table, so a lone append waits for three operations in sequence. Storing only an upper
bound of the write pointer would remove one, but every active zone would then have a torn tail after SIGKILL, and
recovery could not proceed from one replica. That was not built.
