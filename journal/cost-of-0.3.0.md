# What the fixes of 0.3.0 cost the main job

The fixes add work to each mutation: a `poll` for the client's close, a second check of the credentials, and the sender's time. A write that arrives at its
owner's host also [asks targets for the time](bugs/suspended-owner-dates-writes-early.md), which on one machine is every write.
`bench/compare main --rates 10000 --no-roofline` ran on an otherwise idle machine with 32 AMD EPYC cores, at 85% full. The two versions
alternated, and every answer was verified. The execution counts for the optimized build are still those of 0.2.0.

| Three runs each, at 10,000 appends/s | 0.2.0 (dc21416) | cab260d |
| --- | --- | --- |
| µs of CPU per append | 682, 708, 675 | 951, 909, 895 |
| Append p50 in ms | 0.8, 0.8, 0.8 | 1.2, 1.1, 1.1 |
| Append p99 in ms | 4.8, 5.1, 4.4 | 6.3, 5.6, 6.0 |
| Write amplification | 2.08, 2.15, 2.15 | 2.15, 2.10, 2.00 |

That is a third more CPU. The query is the likely cause, but these runs do not isolate it: 4226bb6, which has none, took 742, 711 and 709 µs against 770, 719 and 674.
Near the peak, where more writes share a query, it alone cost 11%. The peak rate at 85% full was not measured again.
