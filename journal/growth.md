# What a pledge costs as the federation grows

The goal: with 200 organizations and 100,000 agents, a pledge costs at most twice as much as with 60 and 4,000.
`troth bench growth` measures it in the simulation; `docs/testing.md` defines its runs and fields.

## Fitting 600 replicas into one process

A virtual second of 200 organizations takes about a minute, so three things were cut, for both sizes alike. The sizes are reasoning;
the uncut versions were not run.

| Cut | Why | What it hides |
| --- | --- | --- |
| 3 replicas, not 3 to 5 | A quarter less work | Larger certificates |
| A round collects pledges for 0.3 s, not 3 s | The steady state comes after 0.6 s | A tenth of the live pledges. |
| The idle open rounds are announced only to the busiest organization | 166,666 rounds on 600 replicas are 100 million copies | The memory of the other replicas, which grows with the federation |

Simulated replicas share one process and so one cache of verified signatures, which would hide the cost that grows fastest. The
verifications are therefore counted from the blocks, and their time is added at a unit cost that the run measures.

## Results

Seed 1 at `ade5754`, on a 32-core machine that other work held at a load average of 50 to 90. The run took 255 s and 28.6 GB of
memory. The checker passed on all three histories.

| Per pledge | 60 organizations, 5,560/s | 200 at 18,533/s | 200 at 5,560/s |
| --- | --- | --- | --- |
| **CPU, with all verifications** | 3.04 ms | **1.38x** | **1.85x** |
| Blocks | 1.85 | 0.95x | 1.43x |
| Signatures | 5.6 | 0.95x | 1.43x |
| Verifications | 23.4 | 1.31x | 1.69x |
| Slices | 3.0 | 1.42x | 1.77x |
| Messages | 5.7 | **2.26x** | **2.13x** |
| Frames between organizations | 6.4 | **2.20x** | **6.63x** |
| Bytes between organizations | 2,185 | 1.89x | **2.18x** |
| Bytes inside groups | 5,771 | 1.52x | 1.90x |
| Bytes archived, before compression | 12,610 | 1.73x | 1.94x |
| Pledges accepted | all 5,947 | 19,854 of 19,864 | 5,946 of 5,947 |

CPU time is within the goal, narrowly so at the same total rate, and messages and frames are not. The first run, at `ca61f0a`,
had CPU ratios of 1.59 and **2.13**, and 1.53 and 1.99 times the verifications. We did not separate the changes in between.

One pledge that missed its deadline used to end the whole benchmark. Refusals are now recorded for the checker and counted. A round's
last pledge is sent 150 ms before its deadline; we read the cause of one refusal, which was lateness.

## What grows (reasoning from the counts)

- Each round's announcement and outcome go to every organization. With 40 pledges a round, that is 3 messages a pledge at 60
  organizations and 10 at 200. A round with an `audience` does not pay this.
- Heartbeats grow with the square of the federation and not at all with the rate, which is most of the 6.63.
- A block is made for almost every input at both sizes, so the fixed cost of a block, which does not grow, dominates and keeps
  the CPU ratio low. Making blocks cheaper would raise the ratio.
