# The cost of the fold per pledge

## Problem

At 180,000 pledges/s over 4 organizations with Zipf skew, the busiest one folds 86,000 of its own pledges and 86,000
offers a second. One thread leaves 11.6 µs for each pair.

## Measurement

A throwaway driver ran 4 state machines in one thread on that traffic: 10 ms blocks, 4,500 rounds/s of mean size 40,
1,000 Zipf resources each, a checkpoint every 2 s, and a hash map as the store. Figures are the busiest organization's
thread CPU time per own pledge, without garbage collection. **The 32-core machine was overloaded throughout (load
average 35 to 200), and the 4 machines evict each other's cache lines, so these are upper bounds.** The two versions of
a row ran at the same time, once.

| Traffic | Load average | First version | With the changes below |
| --- | --- | --- | --- |
| Firm | up to 200 | 34 µs | |
| Firm | 59 | 28.9 µs | 30.6 µs |
| Firm, huge pages and a pre-touched heap | 50 | 22.6 µs | 23.5 µs (24.0 without those flags) |
| Shared | 36 | 50.2 µs | 38.3 µs |

**The budget is missed by a factor of 2 under these conditions, and was not measured on a quiet machine.** Preparing
costs 1.4 to 2.0 µs on its own thread. A firm pledge makes 5.2 events of 640 bytes in total; a shared one, 6.8.

One round of 500,000 pledges, in a cold JVM at a load average of up to 200: 0.7 s for the block that starts closing,
1.6 s for the block that decides and applies the home's quarter, and 0.8 to 1.1 s at each other organization.

## Profile

It is flat. Building, serializing and hashing events is 20%, of which SHA-256 is 4%. Accounting for holds is 12 to 18%.
No single line exceeds 8%, and most of the top lines are the first access to a round, a pledge or a reservation.

## What was tried

| Change | Result |
| --- | --- |
| Intern home ids; share the resource's id string among its pledges; cache the lock queue's length | No measurable gain on firm traffic. Removed |
| One reservation lookup for a commit instead of two | No measurable gain. Kept, as it costs nothing |
| Break ties between equal shared claims by a cached hash, and do not reinsert a claim when only its lock changes | Shared traffic, measured together with the rows above: 50 to 38 µs. Kept |
| Huge pages | Within the noise |

The guess behind the first row was that the profile's hottest lines were cache misses on strings. The line that looked
hottest stayed so after its string was interned, so the attribution of those samples is not to be trusted.

## Not tried

- Serialize and hash events in the seal stage. No decision reads a hash, but checkpoint rows hold each log's last one.
- Mutable pledge objects with direct references to their resource and reservation, copied at a checkpoint, in place of
  an immutable record per change.
- One event for a commit and its effect.
- Separate threads for the round actors and the escrow actors, which share only messages.
