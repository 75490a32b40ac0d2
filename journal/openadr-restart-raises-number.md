# A restart modified every event that had ever had a warning

Found by a model that tested the [fix for warnings](openadr-warnings.md), on real processes. No release has the fault.

A running event had number 0 under release 0.4.0, and a warning that had been cleared. The upgrade raised its number, and so did the next restart, with no change of content.
A controller may restart its dispatch at a modification, or [refuse it](openadr-refused-warning.md).

The sent warnings were not stored, and a cleared warning counted as different from none. The state file now has them, and the two are equal, so a warning that is cleared between two polls modifies nothing either.

Tests: `EventUpdateTest.keepsTheNumberAtARestartIfTheWarningIsUnchanged` and `keepsTheNumberIfAWarningIsClearedBeforeItIsSent`.

Cost, argued: one more list in the state file. If an old copy of the file is restored, the controller can keep a cleared warning in its comment until the next modification.
