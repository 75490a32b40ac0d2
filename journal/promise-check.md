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
overlapped. The replicas repaired 21 archive blocks and 6 Raft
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

## The acknowledged share and the slowest answers

The seventh and eighth runs gave 73.0% and 66.7%, and slowest answers of 25 and 48 s. Their logs were not kept, so those two runs cannot be traced.
Release 0.1.0 instead ran the same host schedule twice, side by side, while the recorder sampled every replica's status. Each run had 235 or 233 host faults, 16
partitions, and 12 kills of an organization or the federation in place of power losses. There were no member changes, and the histories were not checked.

| | First | Second |
| --- | --- | --- |
| The benchmark's timely pledges acknowledged | 79.6% | 80.2% |
| Its slowest answer | 27.8 s | 18.3 s |
| The longest time that an organization had no ready majority | 31.1 s | 15.6 s |
| Share of the run without one, by organization (3, 4, 5, 3 replicas) | 31, 25, 8, 19% | 26, 25, 8, 25% |
| The recorder's pledges answered in time: both organizations healthy | 98.86% of 8,918 | 98.93% of 8,801 |
| The same, with a majority not ready; down | 85.0%; 72.5% | 87.2%; 73.8% |

The share measures the schedule: a group of 3 or 4 has no ready majority for about a quarter of the time. The slowest answer follows the longest outage,
which is a chain of faults. In the first run, org-01's replica-2 had lost its disk and was re-executing 31,000 blocks when replica-3 halted on a full
disk. That one then needed an answer from replica-1, which was paused twice, and a kill restarted the whole group.

One build and one seed gave longest outages that differ by a factor of 2, as the two slowest answers had. The seed does not fix the faults: a target can be the leader, and a disk
fault becomes a pause unless the group is ready. The share differed by only 0.6 points, so chance is a plausible cause of the drop of 6 points, but not a proven one. Two
runs are too few, and `e6c1086` was not run again.

The 1.1% that were late in healthy periods were not traced. The recorder waits 8 s for a paused replica, which alone would make some late.

## Retirement, upgrade and gRPC

The product then gained asynchronous Raft syncs, health-based handover, state transfer, shared `Confirm` messages, a two-thread fold,
totals, token expiry and retirement. A further author, who wrote none of it, extended the check from 33 to 41 checks.

| Question | Choice | Reason |
| --- | --- | --- |
| When to lose an organization | In a phase of its own, after the final reads | Every other check needs the home's outcome and bundle. A loss during the workload would have exempted rounds from all of them |
| How to know a lost home's outcome | Its last answers, and the receipt of each outcome that a survivor reports | An `ABORTED` that stands for "unknown" has no valid receipt |
| How to get outcomes that only a backup has | Two survivors crash 2 s before the loss, and one of them imports nothing | Otherwise (reasoning) only a round trip's outcomes are in flight |
| How to check consumed holds | A window for each round, and its `free_kw` | The amount is then exact, not a bound |
| How to check an upgrade | One workload, whose version 2 requests start once every home has it | Each round is judged by its logged version. Exemptions for 0.1.0's API apply only to requests sent before that replica's upgrade, and without an upgrade a version 1 round is a violation |
| How to check gRPC | Convert each call to its documented HTTP form | All checks then apply to both, and one name is retried across transports |

Two mistakes in the check:

- `check_resource_writes` reported 14 `PUT`s without `if_version` that changed a resource. All had gone to replicas of 0.1.0, whose manual allows that.
- The copy for an old disk pauses the replica, which now replaces a leader within 150 ms. Its successor could then take the same fault, and
  two old disks are outside the model. The injector now tests the group again before it restores the copy. No run had shown this.

A build with two planted bugs, on 3 organizations, showed that the retirement's workload reaches them:

| Bug | Violations |
| --- | --- |
| An abandoned firm hold is released | `check_retired_escrow` 47 |
| `troth organization retire` imports no messages | `check_retired_outcomes` 8 |

The simulation has no retirement, so the history checker's `retirement` check got three planted errors in a recorded run instead
(`RetirementCheckerTest`).

Five rehearsals on one overloaded machine, with 119 faults, found no bug in the product. In two of them the upgrade ended before the
first round opened, which `check_upgrade` reported.

### Ninth run: one violation

At commit `d90a79b`, once, on two federations with the first run's topology: one of 0.2.0, and one that was upgraded from 0.1.0
during the faults. The hosts' schedule lasted 280 s. The hypervisor added 30 faults to each: power loss of a replica (1), an organization (4) and the
federation (3), 9 partitions, 4 one-way partitions, 4 lossy networks, and 5 slow disks. Three organizations lost power after 4 s with all disks at 50
operations a second, to expose anything that is answered before its sync.

| | 0.2.0 | Upgrade |
| --- | --- | --- |
| Kill; pause; clock step | 24; 57; 19 | 24; 59; 18 |
| Empty; old; corrupt; full disk | 10; 5; 8; 16 | 8; 5; 10; 17 |
| Key epochs | 48 | 47 |
| Rounds of version 1; of version 2 | 0; 1,896 | 748; 828 |
| Attempts to pledge, withdraw, cancel or respond; over gRPC | 41,437; 13,867 | 36,051; 11,852 |
| Effects; notices; receipts | 5,033; 1,955; 57,600 | 4,097; 855; 45,779 |
| Survivors' views of a round that are `ABANDONED`; their abandoned pledges | 34; 75 | 32; 66 |
| Timely pledges answered when `healthy` | 5,564 of 5,635 | 4,496 of 4,584 |
| When `peer_unreachable` | 242 of 296 | 153 of 183 |
| When `majority_not_ready` | 3,740 of 4,082 | 3,180 of 3,583 |
| When `majority_down` | 2,385 of 3,229 | 1,644 of 2,472 |
| Longest time without a ready majority | 20.8 s | 11.2 s |

The upgraded federation passed all 41 checks. The other had two reports in its 40:

| Report | Cause | Result |
| --- | --- | --- |
| `check_token_expiry`: of 2,500 answered reads, one that was sent 1.09 s after `expires_at` got 200, 1.45 s later | One replica of 3 had halted on a full disk while another recovered from an empty one, and the group stalled for about 5 s. Only a timer in a block revokes a token, and the API does not compare `expires_at` with the clock. Presumably the read was answered before that block; the next read got 401 | Fixed after the run: past `expires_at` by its own clock, a replica answers 503 until the expiry is logged. A 401 could be wrong, as that clock can. `RevocationTest` covers it; the check was not repeated |
| `check_merit_order`: a capped round called a dearer pledge than expected | A mistake in the check. The cheaper selection needed a firm pledge of a silent organization to meet the target. The check took every pledge as confirmed until `grace` after the deadline, but silence counts from the early request, 80 ms sooner | The oracle now reads the silent organizations from the bundle. On the same records it still recomputes all 66 selections, agrees with each, and catches its planted error |

The misses in `healthy` periods were not traced. Those periods include paused replicas, for which the recorder waits 8 s, and lossy networks.
