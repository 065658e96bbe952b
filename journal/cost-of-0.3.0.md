# What the fixes of 0.3.0 cost the main job

The fixes add work to each mutation: a `poll` for the client's close, a second check of the credentials, and the sender's time.
`bench/compare main --rates 10000 --no-roofline` ran on an otherwise idle machine with 32 AMD EPYC cores, at 85% full. The two versions
alternated, and every answer was verified. The execution counts for the optimized build are still those of 0.2.0.

| Three runs each, at 10,000 appends/s | 0.2.0 (dc21416) | 4226bb6 |
| --- | --- | --- |
| µs of CPU per append | 770, 719, 674 | 742, 711, 709 |
| Append p99 in ms | 6.8, 5.1, 4.7 | 5.2, 5.1, 4.9 |
| Write amplification | 2.44, 2.16, 2.06 | 2.16, 2.13, 2.05 |

The ranges overlap, so these runs show no cost. The peak rate was not measured again.
