# The console misleads after a call of standby, a stand-down or a retirement

**Found by** a model that used the console in Chromium as a control room would.

| Symptom | Cause | Fix |
| --- | --- | --- |
| Enter after the reason in "End round…" stopped every plant at once | An empty time meant now, and only a cut placeholder said so | The prompt needs a time or the word `now` |
| "Report energy…" always gave an operator 403, and was offered before the window | The button was hidden only from auditors | It is shown to agents and admins, from the window's start |
| After another user's report, every attempt failed until the prompt was reopened | The prompt kept the version that it was opened with | It shows the other value, and the next attempt replaces that |
| "Remaining 100 MW, Of 60 MW committed" | The note omitted the calls | It adds the called power at the home, and says elsewhere that calls are included |
| A participant saw no sign of other pledges' losses once standby was called | It derived them from `called_kw`, which only the home has | It says that such losses may exist |
| A stood-down round showed a red notice of lost pledges at a participant | The stand-down's declines counted as unlisted losses | The notice ends at the stand-down |
| The list showed "stood down" although an owner had not confirmed that | Only the round's page read `stand_down_unconfirmed` | The list shows it, and names the owner |
| A retired home was "link unknown", and missing from the federation page | The status omits retired organizations from `peers` | Both read `retirements` |
| The review said "Cap: None" for a round with only a maximum | It did not apply the default | It shows the maximum |
| Cancelled effects pushed live deliveries to later pages | They were sorted by start alone | They come last. Hiding them was rejected, because an operator must see that a plant should stop |

**A refusal that only the server can make** was shown with the API's field names, UTC and milliseconds. `round-refusal.js` restates it with the form's titles, its time zone and seconds. Repeating the server's
checks in the form was rejected: they depend on the rules version and on block time, and would exist twice. The test is `ConsoleStandbyTest.showsARefusalInTheTermsOfTheForm`.

**Cost.** Ending a round now takes one more field. `ConsoleContingencyTest` had pressed Enter after the reason; it now expects the refusal, and then types `now`.

**Tests.** `ConsoleStandbyTest`, `ConsoleContingencyTest` and `ConsoleRetirementTest`, in a real browser. Their new assertions were not run against the old scripts.
