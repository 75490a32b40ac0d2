# Retired keys halted a replica that had been down during their rotation

A model that tested the fixes to peer streams found this by reading, and showed it in the simulation only. A follower
missed a key rotation and restarted, while a peer kept sending it a header that the retired keys had signed. It halted.

[A lagging replica checks no dispute](retired-keys-halt.md), but `GroupMonitor` measures lag against the heights reported
two ticks earlier. After a start those are 0, so for two ticks any replica that hears its group counts as current.

A dispute is now checked only once the replica has reached the latest reported height, or has been current for more than
two ticks. The first condition alone would exempt a follower that always trails slightly under load.

My first test passed without the fix: its follower had no checkpoint, and a replica without a block checks nothing.

Cost: a trailing replica ignores disputes for two more heartbeat intervals. The peer repeats them.

Test: `RetiredKeysTest.doesNotHaltForKeysThatWereRetiredWhileTheReplicaWasDown`.
