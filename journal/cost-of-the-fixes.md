# What the fixes after 0.2.0 cost

Release 0.2.0 (82e59ab) and 02fe4d2 ran alternately, three times each, on an otherwise idle 32-core AMD EPYC machine. Each had three
organizations of three replicas, without start-up caches:

```sh
troth bench steady --grid --seconds 10 --warmup 3 --organizations 3 --replicas 3
troth bench stampede --warmup 3 --organizations 3 --replicas 3
```

| | 0.2.0 | 02fe4d2 |
| --- | --- | --- |
| Steady: acknowledgement p50, ms | 16.6, 16.9, 14.2 | 19.4, 17.1, 15.1 |
| Steady: acknowledgement p99, ms | 45.2, 42.0, 38.4 | 52.8, 44.3, 37.0 |
| Steady: deadline to effect p99, ms | 37.4, 38.0, 43.0 | 47.7, 37.8, 34.6 |
| Steady: CPU s per 1,000 pledges | 18.7, 18.5, 16.9 | 19.9, 19.2, 17.8 |
| Stampede: acknowledgement p99, ms | 42.8, 37.3, 32.4 | 39.9, 36.1, 39.2 |
| Stampede: deadline to effect p99, ms | 58.6, 57.3, 36.3 | 59.0, 49.9, 35.2 |
| Stampede: late pledges of 3,000 | 5, 4, 3 | 5, 7, 3 |
| Stampede: CPU s per 1,000 pledges | 8.4, 8.1, 7.4 | 8.6, 8.1, 7.9 |

Steady CPU rose by 4 to 7% in each pair. The latencies' ranges overlap. The history checker passed every run. I did not attribute the CPU
to single fixes. These short runs say nothing about contended rounds, failover, saturation or sixty organizations.

## With each block's time confirmed

The same commands and machine, with 419c7d8. Each block now waits for [a majority's clock samples](frozen-leader-clocks.md).

| | 0.2.0 | 419c7d8 |
| --- | --- | --- |
| Steady: acknowledgement p50, ms | 17.4, 15.0, 14.6 | 19.3, 18.4, 17.1 |
| Steady: acknowledgement p99, ms | 47.3, 37.9, 36.0 | 46.8, 45.9, 46.2 |
| Steady: deadline to effect p99, ms | 45.1, 32.2, 34.1 | 38.9, 40.1, 43.6 |
| Steady: CPU s per 1,000 pledges | 18.6, 17.4, 17.4 | 19.5, 19.0, 18.5 |
| Stampede: acknowledgement p99, ms | 36.4, 28.0, 35.7 | 40.6, 39.8, 44.1 |
| Stampede: deadline to effect p99, ms | 75.4, 45.7, 51.7 | 48.4, 55.2, 45.0 |
| Stampede: late pledges of 3,000 | 3, 3, 3 | 7, 5, 5 |
| Stampede: CPU s per 1,000 pledges | 7.9, 7.5, 7.6 | 8.1, 7.8, 7.2 |

In each pair the steady median rose by 2 to 3.4 ms, and steady CPU by 5 to 9%. The stampede's p99 rose by 4 to 12 ms, and 2 to 4 more of its
pledges missed the deadline. That fits one more round trip for each block, but I did not time that fix alone. These replicas share a machine,
so a group that spans sites pays more.

## With a second sync for each commit, and a failover

The same method, with 32a9aaa. In place of the stampede, each run killed one leader with `bench failover --fault kill --rate 1000 --seconds 12 --no-replay`.

| | 0.2.0 | 32a9aaa |
| --- | --- | --- |
| Steady: acknowledgement p50, ms | 21.6, 17.4, 13.8 | 29.3, 22.5, 22.5 |
| Steady: acknowledgement p99, ms | 71.1, 40.8, 38.2 | 80.0, 51.5, 60.2 |
| Steady: deadline to effect p99, ms | 67.4, 40.5, 31.9 | 66.1, 50.5, 71.2 |
| Steady: CPU s per 1,000 pledges | 18.7, 18.3, 16.5 | 19.0, 18.8, 18.6 |
| Failover: service resumes, ms | 100, 93, 85 | 111, 92, 110 |

In each pair the steady median rose by 5 to 9 ms, and CPU by 2 to 12%. The host was contended during the first run of 0.2.0. The history checker passed every run.

## All fixes

The first method again, with badea35. It has every fix of 0.3.0 on these paths.

| | 0.2.0 | badea35 |
| --- | --- | --- |
| Steady: acknowledgement p50, ms | 15.9, 14.0, 14.3 | 25.2, 22.4, 24.0 |
| Steady: acknowledgement p99, ms | 35.9, 35.7, 38.9 | 57.6, 50.9, 53.2 |
| Steady: deadline to effect p99, ms | 36.8, 31.2, 43.7 | 63.3, 58.6, 41.3 |
| Steady: CPU s per 1,000 pledges | 17.4, 16.9, 16.9 | 19.5, 18.7, 19.0 |
| Stampede: acknowledgement p99, ms | 40.7, 30.2, 32.1 | 51.9, 42.7, 45.2 |
| Stampede: deadline to effect p99, ms | 61.2, 50.0, 52.2 | 51.2, 55.8, 61.3 |
| Stampede: late pledges of 3,000 | 6, 3, 4 | 6, 3, 7 |
| Stampede: CPU s per 1,000 pledges | 8.0, 7.1, 7.4 | 7.7, 7.4, 7.2 |

In each pair the steady median rose by 8 to 10 ms, its p99 by 14 to 22 ms, and steady CPU by 10 to 12%. The stampede's p99 rose by 11 to 13 ms.

## Elections and routes

0.2.0 and edb469d ran `bench steady --grid --seconds 30` alternately, three times each, while a script read every replica's status twice a second. No run had
an election, and no stream moved to a relay or a proxy. The status does not show a move between two direct routes, and polling can miss a brief change.
