# The CPU that links between organizations cost

## Problem

At 60 organizations and 5,560 pledges/s, a pledge costs 22 ms of CPU over all replicas, and the target is 8. It needs 1.8 blocks,
3 slices and 6.4 frames between organizations. I expected slices, and above all their signatures, to be the largest part.

**They are not, and this work does not come near the target.** One change was kept, which I estimate at up to 3% of those 22 ms.

## Profile

`perf record -g` on 12 replicas for 6 s, at 7fca8d5, in the third minute of `troth bench steady --grid --rate 250` on 8 organizations
of 3. The replicas had no start-up cache, and the machine had a load average of about 90 on 32 cores. A pledge cost 24 ms and 2.5 blocks.

| Threads | Share of the samples |
| --- | --- |
| The group's event loop: Raft, its sync, and the frames inside the organization | 36% |
| Prepare, fold, seal and publish | 22% |
| The JIT compilers | 18% |
| The API | 9% |
| **The peers' event loop, sending and receiving** | **9%** |
| Timers, archive and checkpoints | 5% |

Across threads, the kernel had 28%, half of it in context switches and wake-ups. Ed25519 had 4%, signing included. No Java method
had more than 0.4%. A replica's block at 60 organizations has about twice as many signatures to check, by counting, and
[slice-verification.md](slice-verification.md) measured 19% on a small replica. So the cost is about 3 ms for each block on each replica,
spread evenly over code that runs once after each wake-up. Reaching 8 ms needs fewer blocks, which is a trade against latency.

## Options

| Option | Evidence | Verdict |
| --- | --- | --- |
| All senders' heartbeats at one phase of the wall clock | 27% less CPU on the network and peer threads of an idle federation | **Kept** |
| Ed25519 with a table of multiples for each key | 0.73 of the library's time | Not taken |
| A block's signature goes only to the replicas that need it for a majority | 42.8 against 43.0 ms a pledge | Not taken |
| Only the first compiler | 23.6 against 22.3 ms a pledge | Not taken |
| Less inlining: `MaxInlineLevel=5`, `FreqInlineSize=50`, `InlineSmallCode=500` | 22.1 against 22.3 | Not taken |
| Netty's pooled allocator, without leak detection and access checks | 23.3 against 22.3 | Not taken |
| Verify a small slice on the event loop, which saves a wake-up | Reasoning from the profile: 1 to 2%. It needs a time budget, or a faulty peer could delay heartbeats to the others | Not built |
| Serve subscriptions on the event loop | Reasoning: under 1%, and a flood of requests would delay incoming slices | Not built |

Each figure in ms a pledge is from one run of 3 organizations. The variants ran at the same time on the shared machine, so they had
the same noise: the three JVM variants for 80 s at 100 pledges/s, and the signatures for 40 s at 60 pledges/s, with 3, 4 and 5
replicas and only the first compiler. Sending half as many signatures also makes each replica wait for particular others, and not the fastest.

## Heartbeats

Heartbeats are 41% of the frames between 60 organizations at 5,560 pledges/s, and most of them at 556. A sender already sent its own in
one burst, but each sender had its own phase, so each heartbeat woke two threads of its receiver. Sending fewer would slow the
detection of failures. Aligning them changes no timeout. A tick moves by at most a sixteenth of the interval, because timeouts are
sums of ticks and the wall clock can step.

24 idle organizations of 3 on an otherwise idle machine of 32 cores, with only the first compiler. Three alternating runs, from
`/proc/PID/task/*/schedstat` over 10 s:

| Per second, all 72 replicas | c0f5927 | With aligned heartbeats |
| --- | --- | --- |
| CPU of the network and peer threads, ms | 3,514, 3,969, 3,964 | 3,255, 2,767, 2,899 |
| CPU of all threads, ms | 4,722, 5,349, 5,328 | 4,674, 3,962, 4,193 |
| Context switches | 36,727, 36,882, 36,460 | 26,169, 25,168, 25,500 |

The first run on the right waited 23 s for its host's CPUs. The medians differ by 0.19 ms a heartbeat, which would be 2.8 cores at 60
organizations, or 2 to 3% at 5,560 pledges/s. **That is an upper estimate, and was not measured:** on one machine all clocks and delays are
equal, whereas real heartbeats arrive in one burst for each distance, and a busy receiver is often awake anyway.

The new timing failed a test of intermittent links, and the fault was older. A direct route that returned on a new connection soon after
the switch looked like a failure of the sender's replica, so the proxied standby was dropped. The next interruption then cost up to 576 ms.
With the test's start shifted to 20 phases, the old timing failed in 3 and the new in 2. An interruption within the standby's hold time now
always renews it, and neither timing fails in any phase.

## Tables for Ed25519

Commit 741dfe5 has the experiment, and the next one reverts it. It uses five limbs of 51 bits, signed windows of 8 bits for the base point and 5 for a key, and
BouncyCastle's inversion: 83 point additions and no doubling. It only accepts, and leaves every rejection to the library.

I had predicted 13 µs against 35. With 180 keys in turn, in 30 alternating batches on the shared machine, the median batch took 26 µs against
36, and the ratio ranged from 0.50 to 0.85. Field multiplication was half of that. Java has no addition with carry and needs two
multiplications for a 128-bit product, where the library is assembly. The inversion and the tables' cache misses were most of the rest. Under the first
compiler it took 61 µs against 33.

That would save 1 to 5% of a replica's CPU, for 23 MB of tables at 240 keys and our own curve arithmetic inside the rules. Batch verification
was not tried: its equation is cofactored, so it accepts signatures that the rules reject.

## Not measured

A light stream never grows TCP's congestion window. With packets of 1,500 bytes and an initial window of 10, a closing's burst of 250 KB on such
a stream needs four more round trips (reasoning). Loopback and networks with large packets hide this.
