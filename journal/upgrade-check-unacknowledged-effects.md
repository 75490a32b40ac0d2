# The upgrade check failed on a round whose log had grown

**Found by** a model that tested rules version 5, when it ran the upgrade check from release 0.4.0.

**Symptom.** The check stopped with "the bundle of org-01:old has changed", and skipped the final replay, history check and cross-check.

**Cause.** It exports a settled round before and after the upgrade, and requires equal bytes. It never acknowledged that round's effects.
From rules version 4 the home logs a warning for those, and it did so 15 s after the decision, between the exports and under the old release. Both bundles were valid.

**Fix.** The check acknowledges both effects, and exports the round once its home shows that. It still requires equal bytes.

**Test.** `tools/upgrade-check/check_upgrade.py` itself, which CI does not run.

**Cost.** None.
