# `troth show` and the console hid an expired acknowledgement

**Found by** a model that tested the clients on real processes.

**Symptom.** After a runner died, `troth show` at its organization warned of "no acknowledgement from org-02" above rows that all said `ACKNOWLEDGED`. The operator could not tell which plant was at risk.
The console showed a green "Acknowledged".

**Cause.** Rules version 5 added `acknowledgement_expired` and warnings for unreachable owners. Only the OpenADR adapter read the field, and the warnings kept the wording of version 4.

**Fix.** The command and the console mark the pledge, and the warnings name all three causes. `ConsoleEffectsTest.showsAnExpiredAcknowledgement` checks both on real processes.

**Cost.** The summary's text changed, so a script that matches it must follow. `--json` is unchanged.
