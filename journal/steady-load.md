# The cost of a steady load

**Problem.** At 60 organizations and 556 pledges/s, release 0.5.0 spent 55 ms of CPU a pledge, mostly on waking threads, probes and small blocks.

## Census

`troth bench census --rules-version 5`, with one change added in each row. Counts are per second, and times are p50 / p99 in ms.

| | Blocks | Slices | Acknowledgement | Effect |
| --- | --- | --- | --- | --- |
| 0.5.0 | 2,193 | 4,519 | 77 / 108 | 51 / 125 |
| Delayed slices wait 250 ms for another input | 2,051 | 4,453 | 76 / 108 | 50 / 126 |
| Outcomes skip the rate limiter | 2,089 | 4,456 | 76 / 110 | 37 / 109 |
