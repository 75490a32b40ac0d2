# An import's dry run prints the ceiling as the capacity

**Found by** a model that tested the control room's commands on real processes.

**Symptom.** An agent had lowered 40 MW to 10 MW. The admin's dry run printed `40 MW`, and the import left `10 MW (ceiling 40 MW)`. An agent's dry run omitted the ceiling.

**Cause.** The preview was built from the terms that the caller edits, which for an admin are the ceiling.

**Fix.** The preview keeps the limits in force unless an admin changes the capacity, and keeps the ceiling for an agent. Having the server's check return the resulting resource would state that rule once, but a replica of 0.4.0 would not answer with it.

**Cost.** None.

**Test.** `ControlRoomCommandTest.previewsWhatAnImportLeaves` compares the preview with `resource show` after the import. Four of its first five cases failed without the fix.
The first fix inferred the role from the edited terms, and so missed the ceiling that an agent's first reduction creates; that is the sixth case.
