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

## The remaining notices

The home's `Notice` is a fixed point over all pledges. `LossReports` computes it in parts: each member reports its lost pledges, and solves its own conditions against the others' reports. Losses only grow, so it ends.

- West reports the most that can have been committed: its firm pledges, and its shared ones up to their grants.
- A receiver stores sums, the zones that its conditions read, and a bit for each of its own leaves. It stores no name. A report of more than 4,096 pledges omits the names, and then ends every leaf that names its sender.
- A round keeps its `ConditionInputs`, which have the leaves that were false at the decision. That alone did not fix the `any_of`: a home sent no inputs to an owner with one committed pledge. In a round of version 5 it does.
- The first attempt evaluated only issued effects. A deferred effect that had lost its condition then still counted toward the other members' totals.

### What the lower bound costs

The two runs above look the same to east, and a total holds in only one. Either a plant whose condition is false gets no notice, or one whose condition holds gets one. The first is a half-executed round, so the rule takes the second.
The bound is exact unless one of these applies:

| Case | Why |
| --- | --- |
| The home did not commit all that west offered | Nobody else knows which part |
| A call of standby has added to a zone or to the participants | The inputs are those of the decision |
| A condition reads a zone that lost kW, and in which its owner has no committed pledge | The inputs lack that zone's total, so the leaf counts as false |

Two rules contain the damage. The bound applies only while the home is unreachable, since a reachable home has the exact amounts and can call standby. And an effect that ends on it is also declined.
Otherwise a home that returns would count it, and give its dependents no notice.

A report has the resource's current zone, which differs from the offer's if an admin has changed it since. A member that has not retired the home and lacks the outcome reports nothing, so its dependents have only the warning until it does.

### A loss that the home had announced was subtracted twice

A model that tested this change read that a report lists every cancelled pledge, and that the receiver subtracted it from the last `Notice`. On real processes, a round had 50 kW left after an
ordinary decline of 20 kW. Its home was then lost, and a member with a standby pledge retired it, which lost no kW. A plant that needed a total of 50 kW got `CONDITION_LOST` and was declined.
A brief outage of a running home had the same result, if it had already announced a member's abandonment. Before the reports, both cases gave only a warning.

In a round of version 5, a `Notice` now states `participant_lost_kw`: what `remaining_kw` excludes, without the home's own losses, which nobody reports. A member adds that back and subtracts the reports, so each loss counts once, also after a call of standby.
Starting from the outcome's total needs no new field, but misses the home's own declines and its calls.

A round of version 4 has no such field, and no inputs for an owner with one committed pledge. There, any reported loss made `participants_at_least` and that zone's leaves false, whatever remained.
Those leaves now hold if their inputs are missing. After a `Notice`, the total starts from the outcome's plus `standby_kw`, so the home's own declines give only the warning. The test is `keepsAConditionThatHoldsInARoundOfVersion4`.

If a second member is lost or has not reported yet, its announced losses are not subtracted. The total is then too high, and an effect has only its warning.
The field costs one pass over the pledges for each `Notice`, and a few bytes (not measured). It shows the audience how the losses divide between the home and the others.
The tests are `PartialOutcomeTest.subtractsADeclineOnceThatTheHomeHasAnnounced` and `subtractsAnAbandonmentOnceThatTheHomeHasAnnounced`. The history checker recomputes the field.

### After the window

A model suspected that an abandonment's notice can arrive after the window's end. It can: no timeout retires a home, so the notice follows an admin's command. The warning `HOME_UNREACHABLE` precedes it, and the
late notice of a named pledge is true, like the home's after an expiry. The lower bound is different, because its decline would deny a delivery. So no report is sent or used after the window's end.

## Tests and costs

`PartialOutcomeTest` has each case with its exact threshold. `ForwardedOutcomeTest` runs simulated replicas through a power loss of both survivors. The history checker requires the outcome at each member that asked one that has it.
It also solves the round with the home's own data, without the reported pledges, and requires each notice that follows.

An abandonment now sends up to two more messages to each member for each round, and each member that has the outcome answers with a receipt. The requester verifies one. A round's row keeps its inputs, at most 256 bytes for each own pledge. None of this was measured.
