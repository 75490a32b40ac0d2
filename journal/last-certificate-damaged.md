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

**Tests.** The three cases of `CertificateRecoveryTest` time out without the fix. `LinkedHeadersTest` covers forged headers. With the fix on the same
base, seed 3768 had the same faults, repaired block 59 and passed.

**Cost.** One new field, `TransferResponse.uncertified_headers`, which older releases ignore. A group without a damaged archive never sends it.

## Blocks that signing again did not repair

A model that tested that fix on real processes found three more cases, each with a dead member and damage on both others.

| Case | Cause |
| --- | --- |
| The key of the block's epoch is deleted | Nobody can sign |
| The block is damaged below both checkpoints | Nobody executes it |
| Over 256 consecutive blocks are damaged | The other replica executes at most 256 ahead, so its chain reaches no intact block |

| Option | Result |
| --- | --- |
| Accept a header that is linked to a later certificate, and nothing else | No help in the second case, where the events are lost too |
| Delete the state and restart automatically | One of the two survivors is down for the whole replay, and its restart needs an operator |
| Let the pipeline run ahead without limit | Unbounded memory, and only the third case |
| Store the header without signatures | Every verifier must look ahead, and a receipt cannot |
| Replay in a scratch store, then sign or link | Chosen |

`BlockRebuilder` collects the inputs from the Raft logs, executes from block 1, and compares the last header with its certified chain. It can then sign a range of any
length for a replica that waits. After 10 s without progress it stores each block with `Certificate.later_headers`, which `Certificates.verify` follows.
Audits, backups, bundles and receipts therefore needed no change.

The fold still discards that field, as release 0.3.0 does, so no rule changed. A slice continues to the next signed block instead. My first draft missed
that a faulty peer could then put invalid `later_headers` on an accepted slice, and so spoil its receipts. They are now removed there too.

The former test of 300 blocks still failed, for two reasons. Requests advanced one height every 250 ms, so the first block's turn came only after 75 s; they now restart
after a rebuild. And its Raft logs of 16 to 64 entries had discarded the inputs. With the default log it passes. The test now keeps the blocks in the second replica's log.

**Linking was too frequent.** At first only a replica whose pipeline waited for a block collected signatures. A block below every checkpoint was therefore linked although
all keys existed. If it had a stream's last message, no slice could carry that message until another followed, and `backup create` of 0.3.0 rejected the archive.
A rebuilding replica now offers its headers in `uncertified_headers` too, and collects the signatures, which members of 0.3.0 also send.
That alone still linked the block if a partition outlasted the 10 s. So only a block of an ended epoch is linked: the epoch's end adds a message to every stream (`BlockRebuildTest`).

**Linking ignored the rules version.** Under version 3 a replica may return to 0.3.0, which rejects such a certificate. `BlockRebuilder` now links only if the
replica's latest block has version 4, whatever the damaged block's own version. Until then the block stays damaged, as in 0.3.0, and the replica keeps collecting
signatures. `LinkedCertificateVersionTest` fails without that condition.

**Limits.** The replay takes time in proportion to the history, and stops if two states do not fit in the heap. Links grow with the square of a range's length, so one has
at most 2,048 headers. The last block of an epoch cannot be linked, because only its signatures authorize the next keys. Verifiers of 0.3.0 reject a linked certificate.
