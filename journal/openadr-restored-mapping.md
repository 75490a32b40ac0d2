# A controller that returned to its first resource ran the wrong events

A model that tested the adapter's fixes found it, by reading the code and then on real processes.

## Symptom and cause

A controller's `resource` went from `north` to `south` and back, as when an operator undoes a mistake. It then kept the event of
`south`. The event of `north` came with number 0, below that of its cancellation, so it stayed cancelled although the log had it
acknowledged. [The earlier fix](openadr-remapped-controller.md) left the certificate in the file of `north`, so the return looked
like a plain restart.

## Fix

The certificate hashes now move from the former file to the new one, which is written first. A return therefore imports the
cancellations and raises every number. Only removing the hashes would lose the cancellations after two changes without a poll.

## Tests and cost

`VenSessionTest.restoresTheEventsOfAResourceThatTheVenReturnsTo` fails without the fix.
`cancelsTheEventsOfTheFirstResourceAfterTwoChangesWithoutAPoll` covers the second case. A change of resource costs one more write.
The restored event keeps its id, so a controller that ignores an id for good after its cancellation does not run it.
