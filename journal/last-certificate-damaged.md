# A group stopped when a block's last certificate was damaged

**Found by** simulation seed 3768 (`production`) at f382c2f, and traced by a model. Of the 10,000 seeds, [2360](bit-flip-undone-by-sync.md) and
[6227](declaration-disk-error.md) failed too.

**Symptom.** Replica 1 waited for a copy of block 59, and replica 2 stayed at certified height 58 of 193 committed blocks.

**Cause.** Replica 3 was gone for good. Replica 2 had halted with an archive that ended at 56, and had block 59 in its Raft log. Replica 1 had a checkpoint at 59
and a flipped bit in that block's record. So the inputs survived, and every certificate was gone. Replica 2 executed the block and needed a second signature.
Replica 1 signed only blocks that it executed, and it never executes one that its checkpoint covers. Each waited for the other.

Two of three disks had lost data, which exceeds the fault model. The simulation damages one archive beyond the model on purpose, and is unchanged.

**Fix.** A replica that cannot answer a repair request sends the headers of those blocks if they wait for a certificate. The requester follows their
hash chain back from its next intact block, or from its chain state, and signs each header that matches. So it signs only what it has certified before, whatever
the sender claims. The sender then has a certificate, and the next repair request gets the block.

**What remains.** A model that tested the fix on real processes saw no wrong signature, and three cases that are still not repaired. Each takes a dead member and
damage on both others. No fix was built for them.

| Case | Cause | Recovery | Expected failure |
| --- | --- | --- | --- |
| The damaged replica has deleted the key of the block's epoch | It cannot sign, and no format lets a later certificate cover the block | None tried. Deleting its `state` directory stops it too | `waitsForTheCertificateIfTheKeyOfItsEpochIsDeleted` |
| The block is damaged below both checkpoints | Neither replica executes it | Delete one replica's `state` directory | `doesNotRepairABlockThatIsDamagedBelowBothCheckpoints` |
| The damaged replica lacks over 256 blocks from that one on | A replica executes at most 256 blocks or 16 MiB ahead of its archive, so the chain has no intact end | Delete its `state` directory | `waitsForTheCertificateIfOver256BlocksAreDamaged` |

**Tests.** The three cases of `CertificateRecoveryTest` time out without the fix. `LinkedHeadersTest` covers forged headers. With the fix on the same
base, seed 3768 had the same faults, repaired block 59 and passed.

**Cost.** One new field, `TransferResponse.uncertified_headers`, which older releases ignore. A group without a damaged archive never sends it.
