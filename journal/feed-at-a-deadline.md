# From a participant's block to its agents

**Problem.** At a common deadline, about half a second passed between the participant's block and the client, and as much again until the feed had the effects.

## Where the time went

I suspected publishing, the feed's index, receipts, encoding and the driver. A CPU profile of the 1.5 s after 3,000 rounds closed among two organizations
(4 ms samples, a busy host) cleared all of them:

| Work | Samples |
| --- | --- |
| JIT compilers | at least 1,788 |
| Fold | 1,255 |
| Checkpoint | 292 |
| API, feed and encoding | about 80 |
| The whole driver | 124 |

A block's time is that of its proposal. The trace's `participant_block` therefore includes the wait behind earlier blocks in the fold's queue, and the block's
own execution, by code that was still being compiled ([warm-up.md](warm-up.md)).

The feed had a cause of its own. Each page read the caller's scope on the fold thread, behind every queued block, and then waited for the certificates of those
blocks. A linearizable page had first waited for every committed block. The busiest organization has dozens of pages.

## Options

| Option | Verdict |
| --- | --- |
| Read between two certified blocks, and cache agents' scopes until a put changes them | Chosen. Only an agent's first read, and its first after a change, needs the fold |
| The SDK continues a full page with a stale read, and repeats an empty one linearizably | Chosen. The feed only grows. The benchmark's reader also continues stale; the Python client does not |
| The server skips the barrier whenever it can fill a page | Not built: a linearizable read must refuse a token that another replica has just revoked |
| A projection of every agent's resources | Not built: a second copy for a million resources |
| Transcode stored effects without objects | Not built: a page costs about 1.5 µs an effect on both sides together |

## Result

`bench aligned --grid --feeds --rate 5560 --aligned-rounds 5000`, 4 organizations on 32 idle vCPUs, one run each, in ms. The two changes were not timed separately.

| p50 / p99 | Before | After |
| --- | --- | --- |
| Deadline-to-effect | 230 / 322 | 285 / 364 |
| From there to the feed | 260 / 667 | 62 / 140 |
| Deadline to the feed | 499 / 984 | 368 / 426 |

One run cannot tell whether the first row's difference is noise. Sixty organizations were not measured.
