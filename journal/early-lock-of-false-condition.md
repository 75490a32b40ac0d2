# An early request aborted a round beside free capacity

**Found by** a model that tested clearing.

**Symptom.** A resource had 60 MW left, and two shared pledges in one round: 60 MW with a false condition, then 40 MW
without one. The first was locked early, the second became `TAKEN`, and the round aborted.

**Cause.** Early requests name every shared pledge, and a `TAKEN` that the round's own locks caused was final. The same
happened without early requests if a condition became false only through the sibling's `TAKEN`.

**Fix.** An early request locks only if the round's whole claim on the resource fits, and otherwise answers `IDLE`. The
home releases locks outside `possible`. A pledge that only sibling locks exclude stays live, and is retried once.

**Tests.** `EarlyRequestTest`; `EarlyRequestOutcomeTest` compares the status and the committed kW of 400 random rounds
with and without early requests, and shows that version 2 fails that. Spin: `early-siblings`.

**Other attempts.** The first fix differed in 2 of 400 rounds. In one, `IDLE` answers arrived separately, so a later
pledge was asked again first and took the capacity; the home now keeps the order of acceptance. In the other, a pledge
that neither fit nor held got the other of its two true dispositions, so the test compares amounts. Asking early only
for `solve(active)` was rejected without a run: a later withdrawal still changes that set.

**Cost.** One more round trip where an early request does not fit, and up to two for each retry.

## One lagging member switched the retry off

**Cause.** The vote's `attainable_kw` followed the round's version, although only the owner and the home see it.

**Fix.** An owner sends it once the home has certified version 3, in a round of any version.

**Test.** `OldRoundRetryTest`. If either of the two lags, the round still aborts, which that class has as an expected
failure: an older owner's `TAKEN` is final, and an older home never asks again. Answering `IDLE` to an older home would make it
ask forever, because the sibling stays possible, and locked, until this pledge is `TAKEN`.

## Another retry used up a pledge's only retry

**Found by** a model that checked histories against the promises.

**Symptom.** A battery of 20 MW had three shared pledges of 20 MW. Two needed a total of 40 MW. The third had no
condition, and ended as `CAPACITY_TAKEN` in an aborted round.

**Cause.** The home retried the second and the third together. The second took the lock, and the third had no retry left.

**Fix.** Only the first pledge of each resource in a request uses up its retry. Each request still uses one, so retries end.

**Tests.** `EarlyRequestTest.asksAgainForAPledgeThatEarlierRetriesExcluded`, with 2, 3 and 8 such pledges, failed before. Spin's
`early-siblings` has the new rule and passes, but has only two pledges on a resource.

**Considered, not built.** Retrying one pledge at a time needs a new state in which the round misses its target and must not abort.

**Cost.** Up to two round trips for each pledge of the resource.

## A parked round did not retry

**Found by** a model that checked histories against the promises.

**Symptom.** The pledge that took a battery's lock required a paused organization. The round parked, released the lock and
expired, although the battery's other pledge met the target alone.

**Cause.** A retry had to fit beside every possible pledge, also one that could not count until that organization returned.

**Fix.** A parked round retries the pledges that fit beside those that hold among the reachable ones, if they then meet the target.

**Test.** `EarlyRequestTest.asksAgainWhileParkedIfTheLockHolderNeedsAnUnreachableOrganization`.

## A lock that the outcome did not use excluded another pledge

If other pledges met the target, and the missing pledge was shared, the round finalized when its grace ended, and left out both of the battery's pledges. A model that read the
code found the same fault with a cap: an expensive pledge took the lock and became `SURPLUS`, and the cheapest one was `CAPACITY_TAKEN`.

**Fix.** `LockReassignment` computes the outcome with and without such locks. If an excluded pledge would be committed, the round parks, releases only those locks, retries that pledge
and starts its second attempt, all in one block. Parking carries the step from one event to the next, so it needs no new state or message.

**Tests.** `EarlyRequestTest.asksAgainForAPledgeWhoseSiblingNeedsAnUnconfirmedPledge` and `asksAgainForACheaperPledgeThatASurplusLockExcluded` failed before. The history checker now
keeps the votes that a parked round did not release.

**Cost.** Two round trips, or twice the grace if an organization is still silent.

**Still open.** A round does not do this if the second attempt could make it expire, if it has precommitted, or from a later attempt, since one agent could then delay it again and again.
`EarlyRequestTest` has the expected failure.

## An `IDLE` answer let a later round pass

**Found by** a model that checked histories against the promises. The first fix above had caused it.

**Symptom.** A battery of 20 MW had two pledges of 20 MW in one round, and one in a round of lower priority. The second round got it.

**Cause.** The first round's claim did not fit whole, so both early requests left the queue. The other round finalized before they were asked again.

**Fix.** The first pledges of a claim stay in the queue for as long as their sum fits. Any subset of them fits too, so a request after the
deadline would lock them as well, whichever conditions hold.

**Test.** `EarlyRequestTest.locksTheFirstPledgesOfAClaimThatDoesNotFitAheadOfALaterRound`.

A pledge behind one that does not fit still left the queue, and a later round took its capacity. Locking it would let it pass its
earlier sibling if capacity becomes free. Keeping it queued needs a message that tells the owner of the deadline, because the home sends no
`Prepare` for an outstanding request. So the later round's early request now answers `IDLE` too, and both are asked again at their deadlines, for one more round trip.
`EarlyRequestTest.keepsTheCapacityFromALaterRoundIfTheFirstPledgeDoesNotFit` failed before.

A model that tested the core found the same inversion where the first pledge fits, but has a false condition. Its script passes with this fix, on real processes.
