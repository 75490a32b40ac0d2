# A round feed that started at `now` skipped updates

**Found by** a model that tested the clients. A round that opened while the first long poll failed over was never
reported.

**Cause.** Each attempt sent `now`, which the next replica resolved to a later position. An empty cursor has the same
fault.

**Fix.** Both `RoundFeed` classes resolve the start with a request that does not wait.

**Test.** `RoundFeedStartTest`, `test_round_feed_waits_only_at_absolute_cursor`.

**Cost.** One more request at the start.

**Runs.** Python got the opening in 2 of 2 runs, and `troth updates` in 1 of 2. The miss was at a load average near 100, where
the command may not have started before the pause. That was not confirmed.
