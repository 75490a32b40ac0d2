# The scrub passed with one history store, or without reading a segment

**Found by** a model that tested history stores on real processes. It found the skipped segment by reading.

**Symptom.** A store was replaced by a symbolic link to the remaining one. The scrub passed, the former store was erased, and one copy was left.

**Cause.** Only an upload probed for two names of one storage. Also, one failed read of a local manifest made the scrub skip that segment, so it could pass without filling a new store.

**Fix.** A pass probes before its first segment, with a key of its own, since the offloader can probe at the same time. A replica with no offloaded segment does not probe.
An unreadable manifest is an error that the pass retries. It also makes the archive verify that manifest, which ends with either a readable one or a missing segment.

**Tests.** `StoreScrubTest.failsIfAStoreIsReplacedByAnotherNameOfTheRemainingOne` and `repeatsASegmentWhoseManifestWasUnreadableOnce`. The process script passed 1 of 1.

**Cost.** One small write and read for each store and pass, and one more small object for each replica.
