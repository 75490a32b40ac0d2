# `cross-check` missed a double count of an abandoned grant

A model that read the audit's code suspected it, and a planted fault confirmed it: 60 kW were granted to an abandoned round and 50 kW committed to another, of a capacity of 100 kW, and the audit passed.
The runtime itself keeps such a grant consumed.

**Cause.** The audit counted the kW that a grant consumes at its end only as far as pledges had been declined. That is all of them in a decided round, but an abandoned one consumes its whole grant.

**Fix.** It also counts the part that no decline of the round can account for. Counting the whole grant would accuse an honest owner that lowered its capacity after a decline.

**Test.** `AbandonedGrantAuditTest`.

**Cost.** One number for each round and resource that has a declined shared pledge, in the audit's memory.
