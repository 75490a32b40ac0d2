# A replica with a stalled disk stayed ready

Two models, testing replication and client histories, blocked every sync of a leader. The others replaced it, but it went on reporting
itself as a ready leader, and its reads got no answer in 30 s.

Both the status and the timeout of a read were computed on the thread that was blocked in the sync.

`ProgressMonitor` now runs on an executor that touches no disk. Every 250 ms its `Watchdog`s queue an empty task on the Raft, fold, publish,
archive and checkpoint executors. If the Raft log has not run its task for 2 s, or another executor for 5 s, the replica is not ready and says which
one it is. Requests that wait for that executor fail with `UNAVAILABLE`. I did not use the age of the last status, because after a pause of
the whole process that is old too. `StallTest.readAtAStalledLeaderFails` shows the fix, and `pauseOfTheWholeGroupIsNoStall` the difference.

The cost is one more thread, 20 empty tasks a second, and a map entry for each request in progress. A read behind a block whose fold
takes over 5 s now gets 503 where it used to wait.
