# When to propose a block

**Problem.** A block has a fixed cost of 1.5 to 3 ms of CPU on each replica ([block-latency.md](block-latency.md)), and an
acknowledgement waits for three blocks. The first pacer waited `max(5 ms, min(40 ms, latency / 2))`. At a low rate the 5 ms
were pure delay, and at a high rate nothing but a growing latency made blocks larger.

## The rule

[early-commit.md](early-commit.md) later made the latency term depend on the waiting inputs.

The interval is the longest of `min_block_interval` (now none by default) and two terms.

- **Load**: 6 ms times the rate of command and message bytes, as a fraction of 2 MiB/s.
- **Latency**: half the median of the last 9 times from proposal to certificate, up to 40 ms, and up to 6 ms divided by the load.

At most 4 blocks are uncertified, rising to 8 with the load. A full block is followed by the next at once.

## Measurements

One build switched between the rules every 3 or 4 s within one run, so all rules met the same JVMs and about the same noise.
The replicas and the load generator shared 6 cores of a machine whose other cores were overloaded (load average 45 to 110).
**Only large differences count.** Each cell lists the intervals of the run. CPU leaves out the JIT compilers. The adaptive rule
was an earlier one, with 10 ms at 4 MiB/s of all block bytes.

Two organizations, 278 pledges/s:

| Rule | Blocks/s | CPU a pledge, ms | Ack p50, ms | p99 |
| --- | --- | --- | --- | --- |
| No latency term | 213, 234 | 9.4, 9.2 | 13.8, 14.5 | 48, 39 |
| **Adaptive** | 195, 205, 197 | 10.0, 9.4, 8.6 | 15.6, 14.8, 12.8 | 46, 44, 44 |
| The whole latency, not half | 163, 179, 172 | 9.2, 8.9, 8.0 | 12.7, 15.7, 12.5 | 41, 49, 56 |
| Fixed 5 ms | 151, 155 | 9.2, 8.2 | 14.3, 15.5 | 49, 50 |

I expected a clear gain from dropping the 5 ms, and this run shows none: a block took about 4 ms here, mostly waiting for a
core. The gain needs blocks that are much faster than the old minimum.

One organization, 20,000 pledges/s:

| Rule | Blocks/s | CPU a pledge, µs | Ack p50, ms | p99 |
| --- | --- | --- | --- | --- |
| Fixed 2 ms | 184, 142 | 172, 195 | 38, 33 | 223, 176 |
| Latency term only, up to 40 ms | 103, 175 | 201, 168 | 31, 23 | 139, 114 |
| Adaptive | 94, 163 | 174, 173 | 32, 27 | 167, 189 |
| Fixed 5 ms | 136, 150 | 191, 173 | 27, 31 | 132, 162 |
| Fixed 20 ms | 48, 47 | 140, 147 | 35, 29 | 192, 84 |

When CPU is short, 20 ms blocks save a sixth of it at the same latency. So I lowered full load to 2 MiB/s, and stopped counting
certificates, which would have slowed the lightly loaded members of a wide federation. When CPU is not short, the opposite
holds: on an idle 32-core machine, 10 ms blocks gave a median of 40 ms at 63,000/s with half of the cores idle. The interval at
full load became 6 ms for that reason; I did not measure the two side by side there.

Eight organizations on the same 6 cores, C1 only, 600 pledges/s, which saturates them:

| Rule | Blocks/s | Ack p50, ms | p99 |
| --- | --- | --- | --- |
| Adaptive | 19, 25 | 667, 382 | 1,180, 718 |
| The whole latency | 18, 22 | 599, 401 | 1,015, 820 |
| The whole latency, up to 100 ms | 22, 29 | 510, 389 | 1,145, 826 |
| Fixed 5 ms | 29, 36 | 533, 376 | 1,068, 878 |
| Fixed 40 ms | 20, 20 | 515, 347 | 851, 749 |

No rule collapses, and none is clearly better: at saturation the limit on uncertified blocks sets the block rate, not the interval.

With a leader killed every 10 s, at 278/s, one run each of 20 s. The election decides the tail under both rules:

