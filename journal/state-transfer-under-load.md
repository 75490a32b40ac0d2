# A replica that copied the history fell behind, and loaded open rounds for over a minute

**Found by** a model that tested the state transfer on processes, with no fault.

| Trigger | Seen | Cause |
| --- | --- | --- |
| 40 pledges a second during the copy, on a link of 2 MB/s | The replica executed 3.3 of 34 blocks a second, and answered 0 of 40 reads | Each block's preparation looked up its names at the sources. That is one serial round trip, behind the pages of the copy |
| 40 open rounds of 300 pledges, at 1 MB/s | The first answer came 63 and 73 s after the installation | Full pages of pledges are history, and loading a round read them one at a time |

## The fix

- During the copy the replica takes all committed blocks at once, up to 4,096 or 2 MiB. It prepares them against an empty store that records the keys, and looks those up together.
  The real preparation then finds them in the cache. The blocks of one round trip thus cost one more, and the lag no longer grows.
  The dry run repeats no rule: a key that a later release adds to the preparation is prefetched too.
- Before it loads the checkpoint, it fetches the pages of all live rounds, and stores them. That includes a home's chunks of accepted pledges, which the round's next offer or its closing read serially in the same way.
  They go to the store and not to the cache, which a large round exceeds.
- A query has up to 4,096 keys, where it had 256.

Each row still needs equal answers from two sources.

## What failed, and what remains

- The copy cannot wait until the checkpoint is loaded, as the tester suggested. With one source left, the load ends only with the copy.
- The test still showed a growing lag at first. The simulation stopped the seal thread whenever *any* task of the process waited, to model one monitor, and the prepare thread now waits most of the time.
  It now does so only while a thread that can hold that monitor waits.
- The lag that then remained was the test's Raft log, which takes a snapshot every 16 entries. So the test compares the execution with the replica's own log.
- On processes the first form still executed 3 blocks a second in one of two runs, although the test passed. Each commit was a task of the prepare thread, so after a wait each queued task found only one more block.
  The committed height now rises outside that thread. The test's slow link had committed many blocks at once, so it has a second case in which only the lookups are slow.
- The first read of a round that retired before the checkpoint, or of a resource's day of energy, still costs the fold one round trip. That was not measured.

## Tests

`StateTransferTest.keepsUpDuringTheCopyIfBlocksArriveFasterThanOnePerRoundTrip` and `looksUpThePledgesOfAnOpenRoundInOneQuery`.

## Cost

During the copy each block is parsed twice. A complete replica does no extra work.
