# Ended tokens filled the heap

A model that tested the API's limits found it. After 140,000 tokens of 60 s at a heap of 160 MB, no replica could start.

**Cause.** A name and a secret can never be used again, so the fold, the verifying stage and the API each kept every token in memory, uncharged.

**Fix.** The store already had each token by name.

- `TokenRows` keeps only the rows that the store lacks, and a cache of 16,384. The verifying stage does not know which checkpoint is stored, so a row is
  evicted once the store returns an equal one. A row never returns to an earlier value, which makes that safe.
- `TokenTable` keeps the valid tokens, charges them, and drops an ended one once it is stored. It reads the store only to say why a token is refused, never to accept
  one, because a state transfer writes rows before it has verified them.
- Valid tokens are limited to an eighth of the heap. I first meant to refuse tokens when the common budget is exhausted, but then many rounds would lock agents out
  at their next rotation. An idle organization writes no block that would end a token, so a request passes the limit if a token has expired by the group's clock.

The hard part was the test for a reused secret, which the frozen rules make over all tokens, without a row by hash.

| Option | Verdict |
| --- | --- |
| The API's rows by hash | They are outside the digest, an audit lacks them, and a state transfer omits them |
| A Bloom filter of fixed size | Ends in a scan for every registration |
| 8 bytes of each hash, and a scan on a match | Exact, but still up to 1.7 GB a year for 4,000 hourly tokens |
| **A row by hash from rules version 5, and those 8 bytes for earlier tokens** | Memory stops growing at the activation, and nothing is migrated |

My first version asked the leader about every secret that was not in memory, so a replica without a quorum gave a revoked token 503 and not 401.
`ApiScenarioTest.restartedReplicaAuthenticatesWithoutAQuorum` caught it. The store is now read first, on an executor of its own.

**What remains.** A start still reads every token's row. After a state transfer, the secret of an ended token from before version 5 gets the 401 for an unknown token.

**Tests.** `TokenRowsTest`, `TokenTableTest`, and `TokenRotationTest.endedTokenKeepsItsNameSecretAndListingAfterItHasLeftMemory`.

With real processes at 160 MB, 260,000 tokens of 15 s were all accepted, and the group served before and after a restart (one run). With tokens of 60 s, the limit refused some after 24,000.
Charging the admin's one token made `SmallHeapTest` refuse its first round, so the first MiB counts as part of an idle replica's heap.

**Cost** (argued). One more row for each token. A few reads of the store for each registration, and one for a caller that is not cached.

**A regression of the first version.** The cache kept no misses, so every command of a caller without a row read the store: 1,004 reads in `LargeRowTest.executesRepeatsOfOpenRoundWithOneReadOfEachRow`.
Caching every miss fixed that, and failed `HeapChargeTest`, whose 2,000 agents have no rows. It now remembers only the last miss. That test expects 5 reads in place of 4, because the token's row is no longer resident from the start.
