# A restart left the runner's own warning standing

A model that tested the stored schedule found this by reading, and showed it in Java and Python on real replicas.

- **Symptom.** The runner gave `HOME_UNREACHABLE`, and was restarted, as an operator does to replace an expired token. The next run read the feed and gave no warning, so the device's last one stayed until the window ended.
- **Cause.** Only a field in memory recorded that the warning had to be replaced.
- **Fix.** The cursor file has a `warned` line for each such effect. A thread of its own writes it, because the reader is blocked in a request at that time, and no timer may wait for the disk.
- **Rejected.** Repeating the last warning at every start needs no stored line, but sends `CLEARED` for every healthy effect.
- **Test.** The scenario `restart-after-own-warning`, in both languages.
- **Cost.** Argued, not measured: one more write for each outage.

## A cursor file of 0.4.0

- **Symptom.** Such a file has no warnings. If one preceded its cursor and still applied, the end of a later outage gave `CLEARED` instead. It was shown in the simulation only.
- **Fix.** An active effect that the file lacks gets an `unread` line, until the feed warns of it. If the runner must replace its own warning of such an effect, it first reads the feed from its start with a second cursor,
  one page between two polls, and takes only those effects' warnings. The device keeps `HOME_UNREACHABLE` until then.
- **Rejected.** Resetting the cursor repeats every agent's history at the upgrade. Reading the history at each start would delay acknowledgements, because a new file with an empty schedule looks like one of 0.4.0.
- **Test.** The scenario `outage-after-0.4.0-cursor`, in both languages.
- **Cost.** Argued: one read of the resource's feed after an outage, if a live effect is from before the upgrade or was issued while the runner was down.
