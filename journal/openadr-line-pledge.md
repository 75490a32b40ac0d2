# The adapter declined a line's effect

**Found by** a model that tested the connectors, with no fault injected. A plant's pledge in a `shed` round required a `line`. The
adapter withheld the line's effect and then declined it, so the plant lost its condition. Conversely, a resource that had changed
to `absorb` and pledged to a `shed` round was dispatched with the sign for `shed`.

**Cause.** [The fix for a change of product](openadr-product-change.md) took the round's product for the effect's. A pledge has the
product that its resource had when it was made, and the API did not show that.

**First fix.** A pledge got `other_product`, a bit that the state already stored. With it set, the adapter took the resource's present
product. Two reversed dispatches remained. One needed a change between two products that were both not the round's. A model that tested
the fix found the other: before rules version 3 the adapter could not rely on the bit, and sent a `shed` effect with the sign for `absorb`.

**Fix.** `GetPledge` with `with_product` returns the product itself. The state does not store it, but the archive has the pledge's offer.
`ArchivedOffers` follows the resource's log back from the home's answer to the block that sent the offer. That is exact under every rules
version, and for pledges that an earlier release recorded.

**Rejected.** Storing the product in the state would need rules version 3, and leave every earlier pledge in doubt. Refusing a change of
product while the resource has commitments would break programs that 0.2.0 served.

**Replicas of an earlier release** ignore the parameter. The adapter then sends an effect only if the resource has never changed, or has
the round's product. It withholds the others, and asks again at each read. One case stays wrong there: a resource pledges another product
than the round's, and then changes to the round's. Those replicas report its pledge and its terms as for a resource whose capacity changed, so withholding
it would decline nearly every effect. `EffectProductsTest.takesTheRoundsProductIfTheResourceHasChangedToIt` is the expected failure.

**Tests.** `OpenAdrTest.sendsAnEffectWhoseProductIsNotItsRounds`. `OpenAdrTest.sendsAnEffectOnlyWithTheSignOfThePledgedProduct` and
`OldRulesProductTest` cover the two later faults, and fail without the fix. My first version never ended its read once a doubtful effect was
declined, which `OldReplicaProductTest` shows.

**Cost.** Two fields and a parameter in the API. For an effect whose product is not its round's, one read of each block that has events of
its resource between the offer and the answer, once per adapter process.

**Since 0.4.0** the adapter needs replicas of 0.3.0 or later, so the guess, its wrong case and the two tests of older replicas are deleted. A
replica that reports no product now causes HTTP 503, and a log line that asks for the upgrade.
