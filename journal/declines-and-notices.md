# Declines, notices and condition amounts

## Problem

In 0.1.0 a decline was a logged fact and nothing else. A line tripped and declined; the home still activated the effect that required
it, no dependent was told, and every view kept the committed total. Between the deadline and the effect, a trip could not be reported.

## Decisions

**A decline before the decision leaves the pledge out; after it, the outcome stands.** Reopening an outcome would break the first
promise. A precommit counts as the decision, because other rounds have already aborted on it. After one, a declined pledge that was firm or
`READY` stays committed, and the notice follows the outcome in the same block.

**The capacity stays consumed.** Releasing a tripped plant's hold would offer it to the next round. The owner turns the hold or lock into
a declined commitment at once, and ignores the home's later requests for it. That avoids a lock that no vote accounts for.

**The home takes a decline at any time.** The owner's clock decides that the deadline has passed, and the two clocks differ.

**The notice goes to the whole audience.** An organization without a pledge shows the round's total too. Only owners of committed
pledges get it urgently.

**The feed has at most one notice for each effect and reason.** One entry for each effect and each change of the total would be quadratic in
a round whose plants decline one by one. The reasons are: declined, condition lost, target lost, expired. Notices are a separate list of
the response, because a client of 0.1.0 acts on everything in `effects`.

**An expired effect is reported like a decline.** If one organization's clock is far ahead, it withholds an effect while the others act.
Without the report, nobody would know that the round was half executed.

**A settled round becomes live again until its notice is sent.** Its timer can be delayed by the work bound, and a restart loads only live
rounds, so a retired round with a timer would diverge. Solving in the decline's own block without the bound was the alternative; then 1,000
declines in 1,000 large rounds would make one block as long as all their closings.

**The selection is restored from the dispositions,** and not computed again from the votes. The votes are gone after settlement, and a
capped selection now depends on who was fresh. Version 1 gives the same activations either way; its pinned checksums show that.

## A required pledge that shrinks

A 300 MW line pledge was replaced by 1 kW, and its dependent committed. The plan was an optional minimum. That leaves the fault in place for
everyone who does not know of the option, so the default for `requires_pledge` is the named pledge's own amount. `"min_kw": 1` gives the old
behavior. `requires_resource` names no amount from which a default could come, and keeps "any".

The solver's counters for a pledge and a resource now sum kW instead of members. With a threshold of 1 that is the same function, with the
same steps, so version 1 needs no second solver.

## Exact rules of version 4

A decline is recorded even while the home has yet to answer the pledge, its withdrawal or its replacement. A pledge and its pending
replacement are declined together, and the home applies the first report to both. The decline of a `PENDING` pledge is sent with its acceptance, before any vote, and a refusal releases its hold.

An organization does not wait for that `Notice` if its own declines have made a condition false. It withholds an unissued effect, and gives the
notice at once, with a lower bound as `remaining_kw`: the home's last figure, less the `conditional_kw` that precedes the `Outcome`, and its own declined or expired kW without a condition.
For its conditions, a `condition_inputs` message, which no receipt shows, precedes its `Outcome`: the leaves of its conditions that
were false at the decision, and the zone totals and participant count that they read. A loss that passes through another organization's
condition comes only with the `Notice`. For an effect that is already issued, the organization evaluates only the round's total and
its own pledges, once a block.
