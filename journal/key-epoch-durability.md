# A key epoch showed before its certificate was durable

**Found by** a model that tested operations.

**Symptom.** All keys were rotated at once, the old files were deleted when every member showed the new epoch, and all replicas were killed
within 250 ms. The organization never certified another block.

**Cause.** The certificate that ends an epoch was only in memory until the archive's next sync. After the crash, only the deleted keys could
have signed that block again.

**Fix.** `EpochEndBarrier` syncs such a block to the archive before anything of it is published. Delaying only the status was rejected: a replica
would acknowledge a change and then show the old key set, from which the commands compute the next change.

**Test.** `KeySetChangeTest.showsAnEpochOnlyOnceTheCertificateThatBeginsItIsDurable` failed before the fix. The finder's scenario passes.

**Cost.** A change of keys or members, and the blocks just after it, wait for one sync of the archive.
