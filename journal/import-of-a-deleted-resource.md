# An import refuses a file that names a deleted resource

**Found by** a model that tested closing and escrow on real processes.

**Symptom.** "nothing was imported ... if_version=0, but resource org-01:battery is deleted, and has version 2", at every repeat.

**Cause.** The import took its versions from the listing, which omits deleted resources.

**Fix.** It reads each resource that the listing lacks, in the same batches as its checks, and puts a deleted one with its version. A resource that was created after the listing keeps `if_version` 0, and is refused as before.
Reading only after a refused check would save requests, but needs a second round of checks with its own errors.

**Cost.** A new row takes three requests in place of two. The time was not measured.

**Test.** `ControlRoomCommandTest.importsADeletedResource` failed without the fix.
