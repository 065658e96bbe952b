# Sharing connections between threads

## Problem

Each gateway thread had a connection to each other thread, and two to each target. The row `many-threads` (16 gateways of 8 threads, 96 targets)
counted 119,000 sockets with 0.3.0. Of its 58,000 connections, at least 19,000 were between gateways, 25,000 from gateways to targets and 8,000 between targets.
At 240 gateways of 16 threads and 1,600 targets, a gateway would hold 174,000 sockets, and a target closed connections beyond 16,384 without a log line.

## Options

| Option | Outcome |
| --- | --- |
| One connection per thread and peer process, handed over at the receiver | Not built. It needs a new frame field, and saves nothing on targets, which had more of the connections. Calculated: two thirds of the sockets remain |
| Only close idle connections | Not measured by itself. Under the main job each thread reads from every target and forwards to every owner within seconds, so few are idle. At production's size a pair carries about one append per second, so a shorter timeout would mean a handshake per append |
| Every call goes through the one thread that has the connection | Not built. It adds two hand-offs to each of a log round's calls |
| **That for rare calls, and a connection of its own for a thread that calls often** | Chosen. It is local to the sender, so it also works with peers of 0.3.0 |

The hash of a peer's address selects its keeper among the threads. Twenty calls on one lane within a second give a thread its own connection for 5 s,
which closes after 5 s without a call. These numbers were not tuned. A gateway then has about one connection per peer thread and lane: calculated, 11,000 sockets at the size above.

- A thread that has called at most 64 addresses shares nothing, so the benchmark's shape behaves as before.
- The control and probe lanes are not shared, because they measure the thread's own delay and links. They are closed when idle.
- A keeper's connections stay open and are pinged. Some networks delay the first packets to a host after 30 s of silence.
- If a keeper has left a call in its mailbox for 200 ms, the others use their own connections. The calls that it already has wait for their timeouts.

## Results

`bench/compare many-threads --drive-mib 256 --server-cores 12 --cluster zone-size=1048576 --fleet fill=0.5 --fleet warmup=0.5`, on a machine with a load of 75 to 150.
The new build had neither profile-guided optimization nor the other changes of the append path. Each column is one run.

| | 0.3.0 | With sharing, while the machine was most loaded | With sharing |
| --- | --- | --- | --- |
| Sockets at 3,000 appends/s: all; gateways; targets | 118,599; 70,623; 47,034 | 51,022; 27,913; 22,260 | 37,700; 16,529; 20,479 |
| Sockets in the closed loop | 119,832 | 49,494 | 46,395 |
| CPU per append at 3,000/s, µs | 3,343 | 3,317, at 2,810/s | 2,990 |
| Closed loop, appends/s | 4,054 | 2,308 | 4,447 |

The sockets are 32 to 43% of 0.3.0's. **The rates and CPU times vary more between the two runs of one build than between the builds, so "no loss" is not shown.**
That needs an idle machine, and the row's default 85% fill. Most of a target's remaining sockets probably belong to the copies between targets, which grow with nodes only.
