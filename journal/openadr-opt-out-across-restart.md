# An optOut that crossed a restart was discarded

A model that tested [the fix for a restart](openadr-restart-decline.md) found it, in 3 of 3 cases. No release has it.

An acknowledged effect overlapped a withheld one, and the adapter restarted with intact files. The controller polled, and then opted out of the number that it had held.
The reply was 450, and the effect stayed `ACKNOWLEDGED` unless the controller also answered the new number.

The start raised the event's number as if its content had changed, and forgot the stored one. That number now still denotes the equal content, which costs nothing.
`VenSessionTest.logsAnOptOutToTheNumberBeforeARestartIfTheEventOverlapsAWithheldEffect` failed without the fix.
