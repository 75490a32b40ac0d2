# One deleted resource stopped the OpenADR adapter

A model that tested the connectors found two faults. After a decline and a deletion, the controller got HTTP 503 for good and kept its event. And at its next start
the adapter exited, so no controller was served.

**Cause.** The feed answered 403, which [the former agents' access](former-agent-never-told-to-stop.md) ends. The start read every resource, and any refusal ended it.

**Fix.** A 403 at the start is logged, and the VEN is served. So is a changed product of a VEN that has a state file; effects of the new product are withheld, as
without a restart. A name that never existed still ends the start, since it can only be a typing error. I did not require a state file for the 403, because
the adapter must survive the loss of its directory.

A former agent may not decline, and each poll first logged the due declines, so a stored `optOut` or a lost condition would still have blocked every cancellation.
A refused decline now stays due without failing the poll, and an effect without its condition is cancelled although its decline is refused.

**Tests.** `OpenAdrTest.cancelsEventOfADeletedResourceAlsoAfterARestart`, `keepsAndCancelsEventAfterTheResourceHasDroppedItsSubject` and
`startsAfterAnotherVensResourceIsDeletedOrChangesItsProduct`.

**Cost.** A forgotten `--agent` is an error in the log and HTTP 503 for that VEN, and no longer a failed start.
