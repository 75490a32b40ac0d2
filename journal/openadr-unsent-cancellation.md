# An answer consumed a cancellation that was never sent

A model that tested the clients found it.

After a lost state file, the adapter derives cancellations from the log, and gave each the placeholder number 0. A delayed `optIn`
to version 0 of the live event matched it. The adapter dropped the cancellation as answered, and the controller ran a declined effect.

The placeholder is now -1, which no answer can carry. `VenSessionTest.takesNoAnswerForThatOfACancellationThatWasNeverSent` shows
it. My random histories missed it, because their VEN never answered across a restart. There is no cost.
