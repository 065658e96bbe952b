# A large body waited behind the whole backlog again for each piece

**Found by** a run on real processes, with one of 12 targets paused at 84% fill and more load than GC could free. Appends waited up to 5.2 s, and a PUT of 4 MiB 12.6 s.
The independent checks had also seen the longest waits for large bodies.

**Cause.** A backlog that exceeds the owner's credit waits at the senders, in the order of first attempts. A sender forgot a key's arrival time at each success, including that of a
staged piece, so the next piece went to the end of the queue. The owner's queue already kept that position.

**Fix.** Both queues share the rule: a body keeps its position, and loses one second of it per 4 MiB.
In a simulated overload, a PUT that began after 6 s took 8.4 s instead of 23.6 s.

**Cost.** During a backlog, a large body takes up to 4 MiB/s ahead of later writes with the same credential.

**Test.** `LargeBodyOverloadTest`: behind a backlog of 2.3 s, two pieces took 4.8 s and now take 2.8 s. Its first version limited the packet rate, which formed no queue at the sender.