| Rule | Ack p50 / p99 / maximum, ms | Deadline-to-effect p99 |
| --- | --- | --- |
| Adaptive | 25 / 504 / 705 | 629 |
| At least 10 ms | 30 / 513 / 636 | 563 |

A kill at a high rate was not compared.

## Why adaptive

No fixed interval was better at both ends, and the adaptive one needs no setting. A fixed minimum remains as
`min_block_interval`. The price is paid at low rates: more blocks a pledge, so more CPU and more stored bytes.

## Reasoning, not measured

- **The latency term must stop growing under load.** If a block's latency is `F + c * interval`, where `c` is the sum of the
  stages' utilizations, then `interval = latency / 2` diverges at `c = 2`. Four half-busy stages are enough.
- **A median, not a mean.** One collection delays all 4 uncertified blocks, and a mean would slow the next ten.
- **A third of the latency gains nothing on a network.** MicroRaft has one append in flight for each follower, which takes about
  half of a block's latency. A block that is cut earlier waits in Raft instead.
- **The budgets suffice.** 150,000 inputs a second of 100 bytes are 90 KB in 6 ms, against 256 KiB each for commands and slices.
  Eight full blocks in flight carry 40 MB/s of each at a latency of 50 ms.
- **Forwarding is paced too.** A frame costs about as much as tens of commands, so a follower waits up to 2 ms between
  forwards, in proportion to its load. A command is serialized once, and everything after that is per batch.

## After blocks became faster

[Two hops and one sync](two-hops-one-sync.md) made 16% more blocks, because the interval follows the latency. At 1,000 pledges/s on loopback, an
organization proposed about 465 a second, 250 of them only for commands and offers.

`LatencyExperiment 4 5,3,3,3 1000` with `-Dseconds=10`, seeds 1 and 2, medians in virtual ms:

| Interval for commands and offers | Blocks a pledge | Acknowledgement | Effect |
| --- | --- | --- | --- |
| The latency | 0.79, 0.79 | 76.6, 76.4 | 41.1, 42.6 |
| 1.5 times the latency | 0.64, 0.65 | 79.2, 79.2 | 40.8, 41.7 |
| At least 10 ms | 0.64, 0.66 | 79.0, 79.0 | 40.3, 41.9 |
| **At least 10 ms from 64 KiB/s** | 0.77, 0.77 | 77.0, 77.0 | 40.4, 42.2 |

The effect does not depend on the rule. A factor still yields hundreds of blocks a second on loopback, and a plain minimum would limit one client's
sequential writes to 100 a second (both by reasoning). So a lightly loaded organization keeps the lower latency, and only a busy one saves blocks.

**Deadlines and outcomes** still waited for the load term, up to 6 ms. Exempting them entirely would, by arithmetic, make over 1,000 blocks a second at
70,000 pledges/s. They now wait only after 16 of their blocks have exceeded the load term's rate.

## Behavior in release 0.4.0

**Block size.** The leader proposes when there is an input or a due timer, and never when idle. Commands and slices have
separate budgets in a block, 256 and 512 KiB, so new pledges and closing rounds cannot starve each other. A full block is followed
by the next at once. Otherwise the interval is the longest of these:

| Term | Value |
| --- | --- |
| Load | In proportion to the bytes of commands and messages, up to 6 ms at 2 MiB/s. The most urgent inputs wait for it only after 16 of their blocks have exceeded that rate |
| Priority | By the most urgent input that waits, as below |
| `min_block_interval` | None by default |

| Input | Priority term |
| --- | --- |
| A due timer, a `Probe`, or a closing round's message from its home, such as `GrantRequests` or `Outcome` | None |
| An answer to a closing round's home, such as `GrantReports` or `ProbeAnswer` | Half the median time to certify a block, up to 40 ms; that limit falls to 6 ms at 2 MiB/s |
| Commands and other messages | That whole time, or 10 ms at 64 KiB/s and above if that is longer, with the same limit |
| Acknowledgements, and outcomes of rounds in which the organization has no pledge | The same, and at least 25 ms |
