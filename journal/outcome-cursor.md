# An outcome stream that resumes

## Problem

In a run of release 0.5.0 with 50,000 rounds at one deadline, the replicas had every outcome after 11.9 s, and the benchmark's driver after 72 s. From reading the code, the suspect was
that `WatchOutcomes` drops a subscriber that is 2 MiB behind. After any interruption the driver read each missing round with `GetRound`.

## The suspect was wrong

Two organizations of 0.5.0 closed 50,000 rounds at one deadline, on 4 cores of a busy machine.

| Experiment | Result |
| --- | --- |
| The outcomes' size | 2,138,890 bytes, against the limit of 2,097,152 |
| A listener that blocks at the first outcome, until 8 s after the last | **It was not dropped**, and then got all 50,000. The stream's window of 8 MiB takes them, so none is unsent |
| Reading them with `GetRound`, 512 at a time | 5.0 and 3.4 s; 145 and 84 µs of the client's CPU each |
| Reading them from the round feed | 0.26 and 0.22 s; 4 and 2 µs each |

The driver now logs why a stream ends. In the [runs at 60 organizations](full-size-baseline.md), **none of the 173 interruptions of 0.5.0 was for a backlog**. A replica had failed the SDK's status probe, had been 5 s out of date, or had a stalled
fold. So a stream ends because its replica is busy, which is when a common deadline needs it most.

The cost was in the recovery. If all 60 streams end, 3 million `GetRound` calls take 250 core-seconds of a driver with 8 cores, and each is a linearizable read at a busy replica. On the small cluster, another client's status probe failed
during those reads, so they can end further streams. That fits the 60 s, but it is an inference: the old driver logged no interruptions, and was not run again. With the round feed, a run with 171 interruptions
had its last outcome at the driver after 67.9 s, while a replica still reported an undecided round at 69.8 s.

## Options

| Option | Verdict |
| --- | --- |
| A higher limit than 2 MiB | It would have changed nothing |
| Long-poll the round feed instead of streaming | It resumes, but each update carries the round's terms, and each page costs a round trip. The driver uses it to recover on 0.5.0 |
| Take the times from the logs' blocks | A block's time is that of its proposal. At 50,000 rounds a block then needs 60 to 230 ms on average until its certificate, and a fold stalled for up to 10 s, so the figure would flatter |
| **The stream follows the round feed** | Chosen |

A subscriber is a position in the round feed. At the feed's end it gets each block's outcomes at once, as before. If it is behind, or has over 2 MiB unsent, it gets one page of 1,000 at a time, and is never dropped.
The cursors are the feed's, so they are valid on every replica, and there is no second index.

- **Bystanders.** The feed's update has a flag, because only the fold knows whether the organization has a pledge. Rows that 0.5.0 stored lack it, which errs toward sending. A bystander of those 50,000 rounds received 19 bytes instead of 2.1 MB.
- **The certificate's time.** One driver cannot receive 3 million outcomes within the target of 250 ms, so a live batch has the replica's clock at its certificate. The benchmark reports that as `deadline_to_certified`.
- **Release 0.5.0 refuses the new fields.** The SDK then subscribes without them, and reports the gap as before. That was run against its replicas for `omit_bystanders`, and against a fake for a cursor.
