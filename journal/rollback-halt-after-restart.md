# A restart undid the halt for lost blocks

A model that tested the links between organizations restored an organization from old disks, saw it halt, and started it
again with its peer cut off. It served, and called a round aborted that the peer had as finalized.

The proof was in `evidence/`, but only a peer's dispute led to a check.

At a start, `RollbackDetector` now compares each stored certificate of its own organization with the log. The checkpoint
can precede the contradiction, so one check at the start is not enough: the comparison continues with each certified block,
on the publishing thread, until the log contains the certificate or cannot contain it. Halting on the mere presence of the
file would have stopped a correct data directory into which an operator had copied the evidence.

Cost: one archive read per stored cause at a start.

Test: `FaultyPeerTest.haltsAgainAfterARestartWhileThePeerIsUnreachable`.
