# A chain of one home's rounds

## Problem

In `adjacent 2`, each of 96 rounds needs a lock that its predecessor holds, so they resolved a round trip apart, in over 3 s. A hashed priority
cut that to 0.4 s, but finalized up to a third fewer rounds ([contended-rounds.md](contended-rounds.md)).

## Options

| Option | Verdict |
| --- | --- |
| Any fixed priority with short chains | A round wins on both sides and starves two neighbors in `adjacent 1` |
| The home infers `TAKEN` from its own decision | It only halves the chain |
| The home moves a lock from one of its rounds to the next | No round trip at all, but a bundle would show a commitment without its owner's vote |
| The home predicts the results, and the losers park at once | Chosen. Parking is an existing step that is safe at any moment, so the prediction needs no proof |

The prediction starts from the rounds that the block decided, and stops at a lock whose holder it does not know. Assuming that such a lock is lost would
shift the parity of the chain, and cost a round each time.

The first build gained almost nothing: 2.8 to 3.3 s. A round whose early lock had been recalled waits without a `BUSY` vote, so it did not count as
contended, and every prediction stopped there. Such a round could not precommit either.

## Measurement

`LatencyExperiment 8 3 200 SEED` with `-Dadjacent=2`, `-Dcontended=100` or `-Dgridlock=16` simulates the rounds of `troth bench gridlock` at a round trip of 40 ms.
Cells are deadline-to-effect p99 in ms. The earlier figures are from [another driver](early-requests.md), with 5 ms blocks, one seed and no other traffic.

| Workload | Earlier | Seeds 1, 2, 3 | Finalized |
| --- | --- | --- | --- |
| `gridlock=16` | | 159, 139, 124 | 248 of 480, which is the most possible |
| `contended=20` | 320 | 188, 199, 144 | 300 of 300 |
| `contended=100` | 562 | **275**, 239, **365** | 5 of 300 |
| `adjacent=2` | 4,006 | 216, 192, 198 | 48 of 96 |

Before yielding worked, `contended=20` took 138 to 155 ms and `contended=100` 305 to 439. So their gain comes from [the earlier `Prepare` and the repeated `Confirm`](shared-confirmation.md).

## Not solved

`contended=100` misses its target of 250 ms. Its winners are at different homes, and each needs the release of locks that an earlier winner's losers hold: two round
trips for each generation. No home sees that whole chain. Owners could pass on that a holder expects to win, before the deadline; that was not built.
