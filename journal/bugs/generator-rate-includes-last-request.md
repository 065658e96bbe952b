# The generator counted a phase's last slow request as running time

**Found by** an independent reviewer (a model), who saw that a phase at 10,000 appends/s reported 9,350 although every append had been sent.

**Cause.** Rates were divided by the time until the last response. Since 0.3.0 a DELETE can wait 0.3 s for its client's close, which is 7% of a phase of 4 s.
Any rate measured on 0.3.0 could be too low by that share.

**Fix.** Rates refer to [the time during which operations were issued](../load-generator.md#the-duration-of-a-phase).

**Tests.** `RunnerTest.RateExcludesTheWaitForTheLastRequest` and `RateOfOneStreamIncludesItsLastRequest`.
