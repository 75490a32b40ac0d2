# A retired peer returned and halted the recovered organization

**Found by** a model that tested the operator's procedures, on real processes.

**Symptom.** The survivor of a site lacked a block that a silent peer had received. `recover-site --retire-lost-peer` retired that peer, and the organization finalized new rounds.
When the peer started again, all three replicas halted, and halted again at every start from the stored evidence. No disk had the lost block, so nothing that was confirmed since the recovery could be served.
With two such peers, it also happened after the keys were rotated.

**Cause.** The [option](declaration-beside-a-silent-peer.md) retires the peer because a skipped one would halt the organization, but `RollbackDetector` never read the retirements.
The option's test destroyed the peer, so none returned.

**Fix.** A retired peer's contradicting certificate is logged once, and neither stored nor acted on. A retirement already ended a dispute with retired keys, and the surveys already skipped retired peers.

| Rejected (by reasoning) | Why |
| --- | --- |
| Store the evidence without halting | Each start judges stored evidence at the block where the logs diverge, which precedes the retirement. It would need one more stored marker, and the peer keeps the certificate |
| Exempt only peers that a declaration has retired | The log does not distinguish them, and `organization retire` is the documented step if the declaration's retirement is refused |

**Cost** (argued). An organization that was rolled back unnoticed, and then retires the only peer that saw the lost blocks, is no longer halted by that peer.

**What stays.** A peer that returns in the moment between the recovery and the block with its retirement still halts the group, like any peer that is not retired. The returning peer refuses the continued stream, which
for it is a second history, so it does not learn of its retirement from that stream.

**Test.** `SiteRecoveryTest.servesIfAPeerThatWasDeclaredLostReturnsWithALostBlock`, for both commands and across a restart. Without the fix, both cases halt.
