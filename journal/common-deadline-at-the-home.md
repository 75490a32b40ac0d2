# A common deadline at the home

## Problem

5,000 rounds at one deadline took 1.7 to 2.5 s on one machine in 0.3.0. With rules version 4, a warm-up and a faster participant they still took 1,148 ms,
and the median round was decided after 713 ms. The home compiled, asked, waited and solved again, all after the deadline.

## Roofline

`tools/executor-benchmark -Dgrid=true -Drate=556 -Daligned-rounds=5000` replays the busiest organization's blocks. These are its counts for the 300 ms from the deadline,
with prepared decisions. The second column has `-Dorganizations=60 -Drate=100 -Dblock-millis=20`; multiply it by 2.5 for 12,500 rounds.

| | 4 organizations | 60 |
| --- | --- | --- |
| Input | 1.0 MiB | 1.0 MiB |
| Events | 139,017 | 54,837 |
| Effects | 47,890 | 14,767 |
| Messages sent, each a Merkle leaf | 22,519 | 85,278 |
| Parsing and verifying, on its own thread | 26 ms | 30 ms |
| Hashing, on its own thread | 33 ms | 37 ms |

One block at the home and one at each participant suffice. Bytes and hashes thus allow well under 100 ms. The fold took 1,100 ms on the same loaded machine: 40% as a home, and 52% as a participant.
Compiling conditions was a third of the home's evaluations, and most rounds were evaluated twice, because the home asked itself for grants only at the deadline.

## What was built

| Change | Gain |
| --- | --- |
| The rules run ahead on a copy of the state in which every claim is granted and every owner is fresh. The deadline checks those assumptions, and adds the time and the chain hash to serialized messages | With the next two rows, evaluations fell from 34% to 11% of the fold, whose allocation fell from 329 to 161 MB. They were not timed apart |
| Every owner is asked 1 s early, the home too. That probe also measures the round trip, so the first deadline after a start has a lead | 13,000 fewer events and 325 KiB less input after the deadline |
| One probe of each peer serves all rounds, and a round counts as ready from the deadline's first block | Without it, answers are stale 100 ms into the backlog, and each later round waits for a probe of its own |
| Bystanders get their outcomes up to 400 ms later | Among 60 organizations, 52,607 messages in place of 85,278. Not timed on processes |
| The leader puts off a checkpoint within 500 ms of the deadline | A checkpoint's block would send everything that is postponed |
| A round below its target asks early too, and probes a small audience | A round whose last pledge meets the target is decided at the deadline, where version 3 takes 55 ms at a 60 ms round trip (`EarlyRequestTest`) |

The forecast is a cache, not a rule. In the tests, only one of two state machines prepares ahead, and their bytes must be equal. The audit never uses a forecast, so each replay also compares it with the plain rules.
It was first dropped where a pledge is accepted. A second path for offers then bypassed that, which a test caught, so it is now checked against the pledge count.
The random tests never reach 256 rounds at a deadline. They passed once with the threshold set to 1.

`troth bench aligned --heap 4g --grid --rate 5560 --aligned-rounds 5000 --preload-rate 20000 --ramp 8 --warmup 2 --seconds 8 --no-replay` ran on 32 quiet vCPUs, each time on a new cluster.
All runs passed the history checker. Cells are p50 / p99 in ms.

| Build | Deciding block | Deadline-to-effect | Other pledges' acknowledgement p99 |
| --- | --- | --- | --- |
| c9d55c73, one run | 713 / 854 | 936 / 1,148 | 671 |
| 0c82e4dd, with the first three rows, two runs | 2 / 41, 1 / 49 | 285 / 398, 361 / 408 | 348, 351 |

**The target of 250 ms is missed.** The deciding blocks are proposed within 50 ms, and the rest is spent until the participants have executed them. In the replay, escrow is three quarters of the remaining fold.
The longest collection pauses of those runs were 30 to 54 ms. Those runs had a `timer_work` of 20,000. No other value was timed, and neither was the postponed checkpoint.
Smaller blocks may shorten the other pledges' wait.

## Costs

- Grants are held from 1 s before a common deadline. A firm pledge must fit beside them, and a home that is cut off in that second keeps them.
- A decision in the backlog rests on an answer that is older by the backlog, up to `rtt` + 1 s. A pause of the home before the deadline's first block does not count as backlog.
- A contended claim is asked twice, because an early report excludes no pledge.
- An ordinary round that will abort now takes grants for a round trip.

## Random tests

The random workloads have at most 5 rounds, so the thresholds of 256 rounds and 32 outcomes are in `EscrowLimits`, and the tests also run with 1 and 0.
Half of those seeds have no checkpoint near the deadline, because it would send every postponed message. 1,200 closing seeds and 500 contingency seeds found no fault.

They fill no flow-control window, and so missed one: postponed messages were sent after the block's flow-control step. The window that they
opened stayed unused until the next block, which an idle home may not have for seconds. They now precede that step.

## Not built

| Idea | Why not |
| --- | --- |
| Evaluating due rounds on several threads | What remains of an evaluation is writing to the shared log and streams. Only rounds that change in the last 50 ms are solved at the deadline |
| One message for all of a peer's outcomes | A receipt proves one `Outcome`, and released clients verify it. Leaves are hashed off the fold, in a third of its time |
| Probing a large audience for a round below its target | A fifth of the benchmark's rounds never meet it. Among 60 organizations that is 59 probes for 40 pledges |
| Aborting hopeless rounds after the others | Their firm holds would then exclude other rounds' shared pledges |
| Predicting the losers of a chain of contended rounds | [Built later](contended-rounds.md#yielding-in-rules-version-4) |

## Exact rules of version 4

A deadline is **common** if the home knows 256 undecided rounds, of any home, that have it. It stays so for 2 s after it has passed, and until each of the home's rounds is decided or parked.

- Its rounds ask every owner, the home included, 1 s early. Those that miss their target ask once they meet it.
- The home probes each peer once more for all of them, 1.5 leads and at least 72 ms early.
- A member without a pledge gets the outcome up to 1.5 s later, but before the round's next message and before it settles.
- A round that waited behind others for its first evaluation logs that time as `backlog_millis`. If it is then ready, it counts as ready since the deadline's first block.
