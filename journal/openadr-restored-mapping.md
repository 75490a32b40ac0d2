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

## A controller that ignores a cancelled id

The restored event keeps its id, so such a controller never runs it. An earlier fix sent it again with the suffix `~r` after 15 s without an
answer. A model that tested that fix on real processes deleted the state file and declined the effect, and the `~r` id was only omitted. The
dispatch was also 15 s late.

The suffix is gone, and every id derives from the log again. The log has no trace of a change of resource, and a backup from before the change
equals an intact file. So a replacement id is safe only if every restart cancels every possible one. That would in turn stop a controller
that runs the replacement.

`RestoredIds` now counts the versions of a restored id that get no answer. After three, 15 s apart, and once the event has begun, the adapter
declines its effects and cancels it. The log then agrees with the controller, and dependents get their notices.

The tests are `cancelsARestoredEventThatWasAnsweredLateAfterFileIsLost`, `declinesARestoredEventThatTheVenIgnoresOnceItIsDue` and
`keepsARestoredIdThatTheVenAnswers`; the first two fail without the fix. The cost: such a controller loses the effect instead of running it late, and so does one that needs over
45 s to answer a restored event that has begun. It was not run with a real controller that ignores ids.
