# The simulator's sync undid a bit flip on the device only

**Found by** simulation seed 2360 (`varied`) at f382c2f, and traced by a model.

**Symptom.** A replica halted 247 ms after a start with `The block at height 13 is corrupt in Raft log segment 2`.

**Cause.** The fault is in the simulator. The process had crashed with bytes 3,833 to 4,409 of a segment unsynced, and `corrupt_raft_log` flipped a bit of
byte 4,281. `SimulatedFile.flipBit` changed the cached and the durable contents, but not the queued write. The next start synced the file, which put the
original byte on the device. The start read the device and found a valid log. A later read through the cache found the flipped bit. A kernel writes
the cached page itself, so that fault cannot leave the two different. The replica was right to halt on a record that failed its checksum.

**Fix.** The flip also changes the unsynced writes that cover the byte, so the damage now reaches the device. No check changed.

**Test.** `SimulatedStorageTest.bitFlipInAnUnsyncedWriteReachesTheDevice` fails without the fix.

**Cost.** None.
