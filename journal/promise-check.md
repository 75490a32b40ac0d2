# An independent promise check

## Problem

The history checker reads the certified logs with the product's own schemas, and the simulation replaces the disk, the
network and the clock. A mistake in what a client is told, or in how a real process meets a real fault, can pass both. The
author of this check wrote none of the product, and wrote the workload and the checks from the manual and the schemas
before reading the implementation.

## Choices

| Question | Choice | Reason |
| --- | --- | --- |
| What to record | Every HTTP attempt, with its send and receive times | It is all that a user has. The times give linearizability of reads, which the log-based checker does not test |
| A general linearizability checker? | No (reasoning) | A round or a pledge only moves forward, so comparing ranks is exact for them and needs no search |
| Receipts | A second verifier, from `docs/formats.md` | It also tests that page. It verified all 44,148 receipts of the first run unchanged |
| Ed25519 in Python | `libcrypto` through `ctypes` | The first version started `openssl` for each signature: 160 s for one check, on a host that was also replaying logs. With `ctypes`, the check and all 26 planted errors took 57 s |
| Faults | A seeded schedule on each host, overlapped by the hypervisor's | One central schedule would run them one at a time. Two of the three bugs below need two faults |
| Lost disks | Only while the whole group is ready | A second loss before the first is repaired is outside the fault model |

## Set-up

15 virtual machines of 4 cores, one replica each: organizations of 3, 4, 5 and 3 replicas, 40 ms apart. Two more machines
ran the recorder (3 rounds a second) and `troth bench steady --grid --rate 1000` with its own checker.

## First run: failed

237 faults in 7 minutes, at commit "Share the addresses of former members, and document replication". No outcome was wrong
and nothing was lost, but two checks failed. A review of the code then found a third bug.

| Finding | Cause | Fix |
| --- | --- | --- |
| 138 responses contradicted the deadline | After a late withdrawal, an `ACCEPTED` pledge carried `refusal: DEADLINE_PASSED`, even if it was committed | The checker read the field as an agent would, so the API changed and the check did not: `withdrawal_refusal` |
| A replica exited with status 1 | Its disk filled while it was starting after a power loss. The manual says 70, on which systemd does not restart it | A disk error at start halts it too (`NodeTest`) |
| Block time could jump by hours, with only one clock wrong at a time | A sample outlived the error that it showed ([group-clock.md](group-clock.md)) | Steps need samples of one request (`GroupClockTest`). The run's 41 clock steps had not hit it |

A wrong guess: the slowest acknowledgement took 23 s, which looked like a stalled recovery. The logs of that time showed overlapping
faults in the group of 4: a full disk, a power loss and a pause, then an empty disk and a partition. A restarted member
of such a group waits for all three others, as designed. Only 78% of the benchmark's timely pledges were acknowledged in
time, so this fault rate says nothing about latency.

The review also covered recovery, certification, command forwarding, the effect feed, escrow and closing, and found no other
way to break a promise. It found three statements in the manual that were too strong, now corrected:

- A 401, 403 or 404 left "the name still free". An earlier attempt with an unknown result may have bound it.
- A replica that has "recovered" its Raft log may still have an empty archive. It is safe to lose the next disk only once
  it is ready.
- `late` compares the window with block time, not with the time of delivery.

## Corrupt disks, on one machine

`corrupt_disk` was added after the first run, and tried on 2 organizations of 3 replicas. The second of three such runs
failed, through a mistake in the check: `troth audit export --dir` reads a local archive if `troth cluster` has started no
replica, and it rightly refused a block that the injector had damaged. The recorder now always exports through the API. The
same seed then passed, with 42 faults. A second reader found the change as strict: refusing a damaged file is the offline
command's job, and every bundle is still exported and verified.

## Second run: passed

At commit `7f4b34a`, "Keep the heap from shrinking during start-up", which has the three fixes and the rewrite of the escrow
state for speed. It used a new seed, corrupt disks as well, and a fault every 7 s in each organization instead of every 8 s.
It ran once. It had 224 faults, and 75.5% of the timely pledges were acknowledged. The replicas repaired 50 damaged
archive blocks and 8 corrupt Raft logs from their peers.

A host counts its own faults. The hypervisor's 43 are counted from their schedule. A disk fault that finds its group not
ready becomes a pause, which is why pauses are the most frequent kind.

## After the rewrite for speed

