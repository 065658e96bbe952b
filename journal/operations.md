# Operations tooling

## Build and lint time

The problem: the checks compile the tree three times and run clang-tidy on it, and should end within 15 minutes on 32
cores. All figures here come from a machine with a load average between 35 and 65.

| Option | Measurement | Decision |
| --- | --- | --- |
| A precompiled header with the standard library, fmt, protobuf and Boost | CPU time of six files: 23.4 s without, 14.5 s with | Not used. That is under half a minute per build on 32 cores, and it would hide missing includes and need looser ccache settings |
| All of clang-tidy's `bugprone` checks but the noisiest | 18 to 29 s per file, mostly in the checks and not in parsing | Nine checks were dropped, among them four of the five slowest. `bugprone-use-after-move`, the slowest, stays |
| All stages in sequence | 19 minutes. clang-tidy alone takes 40 CPU minutes, and the integration and fault stages mostly wait for 5 minutes | Lint and the sanitizer builds run during those two stages, with `SCHED_IDLE` |
| Eight fixed shards of the simulation scenarios | Eleven high-fill scenarios take 15 to 47 CPU seconds and 6.3 GiB each, so three shards had two of them. The job count assumed 2 GiB per test | One test per scenario, and 8 GiB per job |

## Where the status page gets latencies

The controller's status has no latencies or GC rates. Adding histograms to heartbeats would cost every gateway thread
several times a second, with nobody watching. Scraping `/metrics` would need addresses that the controller does not
know. So the controller asks each gateway by RPC when a browser polls, and the browser subtracts consecutive snapshots.
Only this option was built. The first screenshot showed "2 healthy" drives on a target that was down, because the status
repeats the last report; the page now says "unknown".

## Restarting an etcd member

The launcher first decided whether etcd had a quorum by counting running processes. A paused member counts as running,
so with one member killed and one paused, it would have waited for a quorum that only the killed member could complete.
It now asks etcd. The generation of a member's data also advanced only at a start, so a copy made while it ran looked
current after a clean stop. It now advances at both.

The test that executes the runbook's procedure once timed out in `member remove`, probably because the stopped member had
been the leader. The procedure now waits for a leader first.

## The stored cluster

The first generator overwrote one object beside a growing trip until GC had copied 1 MiB. That took 5 minutes and gave
955 KB. Deleting large objects between small appends, and stopping at GC's first copy, takes 22 s and gives 429 KB.

## The units under systemd

The tests run each unit's command, not systemd. So the .deb was installed once in a new Debian 12 root and booted with
`systemd-nspawn`. `systemd-analyze verify` reported nothing. Under `fleet` at 100 appends/s, a reload of all units, a
restart of the gateway (0.5 s) and SIGKILL of each role gave no error, and systemd restarted each. Removing the package
stopped and disabled them. No change was needed.

## A new operator's mistakes

The commands were tried with wrong arguments on a running cluster, and the .deb was installed in a minimal Debian root.

| Finding | Change |
| --- | --- |
| `key` and `credential` commands accepted any cluster secret, and `key add` then printed a secret that no gateway derives | A controller verifies the secret first. A verifier in etcd would work without one, but would let a reader of etcd test guesses |
| `credential revoke` succeeded for a mistyped id, and left the real credentials valid | Ids end in a 16-bit checksum |
| `--bucket s3://trips` issued useless credentials, and `--expires-in 3M` meant three minutes | Both are refused |
| After `credential issue`, the exports of `cluster up` failed with `InvalidToken` | They unset the token. Exporting an empty one was tried first: s3fs-fuse refuses it |
| The JavaScript SDK found no region in those exports | `AWS_REGION` is exported too |
| Without a controller, `status` showed 0 objects and 0 bytes | It omits the totals |

Of 25 variants of the sample configuration file (line endings, encodings, whitespace), none was misread. Four invalid
ones were refused with their line. s3fs-fuse 1.90 wrote, extended, renamed and truncated a 40 MiB file.
