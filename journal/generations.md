# Generations that never return

## Problem

`x-zonestore-generation` is the one exact defense against a [late request](key-marks.md). An independent tester (a model) showed that it was not exact:

- A missing key [got an earlier generation back](bugs/generation-returns.md) once its mark was gone, so a conditional write recreated a deleted object.
- Appends, tags and holds left it unchanged, so a late DELETE that named it [destroyed an acknowledged append](bugs/generation-misses-a-change.md).

The rule: no state of a key has the generation of an earlier one, and only an append may name an outdated one.

## Missing keys

The index cannot remember every deleted key for ever, so one value of the range has to stand for the marks that it has discarded. That value must change before a mark
goes, and should change rarely, because each change costs a vehicle between its HEAD and its first append a 412. The options were compared by reasoning; only the last was built.

| Option | Why not |
| --- | --- |
| Raise `range_mark_ms` to the latest discarded time | It changes with each table of each merge, which is several times per second in production. It is not durable at once, so an owner with a slower clock can reach the same value again. An expiration writes no mark to discard |
| Hash the current period of 15 minutes | It needs no state, but a clock that steps back repeats it |
| Make the value an LSN, and compare by order | Exact, but every HEAD of a missing key returns another value, and each mark would need an LSN |
| Write a mark for each expiration | A sweep would overflow the marks, and new keys would wait |
| A random id per owner | It needs no stored field, but each split and move of the balancer would refuse the first appends in flight |
| A random id that is drawn when a mark is discarded, with a time that it covers | Chosen |

[mark_horizon.h](../src/index/mark_horizon.h) has the invariant. A missing key's generation hashes the id, and its own mark's time if that is above the horizon.

- A discarded mark moves the horizon to the present, not to the mark. That covers the next 30 minutes of discarded marks, so the id changes about twice an hour.
- A new mark at or below the horizon lowers it, with a new id. My first design raised the mark instead, like a hybrid logical clock. One step of a clock into the future would then have dated all later marks of the range there, and made their keys wait.
- An expiration without a mark moves the horizon if that has not passed the object's last change. The moved horizon is not logged, so an owner draws a new id for the first such deletion that it replays or executes.
- The field needs no cluster version. Release 0.4.0 ignores it and omits it from its checkpoints, and its absence means that marks may have been discarded.

A crash between a move of the horizon and the next checkpoint brings the previous id back. A key then shows its previous generation again, but only if no mutation lies between the two, so a condition that names it is still right.
Reporting a horizon only once it is durable would need a second horizon for the merges, and protects nothing.

## Objects

The manual's appends name one generation for a whole trip, and vehicles hold such values across an upgrade. So the 64 bits are split. The high half is that of 0.4.0, and an append compares only it.
The low half hashes the size, the closed state and `change_lsn`, an attribute that each request for tags or the hold sets.

- Hashing the tags and the hold instead would repeat: a late OFF would lift a hold that was lifted and set again.
- The mark's time is unique too, but a merge removes it after 30 minutes, which would change the generation of an idle object.
- A longer value would change the fixed layout of forwarded responses. Two halves of one key are equal by chance with a probability of 2^-32 and 2^-31.

**Cost.** Up to 12 bytes in the attributes of an object whose tags or hold were set, and two more short hashes per mutation. A program that names its trip's first generation in a DELETE now gets 412, which the changelog states.
