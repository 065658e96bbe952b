# What the fixes of 0.3.0 cost the main job

The fixes add work to each mutation: a `poll` for the client's close, a second check of the credentials, and the sender's time. A write that arrives at its
owner's host also [asks targets for the time](bugs/suspended-owner-dates-writes-early.md), which on one machine is every write.
`bench/compare main --rates 10000 --no-roofline` ran on an otherwise idle machine with 32 AMD EPYC cores, at 85% full. The two versions
alternated, and every answer was verified. The execution counts for the optimized build are still those of 0.2.0.

| Three runs each, at an offered 10,000 appends/s | 0.2.0 (dc21416) | afcbf25 |
| --- | --- | --- |
| Appends per second | 9,922, 10,027, 10,019 | 9,351, 9,392, 9,354 |
| µs of CPU per append | 745, 698, 818 | 1,021, 1,046, 946 |
| Append p50 in ms | 0.9, 0.8, 1.1 | 1.4, 2.0, 1.4 |
| Append p99 in ms | 6.1, 5.5, 7.1 | 24.1, 18.4, 10.2 |
| Write amplification | 2.08, 2.23, 2.15 | 3.13, 2.31, 2.24 |

The rate is 6% short. The likely cause is the [wait for a client's close](bugs/busy-proxy-skips-close-wait.md): the job deletes objects that are seconds old, and its generator holds back appends while
its deletes are pending. That guess was wrong: every append was sent, and the generator [counted the last DELETE as running time](bugs/generator-rate-includes-last-request.md). In `scripts/run`, the p99 of deletes is 319 ms. Before that wait, cab260d took 951, 909 and 895 µs, with a p99 of 5.6 to 6.3 ms.

The medians differ by 37% in CPU. The query is the likely cause of most of it, but these runs do not isolate it: 4226bb6, which has none, took 742, 711 and 709 µs against 770, 719 and 674.
Near the peak, where more writes share a query, it alone cost 11%. The peak rate at 85% full was not measured again.
