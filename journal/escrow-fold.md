# Resources and participations as folds over their own events

## Problem

Release 0.1.0 documented every actor as a fold over its log, and only the round actor was one. A resource applied the
request and separately wrote the event's bytes, which had no decoder. Its events lacked the window. A participation stored
pledges that other actors' events changed. A firm vote had no event, a lock pass changed capacity while it decided, and a
checkpoint pruned commitments. The last of these let energy be spent twice, and no test could see it, because nothing
rebuilt a resource from its events.

## Who owns a pledge

| Option | Result |
| --- | --- |
| The participation. Each change is logged twice, once for the round's table and once for the resource's totals | Rejected by counting: a firm pledge has 4 escrow events of 5.1 in all, so the log would almost double |
| The resource, which also stores its pledges | Rejected by reasoning: a home's messages name pledges by round and number, so every round would need an index into the resources, and version 1's rows are pages by round |
| **The resource; a table by round only stores them** | Chosen. `RoundPledges` is storage with derived totals, and `Participation` is only what the home said about the round |

`recorded` now repeats the three facts of the round that a resource uses: the window, the deadline (its priority for
locks) and whether the product matches. A pledge's position in its round's pages is layout, and is not in any event.

## Deciding without changing

- Commands and messages return events (`CommandDecision`, `MessageDecision`). `EscrowRecorder` alone logs and applies them.
- A lock pass counted precommitted locks as reserved by adding them to `Capacity` and subtracting them afterwards. An
  overlay for each pass would cost a search per precommitted window for each request. A second `Capacity` would double
  the memory of a contended resource. The usage tree got a third level instead, which `apply` maintains: 24 bytes a node.
- A lock pass still alternates between deciding one change and having it applied, as a round's evaluation does.
- Two kinds of state remain outside the fold. Caches (usage, sorted claims, loaded pages, the terms hash) never change a
  result, which the twin machine checks by restarting at every checkpoint. The time of a resource's next lock pass belongs
  to the scheduler, like a round's `evaluate_at`; it is stored, and the comparison below omits it.

## Continuing a log of version 1

Activation logs every resource, every unfinished round and that round's pledges. Retired rounds are unbounded, yet an agent
may still respond to one of their effects. Such a response is preceded by the pledge's state. A bit "state is logged" on each
pledge would avoid repeating that for a second response, but would add 5 bytes to every stored pledge for good and rewrite
every page at activation. The activation block is not split, so its length is proportional to the live pledges: with
200,000 in 5,000 rounds it took 0.62 to 0.69 s in three runs on a loaded machine, and logged 16 MB. Logging each actor before its
next event would spread that, but an idle actor's version 2 log would then stay empty.

## The checks, and what they found

`RebuiltEscrow` folds each resource and participation separately, with no shared object, and compares whole rows, every
pledge field and the resource's view with the live state. It runs at every version 2 checkpoint of every core test.

| Check | Found |
| --- | --- |
| The rebuild, before pruning was an event | That bug, at seed 0: the live resource had lost a commitment that its log still had |
| The rebuild, with each of 18 kinds of event withheld | All 18 are detected. This is a test |
| The rebuild, on 1,500 seeds of both workloads and with faulty peers | Nothing. An encoder that drops `other_product`, planted in a copy, fails it |
| The twin machine | A decline before the outcome commits a round's pledges in different blocks, and the list of a window's rounds relied on a field that no row stores |
| Checksums of events, messages and rows, against release 0.1.0 on 450 runs | The event for a firm vote, which version 1 omits, still marked the participation as changed. A checkpoint then wrote one more row, 10 times among 116,000 rows and batches, and the state digest differed |

The last bug had passed the released fixtures and the checksum of the events. The wrong guess was that an event which
changes nothing cannot change a row: version 1's digest covers which rows are written, and not only their content.

## Cost

`tools/executor-benchmark` with its defaults, third pass. The three builds ran at the same time, three times, on 32 cores
at a load average of 30 to 40, so single figures vary by a third. They include the home's side of each pledge.

| Build | Fold, µs a pledge | Fold allocation | Archive |
| --- | --- | --- | --- |
| Release 0.1.0 | 7.9, 7.0, 10.3 | 4.5 KB | 228 B |
| With decisions as values, rules version 1 | 8.8, 9.8, 10.2 | 5.0 KB | 228 B |
| The same, rules version 2 | 10.1, 10.9, 11.4 | 5.3 KB | 327 B |

An earlier set gave 8.7 to 9.2, 9.3 to 10.2, and 10.7 to 12.2 µs. So the structure costs about 1 µs, and version 2 about
1.3 µs more. Between the two sets, a profile showed 3% of the fold's samples in the search of a window's named rounds, which
now has a 64-bit filter; the gain is within the noise. Applying generated messages, and dropping the hand-written encoders,
was not tried again; `fold-cost.md` has what building them cost.
