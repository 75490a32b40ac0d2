# The upgrade check failed on a reworded verdict

**Found by** a model that tested rules version 3, when it ran the upgrade check from release 0.1.0.

**Symptom.** The check stopped with "the old files verify or replay differently", and skipped its later steps.

**Cause.** It compares the two releases' verdicts as text, and `audit verify` now describes a bundle's last height in
other words. The outcome, the counts, the height, the time and the replayed hashes were equal.

**Fix.** The check maps the new phrases to the old one, and still compares every value.

**Test.** `tools/upgrade-check/check_upgrade.py` itself, which CI does not run.

**Other attempts.** None.

**Cost.** None.
