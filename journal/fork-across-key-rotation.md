# A second history across a key rotation went unreported

A model that tested the links between organizations returned an organization to snapshots from before a key rotation, and
let it pass the receiver's cursor. The receiver refused the slices, but recorded no conflict, and nobody halted.

The inbox verifies with the latest keys only, so the slices were merely invalid, and an invalid slice caused no dispute.

The receiver now checks an invalid slice against the keys of the epoch that it names, and records a conflict if they
certified messages beyond the cursor. This is a separate method, so the verdicts that the fold computes are unchanged. It
also disputes after every invalid slice. Its latest certificate is not enough when both histories rotated, because the
sender cannot verify it, so successive disputes go through the epochs.

If the second history has keys that the receiver never learned, the sender halts and keeps the evidence, but the receiver
can verify nothing and lists no conflict.

Tests: `FaultyPeerTest.reportsASecondHistoryOfAnEndedKeyEpoch` and `haltsASecondHistoryThatRotatedToOtherKeys`.
