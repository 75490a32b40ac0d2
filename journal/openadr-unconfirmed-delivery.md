# An effect in delivery is declined if its controller does not answer again

Found by a model that reviewed the journal, by reading. Reproduced in process, and still open.

A controller runs an event that a second effect has extended, and whose first effect has ended. The state file is lost, and the log has no `optIn` that names the extended version.
The event may therefore have ended at the controller, which may ignore its id. The adapter repeats it three times, gets no answer, and declines the second effect after 45 s.
The controller was delivering it. It gets the cancellation, and the dependents get notices.

The cause is the [rule for doubts](openadr-logged-answers.md#design). A controller that delivers in silence and one that ignores the id send the same polls. Without the decline, the second kind
leaves power assured that nobody delivers, which is worse. A fix needs other evidence, such as the controller's reports, or a way to withdraw an acknowledgement without a decline. Neither was built.

Expected failure: `EventUpdateTest.declinesAnEffectInDeliveryIfTheVenDoesNotAnswerAgain`.
