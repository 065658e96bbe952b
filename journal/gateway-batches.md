# The gateway's request path without message trees

## Problem

A gateway executed 117,000 instructions, 147 allocations and 38 coroutine frames per append, besides CRCs and hashes. One
`pb::RangeResponse` was moved 19 times on its way back. [Tuning](gateway-cost.md) had gained nothing, so the path was rebuilt. The aim was a third of
the instructions and allocations. **The rebuilt parts execute 47% of their instructions, and take about 73% of their time.** The whole gateway
makes 36% of its allocations.

## Method

Four gateways of one thread ran under callgrind, with 6 memory targets, 64 appends in flight and neither PGO nor LTO. A library's instructions count for the
part that called it. Valgrind needs a binary without DWARF 5, and a stub for the `clone()` of the address space holder. It slows the gateways to about
1,000 appends/s, which inflates periodic work (heartbeats, the headroom, scans) to a fifth of the total.

## Each step

Per append, without reads or GC. The RPC layer and the messages to targets were rebuilt at the same time, so the last five rows include those gains.

| Instructions | Before | 1. Front end | 2. Fixed layouts | 3. Details |
| --- | --- | --- | --- | --- |
| HTTP | 16,300 | 8,100 | 6,300 | 5,100 |
| SigV4 | 6,800 | 6,200 | 6,100 | 4,500 |
| S3 | 14,800 | 11,800 | 10,100 | 8,500 |
| Forwarding, at both ends | 11,400 | 11,900 | 5,700 | 5,400 |
| Locks and planning | 6,300 | 6,200 | 2,400 | 2,400 |
| The log | 8,000 | 8,200 | 4,400 | 4,100 |
| **Their sum** | **63,600** | **52,400** | **35,000** | **30,000** |
| RPC, with the parsing of messages | 23,900 | 22,500 | 12,900 | 9,700 |
| Whole gateway | 116,700 | 109,100 | 74,700 | 63,600 |
| Allocations | 147 | 136 | 70 | 54 |
| Coroutine frames | 37.6 | 27.0 | 13.9 | 6.8 |
| KiB of code executed for at least 0.3 instructions per line and append | 280 | 276 | 218 | 214 |

1. **Front end.** Our own head parser scans 16 bytes at a time; a test compares it with Beast, which it replaced, on 70,000 mutated heads. A step that rarely waits
   returns `ReadyOrTask`. A response without a body is formatted in one reused string and sent from there.
2. **Fixed layouts.** PUT, APPEND and UploadPart share `WriteRequest` and `WriteResponse`, so the planner exists once. The owner runs a mutation as a chain of plain calls on
   one `RangeOperation`, and a round's commit schedules the replies. `LogRecord` holds chunks, object updates and moves as members. It is encoded by hand to the
   bytes of `pb::LogRecord`, and replay converts to the same struct.
3. **Details.** A filter of header names, inlined string joins, and two frames fewer at the sender. The check for an index backlog no longer visits every target.

In the main job at 80% full, the totals went from 228,000 instructions, 251 allocations and 51 frames to 156,000, 135 and 14.5.

## GC and the index

- A move record keeps each chunk's source in memory, though not in the log, so applying it needs no search. Replay still searches.
- GC asked for the modification time of every survivor's object. A direct-mapped cache of closed trips took the searches of runs from 2.8 to 1.3 per append.
- Merges make the index's instructions vary from 16,000 to 32,000 between runs of 6 s, so its total does not resolve either change.

## Time

`perf` samples of the gateways in the main job at 6,000 appends/s, on 8 cores of a host whose other cores ran compilers. Figures are µs per append in three alternating
runs. The parts now include the other requests of the main job.

| Part | Before | After | With real NICs and drives |
| --- | --- | --- | --- |
| HTTP | 7.6, 11.6, 11.2 | 5.7, 7.3, 6.1 | Holds. A body that arrives after its head adds three frames; TLS adds more |
| SigV4 | 3.1, 3.8, 3.4 | 2.6, 2.8, 2.9 | Holds |
| S3 | 12.9, 19.9, 19.3 | 13.9, 16.6, 16.2 | Holds |
| Forwarding | 9.4, 20.1, 17.5 | 10.7, 11.2, 11.1 | Holds; more gateways forward a larger share |
| Locks and planning | 5.2, 9.4, 8.2 | 4.1, 5.0, 4.2 | Holds |
| The log | 6.4, 9.4, 8.5 | 7.8, 8.0, 8.7 | No gain resolved |
| The index | 14.7, 23.9, 22.1 | 14.2, 16.6, 16.8 | The moves hold. The cache hits less with over 4,096 closed trips per range |
| **Their sum** | **59, 98, 90** | **59, 68, 66** | |
| All user code without hashes | 130, 199, 190 | 121, 135, 136 | |
| CRCs and hashes | 12, 17, 16 | 14, 15, 15 | |
| Kernel | 233, 252, 269 | 273, 251, 289 | |

The first pair shows no gain, and the last column is reasoning. Time fell less than instructions, presumably because the removed ones ran on cached data. What remains is
flat: no function of these parts has more than 2.2 µs. The rest of the user code is RPC (21), the event loop (12), GC's planning (8), space for the log and admission (10), reads (5),
and system call wrappers and unattributed samples (13).

In a closed loop, the `send()` of the HTTP response alone took 45 µs, and 37 of the gateway's 181 µs in the kernel were in the unlock that ends a wake-up. With a NIC, the client's
host pays for waking the client.

## Not kept or not built

| Idea | Reason |
| --- | --- |
| Segments as bytes in a page of chunk locations, parsed only when they are read | Forwarding lost 1,400 instructions per append, and reads gained 1,700. Added in "Spare GC and reads their repeated index searches and segment copies", removed in "Return chunk pages to parsed segments, which cost the same" |
| One request object per connection | A vehicle's would be cold at every append, and 15,000 would stay allocated. The allocator's LIFO stacks return the most recently used block instead |
| Headers as views into the receive block | They are views into one copy of the head. A slow client would otherwise pin 272 KiB |
| No coroutine at the sender | Five frames span the wait for the owner: HTTP, S3, the handler, the writer and the range client. The first three serve all 40 operations |
| The barrier beside the data read | It needs a second reply per GET, and sends are the largest cost. It would gain only latency |
