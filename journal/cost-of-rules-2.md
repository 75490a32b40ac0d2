# What rules version 2 and the new limits cost

Release 0.1.0 (5c5cb1b) against d160bf0, which has the fixes and no speed work. Four organizations of 3 and the load generator
on an idle 32-vCPU AMD EPYC virtual machine. The builds alternated, and these are all the runs. The history checker passed in each.

```sh
./troth build
./troth bench steady --grid --rate 5560 --ramp 12 --warmup 3 --seconds 10 --no-replay
./troth bench steady --heap 4g --rate 120000 --ramp 35 --warmup 2 --seconds 8 --setup-seconds 4 --batch-interval-ms 2
```

| Workload | Build | Run | Acknowledgement p50 / p99, ms | Deadline-to-effect p50 / p99, ms | CPU a pledge, µs | Stored a pledge, B | Timely acknowledged, % |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Grid, 5,560/s | 5c5cb1b | 1 | 15.0 / 42.2 | 22.2 / 48.9 | 3,214 | 1,861 | 100 |
| | | 2 | 14.7 / 30.4 | 21.5 / 41.3 | 3,214 | 1,887 | 100 |
| | | 3 | 17.1 / 41.9 | 25.3 / 54.5 | 3,150 | 1,804 | 100 |
| | d160bf0 | 1 | 17.0 / 36.9 | 25.3 / 51.2 | 3,391 | 1,947 | 100 |
| | | 2 | 15.5 / 37.3 | 23.1 / 53.0 | 3,356 | 1,964 | 100 |
| | | 3 | 15.0 / 41.7 | 22.3 / 60.5 | 3,385 | 1,963 | 100 |
| 120,000/s | 5c5cb1b | 1 | 47 / 158 | 75 / 204 | 158 | 469 | 100 |
| | | 2 | 40 / 111 | 60 / 139 | 144 | 469 | 100 |
| | | 3 | 43 / 125 | 63 / 157 | 148 | 469 | 100 |
| | d160bf0 | 1 | 949 / 5,588 | 658 / 11,389 | 203 | 603 | **73.8, not valid** |
| | | 2 | 1,149 / 4,964 | 1,181 / 10,775 | 208 | 605 | **75.5, not valid** |
| | | 3 | 120 / 395 | 227 / 476 | 190 | 607 | 100 |

- **On the grid data at ten times the peak,** the fixes cost 5% of CPU and 5% of disk. The latencies' ranges overlap. Both builds
  finalized the same 1,068 rounds of 1,390. Most of the cost at this rate is per block, which the rules do not change.
- **At 120,000/s,** a pledge costs 28% more CPU in the one valid run, and 29% more disk. That puts this rate at the limit, so two
  runs of three fell behind and refused a quarter of their pledges as late. The host was not the cause: those benchmark runs waited for
  its CPUs for 6 and 3 s in all, and the release's for 3 to 23 s. These runs were not profiled.
