# A change of product reversed a dispatch

A model that tested the OpenADR adapter found it.

## Symptom

A battery's product went from `shed` to `absorb`. The running adapter sent the `absorb` effect as -30,000 kW. After a restart with
`sign` set for `absorb`, it sent the earlier `shed` effect as +40,000 kW.

## Cause

`sign` belongs to a product, but nothing said which. The adapter read the resource's product at start, and never an effect's.

## Fix

`vens[].product` names the product that the sign is for. `ClientEffectLog` compares it with the product of each effect's round,
and withholds the others ([openadr-unknown-home.md](openadr-unknown-home.md)). The adapter refuses to start with another product
while the state file has a current event.

I rejected two alternatives. Refusing the put while the resource has commitments leaves the first half of the fault: an idle
resource changes its product under a running adapter. Remembering the product in the state file needs no new field, but a lost
file would then bring the reversal back.

## Tests and cost

`OpenAdrTest.withholdsAnEffectOfAnotherProduct` and `VenSessionTest.refusesAnotherProductUntilTheSentEventsHaveEnded`.

A configuration for a product other than `shed` needs one more field. One VEN cannot serve two products at a time.