The state layout, the name index, the Merkle trees, the archive and the executors were then rewritten, and closing gained
`Precommit`. A second author, who also wrote none of the product, compared the manual with the checks.

| Gap | Why it mattered now | Added |
| --- | --- | --- |
| A name was retried for only 15 s after its deadline | Older names are found through a new index that is rebuilt after a crash | Names of any age, at every replica; damage to the index files |
| No resource was written twice | The fence against an abandoned `PUT` is new | One writer for each replica, whose request waits in the socket while that replica is paused |
| Nothing showed whether a round precommitted | A precommit lets rivals act before the outcome, and refuses a cancellation | Contended rounds, and a bundle verifier, because only the bundle shows the event |
| A receipt was compared by `kw` alone | Offers and answers are now serialized by hand | The whole terms and the whole summary |
| Merit order, revocation, filtered feeds, lists of rounds, commitments after a restart | Each rests on rewritten state | A check of each |

The receipt verifier's adaptation to trees of arity 4 matched `docs/formats.md`. The verifier had three older omissions: it
accepted a salt of any length, a `leaf_count` other than the batch's, and a repeated signer with an invalid signature.

### Can the new checks fail?

The record is now altered in 47 ways. That tests the checker, but not whether the workload reaches a bug. So a copy of the
product with four bugs also ran for 74 s on 2 organizations, with 14 pauses.

| Bug | Violations |
| --- | --- |
| A repeated name's terms are not compared | `check_names` 414, `check_exactly_once` 48 |
| A `PUT` is submitted although its client has left | `check_resource_writes` 11 |
| The merit order is reversed | `check_merit_order` 8 |
| A round can be cancelled after it precommits | `check_bundles` 4, `check_right_answers` 2 |

### Mistakes in the check

Five rehearsals on one machine, with 121 faults at 2,000 to 4,000 pledges/s, found no bug in the product. They found these:

- `check_resource_writes` read its entries by operation and not by time, and reported 6 false violations.
- Two planted errors were missed, because they altered a round without pledges and a selection that the check skips. A
  planted error now names the rounds in which it is detectable, and counts as missed if the run has none.
- With a TLS handshake for each request, the recorder used 5.6 ms of CPU a request. On a busy machine it fell behind, so most
  pledges were late and the run tested little: 488 acceptances against 1,859 late refusals. With reused connections, a run of
  the same length had 1,728 against 466.

A replica halts when it reads a damaged page of the name index, and rebuilds the file at its next start. The injector
expects that exit only with status 70, and only if the last log line names a file that it damaged.

### Third run: failed, outside the fault model

At commit `498f14a`, with the second run's topology and seed. The schedule grew from 336 s to 420 s, the hypervisor's faults
from 43 to 49, and the benchmark from 1,000 to 3,000 pledges/s.

After 6 minutes, the block time of org-04 jumped 1 hour ahead, and 15 s later that of org-01 jumped 3 hours. The benchmark
exited on a round that it could no longer open, and `check_acknowledged_is_counted` reported 261 violations. All of them
followed those jumps and came from those two organizations' times. The other 15 checks passed.

The injector had made two clocks of one group wrong at once, 7 times. Each host decides by itself whether it is the leader
that a fault targets. A leader whose clock steps hands over within about 20 ms, and the hosts' schedules are up to 0.4 s
apart, so the successor took the same fault. The injector of the earlier runs had the same race. A leader's clock now steps only if
every member responds and shows no skew; otherwise the leader is paused. No check, limit or seed changed, and a second
reader found the change as strict.

The run did show a weakness outside the model. org-01's clocks were at +3, +9 and 0 hours, so their median was wrong. But
org-04's were at +1, -3 and 0, and its time still stepped. `GroupClock` could step as soon as a majority had
answered one request, and if that majority was the two wrong clocks, it took the nearer one. Commit `3370649` fixes that
([group-clock.md](group-clock.md)). It is later than the build that both runs checked.

### Fourth run: passed

