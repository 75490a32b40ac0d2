# A key change during a retirement broke the retired peer's stream

**Found by** a model that tested the federation's membership on real processes.

**Symptom.** An organization changed its key set while a peer with 16,000 rounds was `RETIRING`. That peer returned, rejected every slice with `key_epoch is 1, expected 0`, never learned of its retirement, and kept its holds.

**Cause.** `Streams` discards every message to a retiring peer but its declines and `CLOSE`, and so discarded `END_OF_EPOCH`. The later `CLOSE` was certified by keys that the stream had never introduced.

**Fix.** From rules version 5, `END_OF_EPOCH` passes until the stream is closed. That includes a peer that is retiring because it has left.
A refusal of the key set by the API would also have covered version 4, but it races with the block that begins a retirement, and would delay the replacement of a replica.

**Cost.** One message for each key change during a retirement. An organization that still runs rules version 4 keeps the fault, and a stream that is already broken is not repaired: the retired organization's admin must retire the other.

**Test.** `RetirementTest.sendsTheEndOfAKeyEpochToAPeerThatIsStillRetiring` failed without the fix.
