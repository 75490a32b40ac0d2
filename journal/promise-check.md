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
overlapped. [The manual](../docs/promise-check.md#result) has the figures. The replicas repaired 21 archive blocks and 6 Raft
logs, and halted 8 times on a damaged name index.

It had more faults than the second run (269 against 224), but fewer of two kinds: 12 corrupt disks against 17, and 30 clock
steps against 33. Both kinds become pauses while a member is not ready or does not respond.
