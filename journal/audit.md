# Audit bundles and replay

## Problem

A regulator must verify one round, with proof that no event is missing, without seeing other rounds or reading the home's
whole log. The targets are 1 s to export and verify a round of 300 participants, and 500,000 events a second in a replay.

## The bundle (reasoning)

The hash chain described here was later removed; [block-cost.md](block-cost.md#events) says why.

Each event names its predecessor's leaf hash and height, so an export walks backwards with no index, and the hash chain
proves that nothing is missing in the middle. Only the last event of each block needs a Merkle path. The file lists blocks
latest first, in the order that the walk finds them: a replica can then stream it while holding one block.

The chain cannot prove that nothing is missing at the end. A bundle without its last blocks is byte for byte an earlier,
honest export. The options were:

| Option | Cost |
| --- | --- |
| A Merkle tree over all actors' heads, in every header | A tree update per actor per block on the fold thread, and a proof that only a running replica can make |
| The exporting replica signs the bundle | One replica is not a majority, and an archive alone has no key |
| **Require the `settled` event** | Trailing refusals and agents' responses can be cut off unnoticed; they change no outcome |

So `verify` rejects an unsettled bundle by default, and says which height and time a bundle reaches.

The file has no checksum, on purpose. The test that changes every byte would pass on the checksum alone, and would say
nothing about a forger. Instead the encoding must be canonical, every batch must be used, and every signature must verify.
A flipped bit in each of the test bundle's 15,104 bytes is rejected. Jazzer ran for a minute each on bundles (178,000 inputs),
receipts (472,000) and slices (557,000), and found nothing.

## Measurements

The archive came from `troth bench steady --rate 5000 --seconds 60 --round-size 300` on 4 organizations of 3 replicas. The
busiest organization had 9,321 blocks and 730,072 events. The machine, a 32-core EPYC, was shared, at a load average of 30
to 50, so wall times are upper bounds.

Export and verification in one JVM, of the four rounds closest to 310 pledges, in the order run:

| Blocks | Certificates | Bundle | Export | Verify |
| --- | --- | --- | --- | --- |
| 32 | 137 | 235 KB | 143 ms | 120 ms |
| 215 | 494 | 382 KB | 167 ms | 78 ms |
| 151 | 402 | 354 KB | 85 ms | 48 ms |
| 217 | 491 | 374 KB | 31 ms | 31 ms |

The commands miss the target because of start-up. At a load average of 100, `troth audit verify` took 3.4 s on a small
bundle: 1.4 s until its arguments were parsed, 0.4 s to read the federation file, and 1.1 s from loading ACCP to the last
verified certificate.

**A wrong guess.** An export parses each block twice, commands included, only to get its seed and slices. A second message
type with just those two fields should have skipped most of that. Alternating runs gave 17.3, 37.5 and 14.6 ms of CPU for a
warm export before, and 19.9, 14.5 and 16.7 ms after. There was no gain above the noise, so it was removed.

**Replay misses its target by a factor of 4 to 6.** The command replayed 87,000 to 93,000 events a second from a cold JVM,
and the same code 115,000 to 136,000 once warm. Running the stages on one thread gave this CPU time per event, in the last
of three passes:

| Read | Prepare | Fold | Seal | Compare | Encode checkpoint | Store |
| --- | --- | --- | --- | --- | --- | --- |
| 0.6 µs | 5.7 µs | 5.8 µs | 0.7 µs | 0.4 µs | 1.3 µs | 0.6 µs |

The stages run in parallel, so the slowest sets the rate: the fold allows 170,000 events a second, and the target needs
2 µs an event. Prepare could be spread over cores, by verifying peers' signatures ahead into the signature cache, but that
gains nothing until the fold is faster, so it was not built. The fold is the code that replicas run, and every gain there
carries over.

## The cross-log audit (reasoning)

Archives are copied at different times, so a missing effect may only be in flight. The audit decides from certified data:
a receiver's last accepted certificate says up to which height it has the sender's blocks, and an outcome at or below that
height must have been applied. A test ends each archive at every height in turn, and expects no violation. Comparing that
one certificate with the sender's archive also detects a fork, because its header covers the stream's whole hash chain.

A false accusation is the other way to fail. The audit ran on the final archives of 119 simulated federations with faults,
and reported none. The simulation now runs it on a tenth of its seeds.