The same build, seeds and hypervisor schedule, with the corrected injector. It ran once, and no two clock steps of a group
overlapped. [The manual](#result-with-release-030) has the figures. The replicas repaired 21 archive blocks and 6 Raft
logs, and halted 8 times on a damaged name index.

It had more faults than the second run (269 against 224), but fewer of two kinds: 12 corrupt disks against 17, and 30 clock
steps against 33. Both kinds become pauses while a member is not ready or does not respond.

## Deferral, admission and key epochs

A third author, who also wrote none of the product, listed the promises again and closed the gaps that the manual's limits
named. The existing rounds, seeds and fault schedules of the hosts stayed as they were; the new rounds use resources of their own.

| Gap | Added | Rejected (reasoning) |
| --- | --- | --- |
| When a deferred effect is issued | The bundle gives the votes and the `Applied` messages, from which the solver recomputes each deferral and activation. No feed may show an effect before its activation | Reading the other organization when an effect appears: a paused one answers only after it has resumed and applied |
| Whether a capacity refusal was necessary; capacity changes | An upper and a lower bound of the escrow during each request, from the send and receive times of all others | One sequential client with an exact model: it would test no race |
| Key rotations and member changes | Key histories in both verifiers. Each host runs `troth replica rotate-key` on a schedule of its own, and two spare hosts add, replace and remove replicas | New kinds in the injector's schedule: they would displace faults, and never overlap one |
| A revoked token at a replica that is cut off | Tokens live 10 s, so that a partition can begin between creation and revocation | The existing probe, which revokes a token at once |

A copy of the product with planted bugs ran for 60 s on one machine, with 3 organizations and 20 faults.

| Bug | Violations |
| --- | --- |
| A shared pledge needs 10 kW more than it should, and a firm one 10 kW less | `check_admissions` 56, of both kinds |
| A capacity may be 15 kW below the escrow | `check_capacity_changes` 15 |
| The first `Applied` activates every deferred effect | `check_deferred_effects` 41 |

The first rehearsal found a mistake in the new `check_admissions`. It reported 2 replacements that lowered a shared pledge
which no longer fit. They add no escrow, so the check now admits a shared replacement that does not raise the amount. Rehearsals of 60 s
missed up to 2 planted errors that lower a resource's limit, presumably because no pledges had come near that limit. The full runs caught all 64.

The hypervisor's schedule of the earlier runs had not been kept. A new one has the same 49 faults by kind, one every 8.5 s from
second 45, and all the runs below used it:

| Fault | Duration |
| --- | --- |
| Power loss: 4 of a replica, 5 of an organization, 4 of the federation | 2 to 3 s |
| Partition of one replica, which clients still reach: 7 | 8 or 12 s |
| Other partitions: 5 of an organization, 3 of a link, 3 into halves, 7 one-way | 4 to 7 s |
| 10% loss, 10% duplication and 20% reordering of an organization's packets: 5 | 5 to 7 s |
| A disk at 50 operations a second: 6 | 4 to 6 s |

### Fifth run: failed

At commit `1314c45`, with 266 faults and 65 key set changes. 69.8% of the benchmark's timely pledges were acknowledged. No
outcome was wrong and nothing was lost.

| Finding | Cause | Fix |
| --- | --- | --- |
| 11 stale reads succeeded more than 5 s after their token's revocation | Known, and not yet fixed in that build: a replica that was cut off trusted its tokens for ever | `6942e20` |
| A replica exited with status 70, and its last log line gave no cause | It halted on a damaged name index, and another thread logged `Started` 9 ms later | `3be7629` |

Since `4215768` a running replica rebuilds a damaged name index, so the injector now expects no exit after a corrupt disk.

### Sixth run: failed

At commit `935ef1d`, with 268 faults and 66 key set changes; 70.2% acknowledged. `check_admissions` reported 1 of 11,943
accepted pledges, and the other 20 checks passed.

A resource had a shared pledge of 34 kW and a firm one of 33 kW when its capacity fell to 41 kW. A replacement then raised
the shared pledge to 37 kW. Admission compared only the increase with the free capacity, and had left the original out of
that as unable to fit. No fault is needed for this, and nothing was counted twice, because a lock is checked again. The
product's own oracle also counted only the increase. Commit `e6c1086` fixes both.

One hit in two runs could not show that a fix works. So the workload now raises a shared pledge in each round of the capacity
changes, which gave 20 violations in 60 s on an unfixed build.

### Seventh and eighth runs: passed

| Commit | Faults | Key set changes | Violations in 21 checks | Planted errors caught | Timely pledges acknowledged |
| --- | --- | --- | --- | --- | --- |
| `e6c1086` | 267 | 63 | 0 | 64 of 64 | 73.0% |
| `1ba6953` | 277 | 62 | 0 | 64 of 64 | 66.7% |

The eighth run covers two later fixes, `3976e9f` and `2b228cc`. The check's author installed its build and wrote its schedule; an author
of the product started that schedule and the checker, both unchanged. Its slowest answer took 48.2 s, against 25.4 s in the seventh
run, which had the same schedule. The cause of that, and of the lower share, was not traced.

No check reads a halt's last log line any more, so these runs do not verify `3be7629`.

## Rules version 2

A reviewer who wrote none of version 2 extended the check. It had read the round and escrow code first, so the checks are not a
blind reading of the manual, but they share no code with the product.

| Question | Choice | Reason |
| --- | --- | --- |
| How to reach expiry and pruning in minutes | Windows that end 3 ms to 8 s after the deadline, with pledges of 3.6 GW | One kWh a millisecond makes `remaining_kwh` exact |
| How to change an energy budget under contention | Budgets over the rounds' own one-hour window | kWh then equal kW, so the bounds for capacity changes apply |
| Freshness: a range or the exact bound | The exact bound, replayed from each bundle | The old check required that no effect among READY pledges is deferred. Only the exact rule is as strict once staleness defers too |
| Which notices a pledge must have | A required and an allowed set | `TARGET_LOST` and `CONDITION_LOST` before a pledge's own decline depend on the order |
| How to know that the last notice has arrived | A last round at each home | Streams are ordered. A sleep would be a guess |
| What a declined shared pledge consumes | 0 to its kW | Clients do not see locks |

Four mistakes in the check:

- It reported two views whose commitments exceeded a lowered capacity. The manual allows that for declined commitments.
- The benchmark beside it reported 3 missing effects in each feed. They were those of the last rounds, which were decided between its
  read of the feeds and its read of the logs. The benchmark now outlasts the workload.
- One planted error lowered a capacity below a commitment that had been declined, which is no error, and so was missed.
- The probe of old names lowered the last rounds' target from 1 kW to 0, and then expected `ID_CONFLICT` instead of a 400.

The runs were on one shared machine at a load average of 60 to 125 on 32 cores, with 3 organizations of 3 replicas, 2 rounds a
second, the benchmark at 200 pledges a second, member changes and key rotations. They had no network, clock or power faults.

| Build | Seconds | Faults: kill, pause, empty, old, corrupt disk | Rounds | Notices | Violations |
| --- | --- | --- | --- | --- | --- |
| `603abc8` | 240 | 11, 11, 5, 17, 12 | 1,202 | 1,111 | 0, and the benchmark's 3 above |
| `f163c1a`, with early requests and early commits | 240 | 12, 27, 4, 8, 5 | 1,094 | 884 | 0 |
| `48cf404`, with the round feed | 200 | 15, 12, 4, 5, 8 | 1,025 | 1,043 | 0; all 96 planted errors caught |

## The results for rules versions 1 and 2

At commit `48cf404`, with rules version 2, a run of 200 s on one shared machine gave no violation, and all 96 planted errors were
caught. It had 3 organizations of 3 replicas, 1,025 rounds, 1,043 notices, 18 key set changes, and the benchmark at 200 pledges a
second. Its 44 faults were 15 kills, 12 pauses, and 17 empty, old or corrupt disks. This check has not run version 2 on separate
machines, or with power loss, partitions or clock steps.

At commit `1ba6953`, with rules version 1, the manual's commands gave no violation in 8 minutes with 277 faults and 62 key set changes. They ran on 17
virtual machines of 4 cores with 40 ms between organizations, and two of 8 cores for the clients. All 64 planted errors of that
version were caught.

| Fault | Count |
| --- | --- |
| Kill; pause | 42; 86 |
| Power loss of a replica; an organization; the federation | 4; 5; 4 |
| Partition; one-way partition; packet loss, duplication and reordering | 18; 7; 5 |
| Empty; old; corrupt; full; slow disk | 14; 13; 15; 29; 6 |
| Clock step of 1 to 9 hours, either way | 29 |

| Checker | Covered |
| --- | --- |
| `check_history.py` | 55,617 attempts to pledge, withdraw or cancel, and 31,256 with old names, resource writes or tokens |
| | 2,325 rounds and their bundles, 139 with a precommit; 11,561 accepted pledges, 5,521 effects of which 344 were deferred, 63,046 receipts, 50 cap selections, and the replay and cross-check of all 4 logs |
| `troth bench steady` | 1,441,571 pledges and 178,645 blocks, with replay |

At this fault rate an organization often lacks a ready majority. Of the benchmark's timely pledges, 66.7% were acknowledged
and the rest were refused. The slowest answer took 48.2 s.

## Rules version 4

The first run on version 4 had 149 violations in 129 rounds. All were the checker's: it looked for votes and confirmations (117), and took a
notice's `remaining_kw` for an upper bound (32). Reading the rules found more assumptions that no longer hold, but that fail only rarely.

| Assumption | Replacement |
| --- | --- |
| The dispositions determine the selection | Pledges that need each other can each fit a claim that they exceed together. The checker replays the claims from the bundle, and enumerates every subset. The old check still applies to all other rounds |
| Only a commitment or a firm hold makes a pledge `CAPACITY_TAKEN` | In a finalization, so does a rival's logged intent, or its request once the claim no longer waits. This promise is weaker in version 4. The bound for an abort is unchanged |
| `decide_by` does not shorten grace | It does, by the cutoff rule |
| A withdrawal frees its capacity | An early grant can stay until the outcome |

One loss of coverage caused no violation. Version 4 refused half of the notice rounds for their short windows, and the checker accepted every 400 of an opening
as a late one. It now requires a cause, and the workload opens those rounds again with valid terms.

A test of `remaining_kw` against the final figure cannot find an overstatement, because later declines lower that figure. The checker instead recomputes
the bound from each figure of the home and the owner's cancellations up to that notice.

## Result with release 0.3.0

A model that wrote none of the code checked the replicas of release 0.3.0 with a separate checker, which is not in this repository. One run of 300 s on one
machine had organizations of 3, 4 and 5 replicas, 1,274 rounds and 32,207 pledges. Its 153 faults of 43 kinds included kills, pauses, partitions, narrow links,
power loss, old and empty disks, and wrong clocks.

None of 2.9 million assertions failed, and the checker caught all 39 planted errors. It counts two [limits of the design](../docs/known-issues.md#limits-of-the-design)
separately, and both occurred:

- One round was partly executed. A participant lost power at the deadline, and had 128 kbit/s until the window of 8.5 s ended. Three effects expired, with notices.
- Twelve shared pledges were `UNCONFIRMED` at the [cutoff for a short window](../docs/protocol.md#the-end-of-the-window), each after a fault.

The run had no change of members, earlier release, backup, overload, SDK or OpenADR adapter.

Only version 1 has run on separate machines.

## Release 0.4.0

A model that wrote none of the product added what the check lacked: agents whose windows pass, the options of version 4, a retirement, and
one script that runs an upgrade and every kind of fault on one machine.

| Question | Choice | Reason |
| --- | --- | --- |
| Extend the existing rounds, or add others | A second recorder and checker, with their own agents and resources | The 36 existing checks assume that a disposition never changes. They stay as strict |
| How to judge a time limit under faults | Count only the time in which the feed answered | Nearly every round overlaps a fault. Skipping those left the check of silence without a case, which a planted error showed |
| When a plant acts | From its confirmed acknowledgement until it reads a cancellation or trips | That is what the manual tells agents. A silent plant then never acts, which is the worst case |
| How to lose an organization | Cut it off and keep it running | A stopped one would hide what it decided |
| How to upgrade | Beside the faults of links and clocks | In a phase of its own, the upgrade took 250 s on a busy machine and left no time for faults |

### What it found

| Finding | Cause |
| --- | --- |
| The first two upgraded replicas halted as diverged, and no loaded log of 0.3.0 replayed | A longer lead for early requests applied to rounds of every version. `ReleasedOutputTest` fails on it too, but had not run yet. It now applies only to version 4 |
| `troth audit cross-check` called a correct log invalid | Under `max_kw`, the notice waits for a probe of the standby's owners. The audit expected it in the decline's block. The logs of both failing runs had such a round, and the second verifies after the fix |

### Mistakes in the check

- `requires_pledge` asks for the named pledge's `min_kw`, and not its `kw`. That caused most of 91 false violations in the first run.
- A declined standby pledge keeps the disposition `STANDBY`, because no release follows.
- A cheap standby pledge can need a dearer one, so more than `standby_kw` can be retained.
- Standby can exceed `max_kw` beside an effect whose condition it would restore. The home then cancels that effect and calls afterwards.
- A pledge that is pending when its home is retired gets a 409, although that home may have accepted it and lists it. Promise 6 is about its effect,
  so the check requires that it has none and is `ABANDONED`.

### Result with release 0.4.0

`run_scenario.py` ran once with its defaults at `4861e7b5`, for 18 minutes on 8 cores of a shared machine. It had 14 replicas, an upgrade from 843f1749,
96 faults, 5 state transfers, 36 offloaded segments and a retirement. The checkers judged 2,606 rounds and caught all 141 planted errors. The benchmark's checker
found no violation in 334,177 pledges, and 82% of its timely pledges were acknowledged.

The script failed on one report, which is a mistake in the check. An agent had declined its standby pledge, the home called it behind a partition, and the owner retired
the home before the call arrived. The check expected an effect or a notice unless the retirement itself had declined the pledge. With that condition corrected, the same record has no violation.

| Finalized dispatch rounds | Count |
| --- | --- |
| All | 1,045 |
| Half-executed | 222. The workload makes plants fail in half of the rounds |
| Of those, by an outage alone | 16 |
| Without a warning: rules version 3, during the upgrade | 14 |
| Without a warning: the plant's own feed did not answer | 13 |
| Without a warning: an outage kept a decline from the home | 5, for up to the whole window of 20 s |

No warning reaches an agent whose organization is down, and the home cannot report a decline that it has not received. The last row needs two faults.

A shorter run at `b3431128`, after two fixes in `node`, found no violation in 2,010 rounds under 57 faults. Of 826 finalized rounds, 166 were half-executed, and 23 of those
had no warning: 13, 8 and 2 for the three causes above. The script failed, because it drew no pause of a single replica, and the planted error `commit_more_than_capacity` was missed.
Its resource probably never filled. Neither run covered site recovery, `organization leave` or S3 stores.

## Release 0.5.0

A model that wrote none of the product ran `run_scenario.py` with its defaults at `59cedf70`, for 19 minutes on 10 cores of a busy shared machine. It had 14 replicas, an upgrade from 0.4.0,
82 faults, 4 state transfers, a segment offloaded by 11 replicas, and a retirement. The checkers found no violation in 2,516 rounds, and every audit passed. The benchmark's checker
found none in 333,672 pledges, and 81% of its timely pledges were acknowledged.

The script failed, because it caught only 140 of 141 planted errors. That is the last mistake in the table below.

| Finalized dispatch rounds | Count |
| --- | --- |
| All | 1,000 |
| Half-executed. The workload makes plants fail in half of the rounds | 197 |
| Of those, by an outage alone | 16 |
| Without a warning, each because the plant's own feed did not answer | 14, for up to the whole window of 20 s |

### A verdict that depended on load and chance

An earlier run, at `2823b450` with too little CPU time, showed the first two mistakes. No requirement was removed or relaxed.

| Failure | Cause | Fix |
| --- | --- | --- |
| No segment was offloaded | A slow machine makes fewer and larger blocks: about 14,000 in each organization, of the 32,768 that are needed | If none has moved when the load ends, the script writes resources until one organization has that many |
| `omit_abandonment_warnings` was missed, although 5 effects needed the warning | The check counts only the time in which a feed was read at least once a second. That was about 2 s of 53 s | It also requires the warning, or a cancelling notice, by the end of the record. That catches the error in the same record, and reports nothing in the unaltered one |
| `omit_abandonment_warnings` was missed in the run above | No member had abandoned a committed pledge. The random rounds give that case only by chance | The home that will be retired also opens one round a second with a firm pledge of each member, no cap and a `grace` of 0.5 s |

With the last fix, the retirement step alone had 8 such rounds in which the first member's cut hid the outcome. It had no violation in 418 rounds, and all 6 of its planted errors were caught.

The first version of the first fix waited for the offload before the retirement, and timed out. Acknowledgements travel with messages in the other direction, so idle peers left the
segment's last messages unacknowledged. The rounds of the retirement step supply them.

The two steps then ran on an empty federation of 12 replicas. The writes took 124 s for 32,806 blocks, all 3 replicas of that organization offloaded the segment, and the retirement step
passed again, with 410 rounds.

### The first whole run that passed

Another model that wrote none of the product ran the script at `3d8bcc54`, which has the product code of the release, for 17 minutes on 10 cores. It had no violation in 2,559 rounds under 88 faults,
and caught all 141 planted errors. The benchmark's checker found none in 333,559 pledges. The writes for the offload were needed.

Of 1,052 finalized dispatch rounds, 213 were half-executed, and 20 of those had no warning. In 18 the plant's own feed did not answer, and in one an outage kept a decline from the home for 14.5 s.
The last is reported as an acknowledgement that was not yet overdue. Its owner had lost power while it acknowledged, in a round of rules version 4, which does not warn of a silent owner.
