# What the fixes since 0.4.0 cost

**Method.** Release 0.4.0 (013f8edf) and commit 8b00a383 ran alternately, three times each, on a 32-vCPU AMD EPYC machine that ran nothing else. Each run started its own cluster:

```sh
./troth bench aligned --grid --rate 5560 --aligned-rounds 5000 --preload-rate 20000 --ramp 20 --warmup 4 --seconds 10 \
  --organizations 4 --heap 6g --no-replay
```

| Measure | 0.4.0 | 8b00a383 |
| --- | --- | --- |
| Deadline to effect, 5,000 rounds at once, p99, ms | 320, 345, 338 | 351, 333, 345 |
| Deadline to outcome, p99, ms | 156, 170, 167 | 208, 221, 172 |
| Acknowledgement, p99, ms | 209, 201, 205 | 195, 208, 193 |
| Deadline to effect in the steady rounds, p50, ms | 10.3, 10.2, 10.1 | 9.8, 10.2, 10.4 |
| Server CPU for 1,000 pledges, s | 2.60, 2.58, 2.55 | 2.49, 2.62, 2.66 |

Every run was correct, and refused no pledge as late.

The home's last outcomes of a common deadline come about 40 ms later (medians), and the two ranges do not overlap. The cause was not profiled; each finalized round now writes one more row, for its owners' probes.
No other difference exceeds the spread between runs.

**Not measured.** This workload has no faults. It does not show the double writes while a member is incomplete, the probes of 60 organizations, or a hard selection, which can take seconds.
The journal of each bug has those costs, mostly argued.

## With all of rules version 5

The same command later compared 0.4.0 with d0851e75, alternately and three times each.

| Measure | 0.4.0 | d0851e75 |
| --- | --- | --- |
| Deadline to effect, 5,000 rounds at once, p99, ms | 443, 287, 310 | 314, 304, 330 |
| Deadline to outcome, p99, ms | 251, 159, 183 | 165, 170, 193 |
| Acknowledgement, p99, ms | 309, 183, 177 | 199, 212, 192 |
| Deadline to effect in the steady rounds, p50, ms | 21.9, 9.1, 10.5 | 10.1, 10.6, 10.5 |
| Server CPU for 1,000 pledges, s | 2.71, 2.38, 2.61 | 2.58, 2.62, 2.58 |

Every run was correct. The host was contended during the first run of 0.4.0, whose vCPUs waited for 399 s against at most 21 s, and which refused one pledge as late.
Against its other two runs, the acknowledgement's p99 is about 20 ms higher. The other ranges overlap, so the 40 ms above did not repeat.

## Contended rounds

Release 0.4.0 and commit 6b37b005 ran alternately, three times each, on the same kind of machine. The replicas were cold, so the times are higher than those in [performance.md](../docs/performance.md).

```sh
./troth bench gridlock --adjacent 2 --organizations 4 --heap 2g --warmup 3 --no-replay --jvm-option=-Dtroth.warmup=false   # and --contended 100
```

| Measure | 0.4.0 | 6b37b005 |
| --- | --- | --- |
| A chain of 96 rounds: deadline to effect, p99, ms | 293, 324, 335 | 3,028, 1,850, 1,998 |
| Its finalized rounds | 48, 47, 48 | 48, 48, 48 |
| 300 rounds that share all capacity: deadline to effect, p99, ms | 1,293, 1,259, 1,129 | 1,305, 1,306, 1,218 |
| Their finalized rounds | 5, 5, 5 | 5, 5, 5 |

Every run was correct. The chain took six times as long, because [an intent no longer takes capacity](pledge-taken-by-an-intent.md), so its rounds were decided in order.
Commit 86485c2b then let a chain of this length [yield](contended-rounds.md) again. The same command, without `--contended`, later compared 0.4.0 with dec4aee5, which also has the bounded waits for priority:

| Measure | 0.4.0 | dec4aee5 |
| --- | --- | --- |
| A chain of 96 rounds: deadline to effect, p99, ms | 297, 311, 303 | 292, 275, 328 |
| Its finalized rounds | 48, 48, 48 | 48, 48, 48 |

Every run was correct, and the ranges overlap. A chain that is short enough to be decided in order was not measured.
