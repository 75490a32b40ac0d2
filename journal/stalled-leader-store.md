# A leader with a stalled store kept leading

Two models found this, one that tested replication and one that checked client histories. They blocked the syncs of the leader's archive
or state store, and left its Raft log alone. After some 260 blocks every write got 503, with no election, and all replicas were ready.

## Cause

The leader's pipeline fills, it certifies nothing, and it stops proposing. The only rule for a handover needed an archive lag of 1,024
blocks, which a leader that has stopped proposing never reaches.

## Fix

A leader now hands over if it has not certified, within 2 s, what a fit follower has archived. The comparison with a follower keeps a block
that is slow everywhere from causing an election. It uses the archive height that earlier releases already report. The 2 s are counted
in ticks, so a pause of the process is not a stall. I chose 2 s over 1 s so that a busy machine elects no more often than before.

`StallTest` stalls each of seven threads, on the leader and on a follower. All 400 writes must succeed at the first attempt, the stalled
replica must not be ready, and a follower's stall must cause no election.

## Cost

Writes wait for a little over 2 s once the pipeline is full. A store that stalls only on the leader is not acted on before that.
