# After an old state file, an event's number stayed below the controller's

A model that tested the clients found it.

A VEN answered a repeat, so it held a Unix-time number. The adapter then restarted on a file from before that repeat: a backup, or what
failed writes had left. It sent an added effect as number 1, and never higher, because the pledging agent had acknowledged it. The VEN stayed at
40 MW of 50, and its `optOut` got 450 for good. Numbers were raised after a lost file, but an old file looks like a current one.

Now every change of an event that is older than the process gets the Unix time. So does an answered event that the file lacks, and one whose
VEN names a higher number than the stored one. An answer to such a number counts if it can denote only the current effects. Otherwise it
gets 450, and the new number asks for another answer. The cost: after a restart, the next change of an older event is no step of 1.

`VenSessionTest.numbersAChangeAboveARepeatThatAnOldFileLacks`, `logsAnOptOutToARepeatThatAnOldFileLacks` and
`requestsAnotherAnswerIfAnOptOutToAnUnstoredRepeatFails` fail without the fix.
