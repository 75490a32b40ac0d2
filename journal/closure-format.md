# Closures: how rules version 6 sends an outcome

**Problem.** At a common deadline of 12,500 rounds and 60 organizations, the busiest home sent 201,000 messages for its 2,618 rounds: up to three to each owner, and one to each bystander.
It salted and hashed each for its stream. Every later step toward closing 50,000 rounds in 250 ms needs an outcome whose pledges are a dense array, and whose receipt is no owner's private message.

**Result.** The format has those properties. By itself it saves 12 to 20% of the busiest organization's CPU time before the effects of plain rounds, and nothing measurable with market terms.
That organization still needs 1.2 to 1.3 s for 50,000 rounds, against an estimated floor of 14 ms on one core. [Cohorts](#next-cohorts) have to close that gap.

## Exact format

`closure.proto` has the schema, and `core/src/test/fixtures/version-6-closure.hex` the bytes of one round. A round's version selects the encoding (`DecisionMessages`), and the decision, its event and every row are those of version 5.

1. For each owner, the home sends `StreamMessage{round_name, closure_entry}` at once. `dispositions` has 4 bits for each accepted pledge of that owner, ascending by number, the first in the low bits, and an odd count is padded with 0.
   The entry also has the details, `conditional_kw`, `ConditionInputs`, `has_deferred_effects` and `log_hash`, which were three messages.
2. The **summary** is `StreamMessage{round_name, outcome{summary}}`, the message that a bystander got before. The home sends it to itself at once. For the others, `ClosureBuilder` collects the summaries by audience, and sends them as a [shared batch](shared-batches.md):
   after the block's round timers, after a cancellation, and before any further message of a round that was decided at this block time. Nothing is pending between blocks, and no bystander's outcome is postponed.
3. `ClosureReader` pairs an entry with the next `Outcome` of the same name in the same delivery, off the fold thread. A second entry, and one without a summary, are invalid.
4. The receiver checks both before it logs anything, and then logs `conditional_kw_received`, `condition_inputs_received` and `outcome_applied`, each with the summary's sequence number. A failure logs `InvalidMessage` at the summary, and leaves that round undecided.
   A summary without an entry is valid only without accepted pledges. The messages of version 5 are invalid in a round of version 6, and the reverse.

## Options

| Question | Option | Result |
| --- | --- | --- |
| An owner's part | One message for all its rounds, with an array of entries | Written first, and replaced before it ran. It saves a leaf for each round and owner, but a participant could prove one round's dispositions only by disclosing all |
| | **One message for each round** | 56,000 leaves at that home, instead of 59. Sealing fell from 43 to 34 ms, and not to the 12 or so that events alone take |
| Linking an entry to its summary | By position or by sequence number | It saves about 15 bytes. A wrong position can name another round, and a missing entry shifts the rest |
| | **By the round's name** | A defect concerns one round, and an entry's receipt names its round |
| `log_hash` | In the summary | Hashed once at the home, but 34 more bytes for each of 98,000 bystanders |
| Order | Flush before every other message to a peer | It keeps the order of version 5, but each request of a contended round would end the shared batch |
| | **Flush only before the same round's messages** | A summary can follow other rounds' requests of its block. An owner runs its grant passes after all of a block's messages, so it sees both |

## Measurements

`tools/executor-benchmark -Dorganizations=60 -Dgrid=true -Drate=556 -Dblock-millis=20 -Daligned-rounds=N -Dgate=plain|market -Drules-version=V -Drecording=FILE` replays one organization's blocks on one thread.
Figures are CPU milliseconds of preparing, folding and sealing, without Raft, a network or RocksDB. Each is the median of a process's warm passes, and the builds alternated.
The machine had a load average of 80 to 130 on 32 cores, so equal runs differ by up to 40%. Allocation and counts are exact. "Before" lacks the changes of the next section.

| Workload | Build | First 300 ms | MB allocated | Until 2.9 s | Messages sent in both; MB |
| --- | --- | --- | --- | --- | --- |
| 12,500 plain | Version 5, before | 433, 364, 424 | 173 | 865, 886, 847 | 215,781; 10.0 |
| | Version 6, before | 370, 330, 340 | 159 | 841, 631, 774 | 227,453; 9.9 |
| | Version 6 | 369, 314, 248 | 148 | 826, 709, 665 | The same |
| 12,500 market | Version 5, before | 1,009, 1,011, 872 | 630 | 667, 557, 536 | 202,523; 9.7 |
| | Version 6, before | 966, 1,037, 804 | 625 | 539, 523, 379 | 227,453; 9.9 |
| | Version 6 | 708, 750, 624 | 276 | 512, 528, 501 | The same |
| 50,000 plain | Version 5, before | 1,446, 1,214, 1,610 | 688 | 2,250, 2,122, 2,473 | 874,325; 40.9 |
| | Version 6 | 1,270, 1,176, 1,344 | 593 | 2,548, 2,278, 2,354 | 920,714; 40.6 |
| 12,500 plain, 30th organization | Version 5 | 80, 75, 51 | 25 | 190, 168, 137 | 11,539; 0.6 |
| | Version 6 | 69, 95, 89 | 48 | 131, 192, 167 | 11,896; 0.6 |

- **The bytes on the wire are the same.** A shared summary counts once for each receiver. Only its hashing and archiving are shared.
- **A typical organization got slower before its effects.** It now applies the summaries of 8,700 rounds without own pledges at the deadline, and not 1.5 s later. The busiest still ends last, but replicas that share cores lose.
- **The steady load is unchanged.** With 8 organizations at 5,560 pledges/s and blocks of 5 ms, a pledge took 122, 130 and 122 µs under version 5, and 140, 134 and 117 under version 6. Both allocate 15.6 kB and archive 669 bytes.
- On 12 real processes, `TROTH_RULES_VERSION=6 troth bench aligned --market --aligned-rounds 400` passed the history checker. The Python client, the command and the OpenADR adapter of 0.5.0 verified receipts from a shared batch.

## Changes that alter no rule

Each replayed the same recording to the same headers.

| Change | Workload | Fold before | After |
| --- | --- | --- | --- |
| The pruning timers of 64 resources share one mask | One round of 300,000 devices, at its outcome | 2,697 and 2,769 ms | 1,518 and 1,557 ms |
| No standby search while every effect is expected. Each evaluation had compiled the round's conditions twice | 12,500 market rounds, at the deadline | 820, 876 and 682 ms; 540 MB | 442, 567 and 520 ms; 238 MB |
| One compilation for each evaluation of a decided round | 3,000 market rounds, 8 organizations, 5% of the effects declined | 443 to 500 ms; 363 MB | 312 to 390 ms; 210 MB |
| No streams or maps for an outcome without grants or declines | The 30th organization, at the deadline | 39 MB | 30 MB. The time is within the noise |

The warm-up now gives a quarter of its rounds a cap and prices, most of those `max_kw` and standby, and declines some effects. Its gain was not measured.

## Wrong guesses

- **"The messages are the cost."** The estimate was a saving of 85 of 297 ms. But version 5 had already moved the bystanders behind the effects, and this format brings them back; and each entry needs its leaf.
- **"Market terms cost their selection."** That is solved before the deadline. They cost a search for a standby call that was never due, and `Applied`, which is not postponed in a round with standby.

## Where the time is now

Shares of the busiest organization's CPU samples in the first 300 ms, for 12,500 rounds. The plain profile precedes shared hashing, so its sealing is about twice today's.

| Part | Plain, % | Market, % |
| --- | --- | --- |
| Owner: holds, commitments, grants and their events, with prefetching | 36 | 21 |
| Owner: checking the entry, the participation's events and monitoring | 18 | 13 |
| Home: deciding, its event, entries and monitoring | 19 | 16 |
| Home: `Applied` | 0 | 25 |
| Preparing and sealing | 22 | 19 |

No method has over 5%, so tuning is exhausted. After the effects, checkpoint rows take 38% of the settlement, and acknowledgements cost over twice the closing.

**Late acknowledgements cost ten times the closing.** With 3,000 market rounds whose acknowledgements began after 16 s, and so after the 15 s for silence, the fold took 1,500 ms against 180 at the deadline.
Each round searches for a call and updates its warning 100 ms after each acknowledgement. A home that is 15 s behind thus creates more work for itself, which may explain a closing of over a minute with 50,000 market rounds.
That delay now [grows with the number of due rounds](late-acknowledgements.md).

## Faults on real processes

A test written from outside found no defect. It ran 12 to 21 replicas on 4 busy cores, each in a network namespace with an ext4 loop device, so it says nothing about latency. Its script is not in the repository.
Each common deadline had 100 to 4,000 rounds with caps, standby, conditions, shared pledges, withdrawals, declines and cancellations. It compared each member's view with the home's and with its effect feed,
verified each outcome's receipt with `tools/promise-check/receipts.py`, and searched the blocks for the reasons of invalid messages.

| Build | Rounds | Cases | Also passed |
| --- | --- | --- | --- |
| bda3e5ae | 2,900 | 31 audiences, which gave 31 shared batches in one block. At a deadline: killed leaders, power loss of the home and an owner, paused and killed relays, and a cut with a key rotation and a restart of the home. Then an empty disk, a restored backup, a scrub, three members' first start, and a site recovery of the home | `cross-check`, `replay`, the history index, 16 bundles |
| bda3e5ae | 1,800 | Default settings stay at version 5, and 0.5.0 serves and replays that data. A rolling upgrade, and an organization of 0.5.0 as a member and as the only relay. A retired home, with 135 forwarded outcomes of version 6 | The same, with 24 bundles |
| b8da44b2 | 4,900 | A paused owner, a paused home, a one-way partition with a wrong clock, power loss of all replicas while effects were deferred, and 4,000 rounds during a cut | The same, with 16 bundles; the history checker |
| b8da44b2 | 900 | The upgrade from 0.5.0 activates version 6 while 400 rounds are open, and rounds of both versions close at one deadline | The history checker |
| b68d8997 | 7,446 | Announcements that are deferred until the outcome, a round of 12,006 pledges, and the retirement of a running owner at the deadline | The history checker |

- A bundle named another round only in `taken_by`, as [audit.md](../docs/audit.md#export-a-round) allows. A grant report's can name rounds that the disposition does not.
- The largest receipt listed 139 batches. A slice ends with a whole block, so it can exceed 128.
- Build b8da44b2 cannot replay the logs of bda3e5ae, and reports only that `streams_root` differs. The likely cause is the change of the probe interval in version 6. Until it is pinned, audit a log with the build that wrote it.
- Not covered: history stores, more than 7 organizations, a change of members, and a site recovery that loses a block.

## Next: cohorts

This was the plan. [cohorts](cohorts.md) has what was built at the owner.

Removing the resource's work alone would save about a third. Each row of the table must shrink, so build in this order, and measure each with the recordings above.

1. **Summaries without objects.** `ClosureReader` scans the packed batch as `PlainPledgeScanner` does, and yields columns: the participation's id, status, kW, time and entry offset.
   One `closure_applied` event of a new actor for each (home, deadline) has the summaries' first sequence number and those columns. It replaces `outcome_applied` for rounds without own pledges first, which removes the typical organization's loss.
   The round feed, `DECIDED_ROUND` and the checker's `DecodedBlock` expand it.
2. **Dispositions as a column.** `PledgePage` already has one word array for each round, in the entry's order. For a round without a decline, a lost condition or an expiry, `closure_applied` copies the entry's bytes, and the pledges log no `resolved` or `effect_issued`.
   `Resolutions` and `OutcomeContradictions` take `OwnOutcome`, and need no change. Any other round keeps `OutcomeDecisions`, and the event lists the rejected ones.
3. **Holds end later.** A fully committed firm pledge changes no free capacity. The others log `hold_ended` with their amounts, under the block's work budget, and at once before a decision reads the resource or if a claim waits.
   `Pruning` must still see the pledge as undecided until then, and `ResourceSnapshot` must subtract pending releases. Grants cannot wait: `GrantDecisions.decideOutcome` debits a pooled grant in `closure_applied`.
4. **The home.** `PreparedDecision` also serializes the `decided` event up to its time. Freshness, most of its 667 bytes, moves to one event for each block, which `decided` cites. `OwnerMonitor` and `HomeMonitor` keep one row for each cohort and window.
5. **`Applied` as the entry's mirror:** the outcome hash, the entry's hash and a bitmap of unissued effects, one message for each round, so that it stays a leaf. The home compares 64 bytes and reads no pledge.
   An owner has 1.9 pledges in a round, so batching effect reports within a round gains little; scan them in place instead.

The entry extends without a new message. A market day adds a packed column of called kW and a bitmap of intervals, both in the order of `dispositions`. A pooled grant adds nothing, because the owner derives the debit from the dispositions. Five values of the 4 bits are free.
