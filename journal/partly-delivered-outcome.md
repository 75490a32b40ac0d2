# A home is lost after only some members received its outcome

A model that reviewed this journal noted that the proof of the [lost last message](last-message-can-be-lost.md) covers this case only if no survivor has the outcome.
The home finalizes, east gets its `Outcome`, and the home is lost before west gets its own. West retires the home and abandons the round.
East's plant, whose condition names west's pledge, kept its effect with only a warning, although east's log proved that the condition was false.

## What a member can prove

| Fact | Who has the proof |
| --- | --- |
| The status and `committed_kw` | East: the home's certificate of east's `Outcome`. It is in east's archive; the state machine keeps only its location |
| West's dispositions in an aborted round | East, by the summary: nothing is committed |
| West's dispositions in a finalized round | Nobody. An `Outcome` lists only its receiver's pledges, and `log_hash` covers events that only the home has |
| West issues no effect of the round | West: its certified `Abandoned` without `outcome_known`, which it already sent to the audience |

**West's effects cannot be recovered.** West and the home each offer 30 kW under a cap that admits one of them beside east's pledge. In one run the home's
pledge is cheaper, and in the other west's is. East gets the same summary and dispositions in both, and west gets nothing. Only the hash differs, and no survivor
has the events to test it against. An effect at west is wrong in the first run, so west can issue none in the second.

Sending every owner's dispositions to every owner would change that. It shows all commitments to all, multiplies the outcome's bytes by the number of owners, and fails again if only
the home's own plants got the outcome.

## The first fix: conditions that name the member

So the survivors can agree only that west does not deliver. From rules version 5, `Abandoned` without the outcome makes every leaf that names the sender false at its receiver.
`LostConditions`, which finds what an organization's own declines have cancelled, then gives the `CONDITION_LOST` notice, or withholds an effect that becomes due later.

- No message is new, and no capacity is released, so no kW counts twice.
- A member speaks only of its own pledges, which it could also decline. It cannot state an outcome.
- A home that still runs declines the same pledges when west's `CLOSE` arrives, so its `Notice` agrees.
- East does not know west's kW, so the notice's lower bound on `remaining_kw` is 0.

It costs one id in the round's row for each abandoning member, and one solve of the receiver's own pledges for each `Abandoned` (not measured).

`PartialOutcomeTest` has the cases. The history checker requires the notice, and accepts such a loss only if the sender's own log has the abandonment.
The first attempt gave no notice at all: `Selection.solve` returns at once if no member is removed, and an abandonment removes none of the receiver's.
That run failed three cases of `PartialOutcomeTest`, and the checker's new rule failed three of `RandomRetirementTest`.

That left three cases, each with an expected failure: west reported `ABANDONED` beside east's outcome; a total, the target or a third member's pledge got only a warning;
and so did an `any_of` whose other alternative was never committed, which a model that tested the fix saw on real processes.

## Forwarding the outcome

East cannot repeat the summary in a message of its own, because clients reject a `FINALIZED` or `ABORTED` without the home's certificate. So it sends the home's receipt.

1. West sends `OutcomeRequest` when it abandons the round. `Abandoned` could not serve: a member without pledges sends none.
2. East stores the request in the round's row. Once it also has the outcome, a row of `UNFORWARDED_OUTCOME` lists the round in each block's output.
3. East's state has only the receipt's location. Its leader's `OutcomeForwarder` reads the archive and submits `ForwardOutcome`. The request stays until that executes, which covers restarts.
4. West verifies the receipt, logs `outcome_learned`, and keeps the location of the forwarding message. The API unwraps the home's receipt from it. West can then forward it too.

The earlier design expected a second source of outcomes in clients, bundles and both audits. Little of that was needed. No released client compares the receiver of an outcome's receipt, and the pledges still follow the
abandonment, so a bundle is unchanged. `cross-check` and the history index read the new event.

`ABANDONED` is no longer the last status: the round feed can have a third entry, and a call that waits for the outcome returns `ABANDONED` first. Delaying that status until every member has answered
would make a retirement wait for an unreachable member. A forwarded abort frees no hold. That would be safe, but needs a new transition for consumed capacity in the escrow and both audits.

