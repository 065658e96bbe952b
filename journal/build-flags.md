# Build flags

## Problem

Our code and its libraries take 36% of the main job's CPU and half of a HEAD's, and the profile is flat. Samples cluster on
the first instruction of functions and on the first load from a coroutine frame, which suggests cache, TLB and branch
misses. The virtual machine (AMD EPYC, Zen 5) has no hardware counters to confirm that.

## Method

Each variant had its own cluster of 3 gateways with 2 threads and 6 memory targets, all on the same 8 cores, while
compilers kept the host's other cores busy. `fleet` ran at 30% full, so without GC copies. Figures are µs of server CPU
per request, in three consecutive phases.

Whole runs in alternation varied by 10%, more than any effect. The generators therefore took turns of 100 ms, by SIGSTOP
and SIGCONT. A cluster's idle time then counts too, so figures compare only within a table. Clusters still split their
ranges differently, and we treat differences under 4% as noise.

## Options

At cc7d890, with the heap in huge pages:

| Build | 4 KiB GET | `fleet` |
| --- | --- | --- |
| `-O2` | 178, 161, 163 | 702, 730, 735 |
| A: ThinLTO, `-fno-pie`, `-fno-plt` | 164, 150, 150 | 672, 755, 707 |
| A with static protobuf and libstdc++ | 161, 154, 148 | 679, 732, 715 |
| A with its text remapped to huge pages | 172, 163, 155 | 674, 762, 727 |
| A with profile-guided optimization (PGO) | 147, 144, 137 | 637, 674, 684 |

At 69de7b0, as a position-independent executable, with the reduced profile that is described below:

| Build | HEAD | 4 KiB GET | `fleet` |
| --- | --- | --- | --- |
| `-O2` | 68, 62, 58 | 100, 94, 95 | 608, 530, 519 |
| PGO | 59, 63, 57 | 103, 94, 86 | 549, 441, 468 |
| **Kept:** PGO and ThinLTO | 60, 62, 55 | 89, 84, 81 | 516, 418, 432 |

The 18% on `fleet` is the best of five comparisons of these builds. The others ran concurrently on busy cores, and their
means were 550 to 487 and 475 to 509, and with one gateway thread 282 to 264 and 253 to 257. We expect about 6%.

- Huge pages for text were our first guess, and gained nothing. We did not check whether the host backs them with huge pages.
- `-fno-pie` and `-fno-plt` were not measured singly. The second table gains about as much without them, so the executable
  keeps address randomization.
- **The heap in huge pages** (`MIMALLOC_LARGE_OS_PAGES`) took the mean of `fleet` from 518 to 503 once, and from 535 to 561
  after receive buffers had moved to huge pages. It raised the p99.9 of the index's steps from 0.8 to 4.2 ms in single
  runs, and resident bytes per object from 64.6 to 65.5. Not kept.
- `-O3` and an explicit function order were not tried; PGO already groups the hot functions. Debian has no static mimalloc.

## Where the profile comes from

Training during `scripts/build` would compile everything twice and make the build depend on a running cluster. So
`cmake/execution_counts.txt` is in the repository, and CMake converts it. LLVM's own text format took 2 MB and 152,000
lines. One line per function, no value profiles and a minimum count leave 330 KB and 1,950 lines.

A function whose control flow or name has changed is compiled as without PGO, so an outdated profile costs speed and never
correctness. How fast the gain decays was not measured.

Objects hold both bitcode and machine code, so tests link with mold in seconds, and only `zonestore` is optimized at link time.
That link took 26 s on a busy host, and 74 s before the CLI, the generator, the controller and the rebuild were excluded. A sample
of 16 files compiled 7% more slowly.

## The training workloads of 0.4.0

The main job ran last, on a cluster whose status still counted the deleted objects of the other workloads. The generator subtracted those from its fill, so GC was trained with less work than it has at 85%.
It now has a new cluster, and also a phase at a fixed rate, in which gateways batch. A third cluster adds TLS, a credential per vehicle and the code 4+2, and concurrent PUTs of 64 MiB add the path of large bodies.
These additions were not timed by themselves.
