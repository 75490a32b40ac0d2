# Three of 10,000 simulation seeds fail (open)

They failed at f382c2f, and still do. None is traced to its cause, and neither the faults nor the checks were changed.
`ScenarioTest.failsWithAnUntracedFault` repeats them.

| Seed | Failure | What is known |
| --- | --- | --- |
| 3768, `production` | One replica waits for a copy of block 59, and another stays at height 58 | Both had their archives corrupted, and the third was then decommissioned before any key set change. **A certified block may be lost.** The faults may instead exceed the fault model |
| 2360, `varied` | A replica halts for a corrupt block in its Raft log | It had lost its disk, and had started 247 ms earlier. That kind of halt restarts the replica |
| 6227, `varied` | A request fails with the simulator's `ProcessKilled` | The replica lost power during a write, so the simulator may be delivering a dead process's answer |