A model that tested the forwarding read that east refused its own `ForwardOutcome` if a faulty home's summary had an unknown field, so its leader retried every 10 ticks without end.
East now checks only the certificate, and west rejects such a summary: `answersARequestWithACertifiedSummaryThatTheRequesterRejects`.

## The remaining notices

The home's `Notice` is a fixed point over all pledges. `LossReports` computes the part that follows from names: each member that has the outcome reports its lost pledges, and solves its own conditions against the others' reports. Losses only grow, so it ends.

- A receiver stores a bit for each of its own leaves, and no name. A report has at most 4,096 pledges; the rest wait for the round's next change, and their dependents have the warning.
- A round keeps its `ConditionInputs`, which have the leaves that were false at the decision. That alone did not fix the `any_of`: a home sent no inputs to an owner with one committed pledge. In a round of version 5 it does.
- A resource's remainder includes its callable standby, because a home that one member cannot reach may still call it.
- No report is sent or used after the window's end. The notice of a pledge that names the abandoning member can follow it, because no timeout retires a home.

### A failed attempt: solving with a lower bound

The first reports also had kW, zones and a resource count. West stated all that it had offered, and while the home was unreachable the others subtracted that, gave `CONDITION_LOST` or `TARGET_LOST`, and declined the effect.
The argument was that a false notice is better than a half-executed round. It broke the rule that missing evidence warns and never cancels. A model that tested it found healthy plants cancelled in these cases:

| Case | Cause |
| --- | --- |
| A cap or a condition had left out some of west's offers | They were subtracted from a total that never included them |
| A condition read a zone in which its owner had no pledge | The inputs lack that zone's total, so a loss of 1 kW made the leaf false |
| The home had already announced a decline | It was subtracted twice. On real processes, a retirement that lost no kW cancelled a plant |
| The round had version 4 | An owner with one committed pledge has no inputs, so any loss made its zone and participant leaves false |

A new field of `Notice` and a rule for version 4 repaired the last two. The history checker and the promise check saw none of the four: they had been loosened to accept any loss that its owner also declined.
All amounts, that field, that decline and both exceptions are now removed. The checker again requires that each loss follows from the home's data, and counts a reported pledge only if its owner's log shows it as lost.

### Why a total only warns

A notice needs an upper bound of what remains, so west would have to state kW that the home has certainly committed. A firm, unconditional, accepted pledge in a round without a cap looks certain, and is not.
If west's retirement reaches the home before the decision, the home finalizes without that pledge, and west's log is the same. Subtracting it then cancels an effect whose total holds: `keepsATotalThatTheHomeReachedAfterTheAbandonment`.
The forwarded outcome has no disposition of west, so west can prove no kW.

An exact rule needs the home to send each owner every other owner's committed kW, by zone, and its resource count. That discloses them to the audience, and was not built. A member that has the outcome knows its own lost kW exactly,
and the others could subtract them in a round without standby. That was removed with the rest.

So a total, a zone, a participant count and the target have only the warning until a home answers. The expected failures are `onlyWarnsAnEffectThatNeedsTheAbandoningMemberThroughATotal` and `onlyWarnsOfATargetThatNeedsTheAbandoningMember`.

## Tests and costs

`PartialOutcomeTest` has each case. `ForwardedOutcomeTest` runs simulated replicas through a power loss of both survivors. The history checker requires the outcome at each member that asked one that has it.
It also requires a notice for each effect whose condition is false without the abandoning members and the reported pledges that it names.

An abandonment now sends one request to each member for each round, each later block with a loss sends one report, and each member that has the outcome answers with a receipt. The requester verifies one. A round's row keeps its inputs, at most 256 bytes for each own pledge. None of this was measured.

## A returning home counted a cancelled effect

A model read the change that removed the automatic decline. That decline was also what told a home of an effect that a report had cancelled.
`tellsTheHomeOfAnEffectThatAReportCancelledAfterItsSenderRetiredTheHome` reproduced it, also with a home that is never cut off: north retires the home and then declines.
Only east hears of it, and cancels its dependents. The home kept them in `remaining_kw`, and a total that needed them got no notice.

