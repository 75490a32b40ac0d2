# Acknowledgements in batches

**Problem.** After a common deadline, acknowledgements cost about as much as the closing, and they begin while other homes are still closing. Each was a call, a command, an event of its resource,
an urgent message and an event of its round. The estimated floor was a twentieth of that cost.

**Result.** A gate sends half of the messages, and they are no longer urgent. Its CPU time has not measurably changed, so the floor is as far away as before.
One agent acknowledges 100,000 effects of one round in 2.6 to 3.4 s, within the target of 5 s.

## Changes

| Change | Rules | Gain by itself |
| --- | --- | --- |
| With `--batch-acknowledgements`, the benchmark's driver uses the batch call. The default keeps the single calls that 0.5.0 has | None | Not timed. The driver had been only 15 to 21% idle |
| An owner sends one `effects_acknowledged` for each round and block, and the home logs one event for it | 6 | In the gate below: 21,227 to 10,569 messages, 62,915 to 49,106 events, and 117 to 99 MB allocated by the fold. Its time is within the noise. A fleet's 1,000 messages become one |
| That message is not urgent, unless the round has `acknowledge_within` or starts within 30 s | 6 | Not timed. With 60 organizations it may wait 500 ms, so it starts no block at a home that is closing |
| The home reads it in place, and prefetches its round | None | 204 to 178 MB allocated by all stages. The time is within the noise |
| A command looks its pledge's name up once, and not four times | None | Not timed by itself |
| A block's lookups read each pack of names once | None | Those reads were 12% of the replicas' samples for 100,000 acknowledgements of one agent. See [below](#a-fleet) |

The gate is that of `tools/executor-benchmark -Dorganizations=60 -Dgrid=true -Drate=556 -Dblock-millis=20 -Daligned-rounds=12500 -Dgate=market`, from 2.9 to 6 s after the deadline, at the busiest organization.
It acknowledges 18,700 effects as an owner, and receives 42,000 as a home. The machine's load average was 50 to 150 on 32 cores, so equal runs differ by up to 40%. Counts and allocation are exact.

The message stays one leaf for one round, so a bundle discloses no other. It is valid even if it lists a pledge that has a response already, so one that crossed its timeout cannot discard the others.

## A fleet

`tools/fleet-benchmark`, limited to submitting and acknowledging 100,000 pledges under version 6, with six replicas and the client on 4 cores of a busy machine. Each figure is one run: seconds, and the replicas' CPU seconds.

| Build | gRPC | Python | Java |
| --- | --- | --- | --- |
| With one message for a block; load average 50 | 5.6; 18 | | |
| With all changes, [state pages](pledge-state-pages.md), and those of [cohorts](cohorts.md); load average 170 | 3.4; 12 | 3.4; 10 | 2.6; 7.2 |

## Not built

| Option | Why |
| --- | --- |
| One event of the owner for a whole batch | Appending and hashing the resources' events is under 4% of the samples. A resource's `history` follows its own log, and would lose the acknowledgements |
| One message for many rounds | It saves a leaf, but a bundle could prove one round's part only by disclosing all |
| One decline timer for a cohort | The gate has no `acknowledge_within`, so there was nothing to measure. A round has one timer, and a called or activated pledge another |
| Holding back an owner's acknowledgements during a gate | The SDKs' runner delivers only after its acknowledgement, so a round whose window has begun would wait for an unrelated gate. Only the fold knows a command's round |

## Wrong guesses

- **"A batch removes most of the cost."** An owner has two effects in a round. The fold's cost is that of reaching the round: about 3 µs of cache misses for each message, and as much for each command.
- **"The entry of a name never changes, so the last lookup can be kept."** A block's prefetched row omits the terms of a refused pledge that none of its commands repeats. A replica that had restarted then answered
  differently from one that had not, and `RandomFederationTest` and the released checksums failed. The entry is now kept only within a block.

## Faults on real processes

The second run of [the test of cohorts](cohorts.md#faults-on-real-processes) confirmed 10,066 responses in batches, 5% of them declines, and left one owner silent in a fifth of the rounds. Right after an owner's confirmation came a power loss of that owner,
one of the home, killed leaders, or a cut of the home. After 22 s, the home's view had every confirmed response and no other acknowledgement, each silent effect had a warning, and no `assured_kw` exceeded the acknowledged kW.
It was exact where all effects were acknowledged. The homes called 330 standby pledges, and the history checker passed. No defect was found. It did not test a backlog of thousands of late rounds.

## Where the time is

Shares of that interval's samples before the reading in place: the owner's commands 15%, the home's messages 17%, capturing rows 4%, parsing and looking up names 14%, sealing 4%, and [checkpoint rows](pledge-state-pages.md) 21%.
Verifying signatures, which the steady load of these 3 s also needs, is 15%. No method of the fold has over 2%. A further large step needs rounds whose state is a column of their cohort, at both ends.
