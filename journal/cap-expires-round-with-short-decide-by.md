# A cap expired a round whose `decide_by` was two round trips

**Found by** a model that ran suspected faults on processes. Beside a paused owner that was not needed, 18 of 300 capped rounds expired where the same round without a cap finalized. The [earlier fixes](cap-expires-round.md) had reserved time in versions 2 and 3.

## Cause

A capped round waits for every owner until its cutoff, halfway to the limit. By then the needed owner's answer to the early probe was older than two round trips, and the remaining half was shorter than one.

## The fix, in blocks of rules version 5

The wait also ends when some owner's answer is 1.5 round trips old, and fewer than two of its round trips remain. The round then decides on the answers that it has. With a longer `decide_by`, the usual cutoff comes first and nothing changes.

I rejected ending the wait as soon as fewer than two round trips remain. With such a `decide_by` the round would not wait at all, and would call owners in the order of their answers.

## Cost

Under such a `decide_by`, a cheaper owner that answers more than half a round trip after the others is left out. The round trip is an estimate: a link that slows down during the wait can still expire the round.

## Tests

`MeritOrderTest.capExpiresNoRoundThatFinalizesWithoutIt`. `capExpiresSuchRoundsInVersion4` shows that its rounds have the fault.
