# A restart left the runner's own warning standing

A model that tested the stored schedule found this by reading, and showed it in Java and Python on real replicas.

- **Symptom.** The runner gave `HOME_UNREACHABLE`, and was restarted, as an operator does to replace an expired token. The next run read the feed and gave no warning, so the device's last one stayed until the window ended.
- **Cause.** Only a field in memory recorded that the warning had to be replaced.
- **Fix.** The cursor file has a `warned` line for each such effect. A thread of its own writes it, because the reader is blocked in a request at that time, and no timer may wait for the disk.
- **Rejected.** Repeating the last warning at every start needs no stored line, but sends `CLEARED` for every healthy effect.
- **Test.** The scenario `restart-after-own-warning`, in both languages.
- **Cost.** Argued, not measured: one more write for each outage.

## What stays open

A cursor file of 0.4.0 has no warnings. If one precedes its cursor and still applies, the end of a later outage gives `CLEARED` instead. The window of an effect from before the upgrade bounds that, and a stand-down still ends the effect on time.
No fix was attempted. Reading the feed from its start would restore the warning, but would repeat every agent's history at the upgrade. `RunnerScenarioTest.clearsAWarningThatPrecedesTheCursorOfRelease040` shows it, in the simulation only.
