# The checker dropped votes that a parked round kept

A model that ran simulation seeds 301 to 600 got one failure: the checker said that a round of seed 580 had finalized with 10 kW confirmed,
below its target of 30 kW.

The round's events showed that the outcome was right. It parked, and started its next attempt with the very next event, because its `READY` and
`IDLE` pledges met the target. The protocol puts that rule before the release, so a lock of 20 kW was held throughout. The checker instead
took `parked` itself for the release of every `READY` vote.

It now restores those votes if an attempt directly follows the parking. Removing its rule altogether would have hidden a round that stays
parked without releasing. `ParkedVotesTest` covers both, and the case of the direct attempt fails without the fix.
