# The cost of the fold per pledge

## Problem

At 180,000 pledges/s over 4 organizations with Zipf skew, the busiest one folds 86,000 of its own pledges and 86,000
offers a second. One thread leaves 11.6 µs for each pair.

The first attempt gained nothing on firm traffic. The second halved the cost, and is described last.

## First attempt: measurement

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

### Profile

It is flat. Building, serializing and hashing events is 20%, of which SHA-256 is 4%. Accounting for holds is 12 to 18%.
No single line exceeds 8%, and most of the top lines are the first access to a round, a pledge or a reservation.

### What was tried

| Change | Result |
| --- | --- |
| Intern home ids; share the resource's id string among its pledges; cache the lock queue's length | No measurable gain on firm traffic. Removed |
| One reservation lookup for a commit instead of two | No measurable gain. Kept, as it costs nothing |
| Break ties between equal shared claims by a cached hash, and do not reinsert a claim when only its lock changes | Shared traffic, measured together with the rows above: 50 to 38 µs. Kept |
| Huge pages | Within the noise |

The guess behind the first row was that the profile's hottest lines were cache misses on strings. The line that looked
hottest stayed so after its string was interned, so the attribution of those samples is not to be trusted.

## Second attempt: measurement

In a running cluster the busiest fold saturated at about 50,000 pledges/s, at 28 µs for one pledge on both sides.

The traffic was recorded once, and only the busiest organization's blocks were replayed, so the other three no longer
shared its cache. It was 120,000 pledges/s over 4 organizations for 11 s, in 10 ms blocks, with rounds of mean size 40
that are open for 3 s, and a checkpoint every 2 s. Each stage had its own thread, the store was empty, and the heap was
3 GiB of G1 with huge pages. Figures are thread CPU time per own pledge over the last 6 s. The versions ran alternately,
three times each, at a load average of 27 to 64 on 32 cores, so they are upper bounds.

The driver also hashed the events, messages and rows. No change below altered an event or a message, and the audit
fixtures were not regenerated for them. That check is why each rewrite could be trusted within minutes, and why the
formats were left alone.

| Firm traffic; each row adds to the one above | Fold, µs | Encode stage, µs | Fold allocation |
| --- | --- | --- | --- |
| Start | 21.1, 26.2, 27.5 | | 8.2 KB |
| 1. Serialize and hash events and messages in a stage of their own | 17.3, 18.0, 19.6 | 10.8, 11.6, 12.1 | 5.1 KB |
| 2. One mutable object per own pledge | 14.4, 15.4, 15.8 | 11.4, 11.4, 12.0 | 4.0 KB |
| 3. Serialized offers at the home | 13.8, 14.0, 14.6 | 11.1, 11.8, 12.2 | 3.7 KB |
| 4. Prefetch for groups of 64 | 11.8, 12.3, 13.1 | 9.8, 10.0, 10.1 | 3.7 KB |

| Shared traffic | Fold, µs | Encode stage, µs |
| --- | --- | --- |
| Start | 38.1, 38.4, 40.8 | |
| Changes 1 to 4 | 22.9, 23.8, 24.1 | 11.7, 11.8, 12.4 |
| 5. Sort shared claims only when they are read in order | 16.0, 17.4, 18.4 | 11.6, 12.2, 12.2 |

| Fold time for one round of 300,000 pledges, 48% of them the home's own, in a cold JVM | Start | Changes 1 to 5 |
| --- | --- | --- |
| The block that starts closing | 467, 562, 618 ms | 285, 350, 400 ms |
| The block that decides and applies | 1,224, 1,368, 1,371 ms | 505, 516, 550 ms |

The last figures leave out encoding, which now follows the fold and was not timed per block.

**The fold takes half the time, and still misses its budget of about 9 µs.** Fold and encode together fell only from 26
to 22 µs, so a machine that is short of cores, and not of one thread's speed, gains little. Encoding checkpoint rows
took 3.3 to 4.4 µs before and 3.0 to 3.6 µs after. Total collection time was 1.0, 1.0 and 3.2 s before and 0.8 s in each
run after; pause lengths were not measured.

### The changes

1. No decision reads a hash. The fold numbers an event and passes on an empty cell for its hash, which the actor's next
   event and the checkpoint row refer to. The encode stage fills the cells in order. It is not part of the seal stage,
   which would then have been as slow as the fold.
2. An event rebuilt a protobuf record and looked up the resource and the reservation. Now the pledge refers to both, and
   is itself the node of its reservation's list. Its events are Java records until the encode stage. The cost is that
   a checkpoint must copy each changed chunk's pledges on the fold thread: capturing is 6% of the fold, all in one block.
3. An accepted pledge was 13 objects and is now 2. The index by name is a table of integers, with a bounded probe count
   because a peer chooses the names. A round without conditions or a cap closes without parsing an offer. A round with
   either parses every offer once more, and that cost was not measured.
4. The profile blamed lines that do almost nothing, such as one array read for 1 µs. Those are chains of dependent cache
   misses, and a short loop over 64 inputs overlaps them. It adds code that has no effect on results to a dozen files,
   and was kept because it gains 12% and 15% on the two slowest threads.
5. Keeping the claims in a tree was 22% of the fold on shared traffic, and shared traffic rarely reads the order.

### What failed

| Change | Result |
| --- | --- |
| Intern each pledge's resource id in the prepare stage | Fold 13.7 against 13.4 µs, prepare 2.3 against 1.6 µs, in one pair of runs. Removed |
| Prefetch the links of an outcome's pledges, and compute string hashes and sizes in the prepare stage | 11.6 against 11.8, and 10.2 against 10.9 µs. Within the noise. Removed |
| Encode on the fold's thread, after each block | Encode 9.4 to 10.1 against 9.9 to 10.3 µs, and the fold no faster. Not kept |

Two guesses were wrong. Change 1 was expected to move work, but it took 8 µs from the fold and added 12 to the new
stage. Traffic between cores was then blamed for the difference, and the last row refutes that. What remains, by
reasoning, is that the strings and hashes have left the cache by the time that the block is encoded.

The first attempt found huge pages to be within the noise. Here one pair of runs after change 2 gave 14.3 µs with them and
18.6 µs without.

### The limit on timer work

The limit of 20,000 pledges per block delayed new pledges by 1.6 s when thousands of rounds closed at once. A fixed 2,000
was rejected by reasoning: a round is evaluated about three times, so any block with more than about 500 offers would add
more timer work than it may do, and deadlines would fall behind exactly under overload. The limit is 2,000 plus 4 for each
input of the block.

## Not tried

- One event for a commit and its effect. It would remove about 1 event in 6, and the largest, but changes the format that
  the checker, the audit and the effect feed read.
- Writing the wire format of the five frequent events directly, without protobuf objects.
- Separate threads for the round actors and the escrow actors. A message to the own organization is delivered before the
  next command, so this changes the rules.
- Fewer checkpoint rows. There are 1.9 per pledge, one of which is its name.
