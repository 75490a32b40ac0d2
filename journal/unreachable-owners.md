# An owner that the home cannot reach stayed assured

**Found by** a model that recorded clients' requests under faults, and by a model that reviewed this journal, where the
[cut-off home](silent-participants.md#the-plants-of-a-home-that-is-cut-off) and the [retired owner](retirement.md#what-stays-open) were listed as untried.

**How it showed.** Three plants meet a target together and acknowledge. One organization is cut off, and its plant declines. After 25 s the others had neither a
notice nor a warning, and the home showed `assured_kw` 900 of 900 while its own status called that owner unreachable. The same happened to the home's own plant if the
home was cut off, and for ever if the home had retired the owner. One event in a grid can both cut a link and trip a plant.

**Cause.** An acknowledgement counted until a decline arrived. Owners probed the home, but a settled round probed nobody, so the absence of a decline proved nothing.

## The fix, in blocks of rules version 5

An effect is assured only while its decline would arrive. `OwnerReachability` probes each owner every 8 s, from 10 minutes before a start until the window ends,
with the owners' own timeout, failover allowance and backoff (`ProbeSchedule`). `OwnerMonitor` logs `owner_reachability_changed` in each affected round, and
`WarningRules` then treats those owners' effects as unacknowledged. Nothing is cancelled, and no standby is called: the plant probably runs.

An answer travels in the same stream as a decline, so it proves that every earlier decline has arrived. A warning is therefore never cleared ahead of a notice.
A round stays marked after its window until the owner answers, which makes its final `assured_kw` exact. A retirement marks a round at once and for good, unless its window has ended.

The options were argued, not measured.

| Option | Result |
| --- | --- |
| A timer for each round and owner, as `HomeMonitor` has for each round | 960 MB for 50,000 rounds of 60 owners |
| Only a row for each owner, and read every round when one changes | One outage reads 50,000 rounds from the store, although few may have that owner |
| **A row for each owner, and one for each round with a bit set of its owners** | 640 bytes a round are charged, 32 MB for 50,000. A change of any number of owners scans those rows once, in memory, and the reads are spread over blocks |
| `HomeMonitor`'s whole schedule | It falls to 1 s after each outcome, and drops the failover allowance just before a start |
| A new list or reason in `Warning` | Needs version 5 in the whole audience. With the existing lists, the home's upgrade alone protects a round of version 4 |
| Always send the warning | One outage could send 3 million. No first `Warning` is sent while the target and the other owners' conditions stay assured. The unreachable owner warns its own agents |
| Find the rounds that were decided before the activation | They have left memory, and no index has their windows. The history is unbounded, so they keep the behavior of version 4 |

The round's log has no proof of the silence, since none can exist. A replay takes the event at its word, and checks that it names only other owners of effects,
and no new one after the window. The history checker has the home's blocks, so it checks both directions against the probes (`OwnerReachabilityChecker`).

## Tests

`FaultPairSweepTest` injects ordered pairs of a partition, a pause, a trip and a retirement in either direction, and keeps the plants' state outside the state machines.
Version 4 leaves a plant unwarned for over 13 s in 15 of the 267 sampled pairs, and version 5 in none of all 1,872. The history checker rejects one of those 1,872, in both versions: the home activates a
deferred effect that rests on an owner that it has retired. By the code, `DecidedEvaluation` counts a retired owner as fresh. The plant is now warned, but it is still told to act. That is open, and has its own test.
`OwnerMonitoringTest` covers the timing, failovers, slow links, the bound on work, activation at each block, and planted errors for the checker and the replay.
Two tests of known issues in `WarningTest` and `RetirementTest` now assert the warning.

`WarningTest.warnsOnceIfEveryRoundTripExceedsTheTimeout` expected one feed entry on a slow link. It now expects exactly two with the same reason, because the list of
unconfirmed organizations changes once. I had not foreseen that an owner behind a slow link still receives the home's warning about itself.

## Cost

- Argued: each pair of home and owner adds one probe and one answer every 8 s, at most 885 messages/s among 60 organizations. None is added where the two already probe for another reason at the same instant.
- A partition of over about 3 s can now warn plants although every plant runs. After it, the owner's own agents can briefly read `UNACKNOWLEDGED`, from the warning that waited in the stream.
- Format: one round event, two tables and one field of a round's row. An auditor of 0.4.0 cannot read them.
