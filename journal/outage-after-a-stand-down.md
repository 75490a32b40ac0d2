# An outage after a scheduled stand-down declines the running effect

**Found by** a model that tested the clients on real processes.

**Symptom.** A round of two hours was to end after 40 minutes, and a plant booked maintenance from the 60th. Its running effect was declined at once, and its dependents lost their condition.

**Cause.** The outage was compared with the round's whole window.

**Fix.** It is compared with the window up to the stand-down, for effects and for standby. A stand-down can only move earlier, so that comparison cannot become wrong later.

**Cost.** The capacity stays committed until the stand-down, so a derating for the maintenance is refused until then.

**Test.** `OutageTest.keepsWhatAStandDownEndsBeforeTheOutage` failed without the fix.
