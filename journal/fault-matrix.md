# The fault matrix

## Problem

The fault tests judged correctness and eventual progress, and `bench failover` only killed or paused a leader. Release 0.1.0 passed them
although a leader without links to its peers stalled rounds for as long as that lasted. [The manual](../docs/fault-matrix.md) has the matrix and its results.

## Choices

| Question | Choice | Rejected |
| --- | --- | --- |
| How hosts coordinate | Each computes the plan from the same options, and reads its group's statuses | A controller: it needs a remote root shell, and its commands cross the links that it cuts |
| How to delay packets | tc redirects them to a TUN interface, and the injector writes them back. One mechanism then gives all six link faults | netem, which the test kernels lack. Dropping in nftables' output hook, which tells TCP of the loss at once (reasoning) |
| How to undo a fault | A shell applies it, and undoes it when its input closes. After SIGKILL to an injector, its links were restored and its replica restarted | A shutdown hook, which SIGKILL skips |
| A full disk | A file size limit of 0 | Filling a disk that other programs use |
| The simulated client | The SDK's own `FailoverPolicy` | A model that hedged after 120 ms. It was the first version, and could not show a regression of the SDK |
| 630 cells, three times | Three runs of 210 with rotating phases, 22 minutes each. Each fault, target and size is measured up to three times, but each cell once | Three hours for each federation |

The control groups were tested with version 1 only.

## Mistakes

- The healthy p99 was pooled over the baseline and the control cells. One stall raised it from 71 to 673 ms, and every cell of that run passed the
  effect limit. It is now a median. The published counts were recomputed with the median of each run's six control cells, which lowered 482 passes to 446.
- The simulated network's outliers made a healthy reply p99 of 3 s either 86 or 135 ms, so any commit could fail the test of four cells. The matrix now
  runs without them. A second reader found the p99 limit at least as strict, and the limit on the maximum slightly weaker.
- The first follower was expected to be a stream's source. It was in 101 of 197 cells. The simulation counts bytes, and so finds the source.
- Empty disks come first in a run, so that recovery is short. Fetching the archive still outlasted several cells, and half of the `empty-disk` cells were skipped.
  In the soak it took minutes, and caused 20 of the 21 skipped faults.

## Heap growth inside a pause

The soak's slowest cells were faults of a follower, such as a pause that cost 1,684 ms. A control cell of the matrix took 932 ms. The
collector's logs had Remark pauses of 0.2 to 2.2 s: 70 in the soak, 49 to 53 in each run of the matrix, and 29 or 30 with the release.

| Cells | With such a pause anywhere in the federation | Without |
| --- | --- | --- |
| Matrix: at most 400 ms | 98 of 140 | 410 of 447 |
| Matrix: late pledges | 422 | 192 |
| Soak: late pledges | 2,499 in 17 cells | 366 in 52 cells |

Live data stayed near 250 MB. G1 started marking when the heap was almost full, and at Remark grew it to keep `MinHeapFreeRatio` free, while the garbage still counted
as used. `AlwaysPreTouch` then touched the new 45% inside the pause. While another replica of three has a fault, that stops the majority. Short benchmarks end before the first
such growth, after about 5 minutes, and a `--heap` that fits the machine is touched at start.

A small program reproduced it with a replica's options, by replacing random arrays of 4 KB for 30 s. Each figure is from one run.

| `MinHeapFreeRatio` | 240 MB live: longest pause, ms | Final heap, MB | Marking cycles | Live data growing toward 2 GB: longest pause | Final heap |
| --- | --- | --- | --- | --- | --- |
| 40, the JVM's default | 1,300 | 2,968 | 7 | 3,564 | 6,116 |
| 10 | 631 | 1,236 | 13 | 1,211 | 2,628 |
| 0, chosen | 19 | 1,028 | 15 | 1,042 | 2,644 |

The price is twice as many marking cycles. Two earlier attempts showed no difference, because the share of time in pauses grew the heap first. That kind of growth, and
growth for live data, still touch memory inside a pause. The matrix, the soak and the throughput benchmarks have not been repeated with this option.

## Other misses

- On a leader, the median cell of `narrow-all` (561 ms), of a one-way link to its peers (481 and 500 ms) and of `starved-cpu` (456 ms) exceeds 400 ms.
  No simulated cell does. The simulation has a tenth of the load, no CPU time, and no TCP backoff.
- The return of a killed replica cost 1,272 and 815 ms in two cells.
- A restarted replica of the group of 5 was more often still catching up 8 s later than with the release. The cause was not traced.
- In the simulation, 20 of the 22 misses are a reply p99 of 1.5 to 1.95 times the healthy one, while a follower cannot send to its group.
