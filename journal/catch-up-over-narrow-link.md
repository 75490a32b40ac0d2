# Catch-up never ended over a narrow link

A model that tested replication restarted a follower that was 6 MB behind, on 5 Mbit/s. After 90 s it had received 53 MB and was not ready.
The leader repeated a batch of 4 MiB every 200 ms, and then closed the link because its heartbeats were stuck behind those copies.

## Fix

While a batch is in flight, `CatchUpWindow` replaces each repetition with an empty append that follows the batch. Its acceptance
acknowledges the batch, and its rejection proves the loss, so no timeout has to guess. The receiver of a partial frame reports its
progress every 100 ms, which keeps the link open and counts as a Raft heartbeat on both sides.

`SlowGroupLinkTest` runs 256 kbit/s, 5 and 100 Mbit/s at round trips of 1, 250 and 1,000 ms. It allows 110% of the backlog's bytes, and
twice their time plus 30 round trips.

## What failed

- Suppressing repetitions alone passed none of the nine cases.
- With the progress notices, 6 MB still took 14 MB: the first batch went out three times to a follower that had just started. After a lost
  connection or batch, the leader now sends entries only once an empty append has been accepted.
- The changed schedule made `BlockTransferTest` miss its limit at a round trip of 1 s. I blamed the link's timeout, wrongly. One late
  response had moved the transfer to another replica, where it began again at 16 KiB a response. It now returns to a replica that supplies the block.

## Cost

A leader whose own link is narrow is no longer deposed by the timeouts, and serves as fast as that link allows. A receiver of an earlier
release sends no notices, so a frame to it must still arrive within the link's timeout.

## Recovery answers took most of the link

`SlowGroupLinkTest.followerCatchesUpWithoutRepeatedEntries` began to time out at 256 kbit/s when the members' reports grew by 12 bytes, and the reports were blamed. A model that reviewed that change counted
the bytes by channel. The reports took 0.8 of the link's 32 kB/s, and the answers of the recovery handshake 19 kB/s: a restarted replica asked every member each 50 ms until it had
caught up, and each answer has a key set. So 6 MB took over 390 s instead of 190 s, and the test had passed by a narrow margin.

A replica whose handshake has ended, and which has heard from a recovered majority, now asks every 500 ms after the first 5 s. The test is unchanged. The cost is that such a replica hears of
a lower bound or of an operator's declaration up to 450 ms later.
