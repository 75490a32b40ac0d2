# A lost state file left a controller with two events for one effect

**Found by** the model that wrote the replay, which listed two kinds of id that it could not restore. The model that fixed them found
a third by reading the code.

**Symptom.** After the state file was lost or restored from a backup, the adapter sent a chain's present id and only omitted the
earlier one. A controller that ignores omissions ran both.

| The earlier id depended on | Why the replay missed it | The replay now |
| --- | --- | --- |
| An effect that has since expired | It had only today's effects | Reads the feed again with the threshold of the day before the chain's first unended effect was decided, and replays each day on which an effect expired |
| The order of declines under rules version 1 | It put them all at the end of the history | Cancels every generation at each position; see below |
| An effect that was withheld then | It assumed that every effect had been sent | Also replays the chain without the unsendable effects, and those of homes that have no answered effect |

The file's position now includes the expiry threshold and the unordered declines that it reflects. Without them, every restart with an
intact file would repeat these cancellations. The former position could also be a version 1 decline at the end of the history, which
hid every later effect from the replay.

**Rejected by reasoning.** Cancelling each effect's own id covers no id with a suffix. My first version took every
unanswered effect for possibly withheld, and `OpenAdrTest` caught a needless cancellation.

**Tests.** In `VenSessionTest`: `cancelsTheEarlierIdOfAChainAfterFileIsLost`, `cancelsTheEventThatAFormerlyWithheldEffectAbsorbsAfterFileIsLost`,
and `cancelsEveryEarlierIdAcrossDaysAndUnorderedDeclines`, whose 50 histories also check that a plain restart cancels nothing.

**Generations.** An id hashed the set of declined effects, so k unordered declines gave 2^k ids, and the first replay stopped at 8. An event
is now built from the ordered history alone, and its unordered declines add only their count to its id. They do not split it, because the parts
would need about k² ids. The replay cancels k. `cancelsTheEarlierIdOfAChainWithManyUnorderedDeclinesAfterFileIsLost` fails without that, and the random
histories no longer stop at 8 such declines. Under rules version 1 an event can now have an interval of 0 kW, and an event that had lost an effect
changes its id once at the upgrade.

**The ids of 0.1.0 and 0.2.0** are still among 2^k, because those releases could miss any decline. The replay tries every subset up to k = 8.
Above that it tried only the prefixes, which a restart forgot, so one missed decline left a controller with two events.

| Subsets above k = 8 | Result |
| --- | --- |
| Each prefix with up to one later decline (built) | Correct, but each subset has an id at each position. At k = 22, answering the cancellations took 21 s in the test |
| Each prefix, and each single decline up to k = 22 | Chosen: about k²/2 more ids. `cancelsTheIdOfAnEarlierReleaseThatMissedOneOfManyEndedDeclinesAfterFileIsLost` was the expected failure |

No complete fix exists. A missed read left no trace in the log, the file is lost, and a controller does not list its events. So all 2^k histories give the
adapter the same inputs, and a cancellation must name the exact id. Only omission cancels them all, which the adapter does.
`omitsTheIdOfAnEarlierReleaseThatMissedTwoOfManyEndedDeclinesAfterFileIsLost` is the expected failure.

**Cost.** A second read of the feed at start, only if a current chain has an effect that expired since the file was written. More
cancellations of ids that the controller never had. Two fields in the state file.

The log does have the order of those declines. See [openadr-logged-answers.md](openadr-logged-answers.md).
