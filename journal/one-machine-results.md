# T3 and T4 at 8157c85

Commit 8157c85, release 0.1.0 (5c5cb1b) and PostgreSQL 15 ran in turn, three times, on one otherwise idle 32-vCPU AMD EPYC
virtual machine (family 25), whose memory was written once beforehand. Each had four organizations of three servers, beside its load
generator. These are all the runs, and the correctness check passed in each. **Bold** figures miss their target.

```sh
export TROTH_JAVA_OPTIONS='-Xms14g -Xmn10g -XX:+AlwaysPreTouch'    # makes the generator's own pauses rare
./troth bench steady --rate 5560 --ramp 10 --warmup 10 --seconds 8 --no-replay
./troth bench steady --heap 4g --rate 60000 --final-rate 160000 --ramp 25 --warmup 2 --seconds 25 --setup-seconds 4 \
    --batch-interval-ms 2
./troth bench stampede --heap 4g --pledges 500000 --rate 60000 --ramp 25 --warmup 2 --setup-seconds 4
tools/postgres-baseline/run steady --batch --rate 5560 --seconds 6
tools/postgres-baseline/run steady --batch --batch-interval-ms 10 --connections 2 --rate 70000 --seconds 6
tools/postgres-baseline/run stampede --batch --connections 2 --pledges 150000 --warmup 2
```

| | Measure | Target | 8157c85 | 0.1.0 | PostgreSQL |
| --- | --- | --- | --- | --- | --- |
| T3 | Rate up to which every step has an acknowledgement p99 of at most 100 ms, 1,000/s | 3x: 210 | **102, 102, 73** | 111, 111, under 73 | 70, 70, 60 |
| | Highest single step with that p99 | | 102, 141, 141 | 151, 111, 111 | 70, 70, 60 |
| | CPU a pledge at 122,000/s, µs | Half: 71 | **143, 148, 148** | 141, 147, 149 | At 70,000/s: 142, 137, 154 |
| | The same over the whole rising run | | **161, 153, 162** | 142, 149, 148 | |
| | Stored a pledge, B | | 572, 564, 596 | 452, 458, 458 | |
| | Deadline-to-effect p99 at 5,560/s, ms | The same | **16.3, 17.3, 23.8** | 28.7, 30.5, 39.5 | 7.9, 7.2, 8.6 |
| | Its median | | 6.9, 7.3, 8.6 | 16.9, 18.1, 19.0 | 5.0, 4.9, 5.3 |
| | Acknowledgement p99 at 5,560/s, ms | | 19.0, 20.4, 25.4 | 21.2, 23.1, 27.3 | 9.6, 9.5, 10.1 |
| | CPU a pledge at 5,560/s, µs | | 2,737, 2,839, 2,813 | 2,648, 2,766, 2,790 | 982, 979, 995 |
| T4 | Late of 500,000, % | Under 1 | 0.65, 0.76, 0.52 | 1.56, 9.79, 6.47 | Of 150,000: 0.60, 0.51, 1.45 |
| | That round's deadline-to-effect, ms | 250 | **753, 842, 730** | 959, 1,264, 1,148 | 315, 301, 390 |
| | Acknowledgement p99, ms | | 128, 156, 82 | 358, 1,039, 789 | 114, 112, 213 |
| | CPU a pledge, µs | | 91, 94, 86 | 89, 104, 97 | 115, 116, 120 |

## The rising runs

A step lasts 2.5 s. Each cell is the acknowledgement p50 / p99 in ms, and the CPU a pledge in µs.

| 1,000/s | 8157c85, run 1 | Run 2 | Run 3 | 0.1.0, run 1 | Run 2 | Run 3 |
| --- | --- | --- | --- | --- | --- | --- |
| 73 | 31 / 84; 192 | 30 / 50; 183 | 32 / 58; 211 | 32 / 60; 190 | 34 / 74; 202 | 34 / 113; 202 |
| 83 | 33 / 68; 187 | 32 / 70; 176 | 35 / 141; 197 | 33 / 58; 165 | 35 / 63; 176 | 34 / 77; 169 |
| 92 | 33 / 56; 166 | 33 / 60; 170 | 35 / 71; 178 | 36 / 78; 161 | 38 / 87; 177 | 36 / 77; 167 |
| 102 | 35 / 71; 157 | 33 / 73; 148 | 38 / 130; 179 | 37 / 75; 162 | 39 / 85; 165 | 38 / 106; 165 |
| 111 | 38 / 137; 165 | 36 / 154; 158 | 35 / 67; 160 | 36 / 71; 134 | 38 / 82; 143 | 38 / 86; 145 |
| 122 | 37 / 110; 143 | 36 / 97; 148 | 39 / 109; 148 | 39 / 114; 141 | 42 / 129; 147 | 41 / 104; 149 |
| 132 | 80 / 1,012; 169 | 53 / 172; 161 | 63 / 238; 165 | 39 / 90; 132 | 43 / 176; 139 | 44 / 198; 142 |
| 141 | 125 / 859; 163 | 40 / 83; 137 | 40 / 96; 136 | 46 / 125; 134 | 54 / 192; 142 | 52 / 213; 138 |
| 151 | 51 / 412; 144 | 44 / 106; 139 | 91 / 584; 150 | 43 / 98; 124 | 61 / 329; 131 | 51 / 207; 130 |
| 159 | 428 / 1,113; 154 | 161 / 614; 145 | 389 / 1,189; 148 | 49 / 132; 120 | 133 / 405; 122 | 69 / 238; 121 |
| Timely pledges acknowledged, % | 99.70, not valid | 99.98 | 99.74, not valid | 100 | 100 | 100 |
| Deadline-to-effect p50 / p99, ms | 38 / 810 | 33 / 354 | 37 / 903 | 57 / 149 | 65 / 417 | 64 / 258 |

Every step up to 122,000/s acknowledged over 99.9%.

| PostgreSQL, 1,000/s | Run 1 | Run 2 | Run 3 |
| --- | --- | --- | --- |
| 60 | 26 / 93; 160 | 22 / 50; 151 | 27 / 77; 168 |
| 70 | 26 / 85; 142 | 25 / 73; 137 | 33 / 175; 154 |
| 80 | 28 / 110; 132 | 32 / 155; 134 | Not run |

## What the runs show

- **T3 is missed: about 1.5 times PostgreSQL's rate, at about its CPU time.** Version 2 is level with 0.1.0 again at 122,000/s, where
  it had a p99 of 607 to 2,131 ms and took 186 to 192 µs. Above that it is still worse: it is overloaded at 159,000/s, which 0.1.0 carries,
  and over a whole run it takes 3 to 13% more CPU and a quarter more disk.
- Its p99 alternates between steps, and the slow steps also have more CPU time. That fits checkpoints 6 s apart, and was not traced.
- **T4's intake is met in these runs, and its effects are three times too slow.** The margin is small: on machines that waited longer
  for their host's CPUs, slightly earlier builds were 3 to 17% late ([two-thread-fold.md](two-thread-fold.md), which also has the causes).
- The gain of a larger young generation in that entry did not repeat. With `--jvm-option=-Xmn256m`, 0.72, 0.53 and 1.07% were late, and
  effects took 684, 714 and 756 ms.