A report now says whether its sender has retired the home. After such a report, the owner declines each pledge that has lost its condition and has a reported leaf, and the home derives the rest.
Unlike the removed decline, it follows only a proven loss, so it cancels nothing more. Its cost is a second notice, `DECLINED`, whose reason names the cause. The promise check accepts exactly that reason, behind a `CONDITION_LOST`.

The home still counts north's own acknowledged effect, as it does for any retired owner, and warns. A reporter that has not retired the home sends it the decline itself; if that link is down, or the home has retired
the reporter, the others have the warning of any unreachable owner. That is argued, and not tested.

## Retired keys could forge a forwarded outcome

A model that reviewed security read that west verified a receipt only against the key history inside it. A member with a majority of the home's retired keys could so make west report any outcome,
although the home's own stream rejects those keys. `rejectsAnOutcomeThatRetiredKeysForgedAndAcceptsALaterEpoch` showed `ABORTED` for a finalized round.

Comparing the histories is not enough, because a forger can choose a height within the old epoch. But the home sends an outcome to its whole audience, so an epoch whose end west has executed without one has none.
West now stores the home's epoch when it retires it, one number in the stream's row. It rejects a receipt of an earlier epoch, and one whose key history differs from the stream's.

The latest known epoch cannot be the bound: west still verifies the home's stream after the retirement, and may discard the true outcome and then see a rotation. So keys that west saw retired only after that still verify.
One honest receipt is rejected, which leaves the round `ABANDONED`: if the home postponed the outcome to a member without pledges past a rotation, or rotated in the block in which it both decided and retired the member. Neither was run.

## What a forwarded receipt discloses

The same model noted that west sees east's dispositions by number, with reasons and partial amounts, and without names or terms. No promise keeps those from another member of the audience, and the protocol's page states it.
A receipt cannot be redacted. An agent gets `receipt_withheld` if it has any reason, `taken_by` or partial amount, by the same comparison as for another agent's pledges. That was read, and not run.

## The console after a forwarded outcome

A model that tested the console saw "No loss reported" at west, beside its abandoned pledge: only a committed pledge counted as lost. The round's page and the list now show the remainder as unknown (`ConsoleRetirementTest`).
The command prints "WARNING: abandoned by west", and the audit lists the pledges as `ABANDONED` and states no remainder, so neither had the mistake.

A model that tested that fix still saw "No loss reported" where the home had committed a pledge that was pending at west, because the view counts only accepted pledges.
No notice follows a forwarded outcome, so the console now says of each one that its losses are not tracked. The same test covers it.

## What stays open

- A receipt is part of one message and one block, so one above 4 MiB would need to be split and reassembled in the state: `forwardsNoReceiptAboveFourMebibytes`.
- East never gets the condition of a home's pledge. If that pledge needs west in one run and north in another, east has the same names in both, and a notice is wrong in the second.
- In a round with standby, an alternative that was false at the decision can be a standby pledge that a home which east cannot reach still calls. Only its owner knows that no such pledge exists, and no message asks it.
- A member ignores an `OutcomeRequest` that precedes the round's announcement, which a partition or a full window can delay. If no other member has the outcome, the requester stays `ABANDONED`
  although that member gets the outcome later. A model that tested these fixes reproduced it with a partition on real processes. A fix has to store requests for unknown rounds, with a limit and an expiry,
  and was not attempted: `ignoresAnOutcomeRequestThatPrecedesTheAnnouncement`.

## Runs on real processes

That model ran four organizations whose home rotated its keys five times: before, during and after the partition and the retirement. Both requesters accepted each honest receipt, also after a restart.
With five organizations, the second notice reached a connected home and a returning one, and the Java and Python runners of this release and of 0.4.0 stopped their devices. No effect whose condition held was cancelled,
and `cross-check` passed on all three histories.

The promise check had accepted that notice after any retirement in the history, even a later one. It now requires an earlier retirement between the round's home and a member other than the owner.
A notice planted in a recorded history showed the difference.
