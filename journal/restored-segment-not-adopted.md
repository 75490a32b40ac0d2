# A segment that was restored from a backup was never adopted by the others

**Found by** a model that tested history stores on real processes.

**Symptom.** Both stores lost a segment. A replica that was restored from a backup uploaded it again, but the others gave 503 for its rounds and failed the scrub, for ever.

**Cause.** A segment's bytes differ between replicas, so the new objects have other hashes. A replica never looked at the published manifest of a segment that it had offloaded.

**Fix.** After a failed read or a lost object, the offloader's next pass reads the published manifest. If it differs, the usual adoption verifies every block in every store,
and only then replaces the local manifest. The scrub that finds the loss still fails, and the next passes.

The first version waited up to a minute for the block after the segment, as the adoption of a missing segment does. If that block's segment was lost too, only the waiting
offloader could have adopted it. It now goes on, and its next pass takes both, the later one first.

Fetching the blocks from the restored replica was not built. It uploads them itself, as a follower after 10 minutes in which the leader has published none of the segments that it waits for.
The process script passed in 1 of 2 runs. In the other, ten restarts never made the restored replica the leader, so it uploaded nothing within the script's 45 s.

**Test.** `StoreScrubTest.adoptsTheUploadOfARestoredSegmentThatEveryStoreHasLost`.

**Cost.** One read of a manifest in each store, for each segment with a failed read, at most every 10 s.

## A restored follower does not upload

**Found by** a model that [changed the timing of restarts](forgery-with-a-majority-of-keys.md#a-survey-before-the-first-block), in the simulation. In
`StoreScrubTest.adoptsTheUploadOfARestoredSegmentThatEveryStoreHasLost` the restored replica led in 8 of 8 seeds, so that test never reached the 10 minutes. As a follower, it had not uploaded the first segment after
16 minutes, while it adopted 15 newer ones from the leader. The only copy of the lost blocks then stayed on its disk until it led.

**Cause.** The start of any adoption restarted the 10 minutes, in two ways that each sufficed. The leader published a newer segment every 50 s. And after about 10 minutes the stores had the lost segments'
manifests again, without their objects, so the follower began adoptions that failed. (By reading, the other replicas' background scrubs had stored them.)

**Failed attempts.** The first fix ignored only the newer segments, and the test still failed. A trace of each pass showed the failed adoptions. The second ignored those too, and failed as well:
a pass that had found a manifest for every segment ended the wait, even if it had rejected them.

**Fix.** The wait restarts only when another replica's upload has passed the verification, and only if that segment is not newer than the one that began the wait. A rejected segment counts as unpublished. A leader that works through a backlog, from the newest
segment to the oldest, still keeps its followers from uploading.

**Test.** `StoreScrubTest.uploadsALostSegmentFromARestoredFollower`, which was the expected failure. It also checks that the follower has not uploaded after 9 minutes. The fix was not run on real processes.

**Cost.** No further read or write in a healthy group.

## Followers uploaded after a store had refused writes

**Found by** a model that read the fix. The simulation confirmed it: after 11 minutes of refused writes, the followers uploaded the backlog without waiting for the leader. Uploads at the same time leave duplicate objects.

**Cause.** The 10 minutes counted time in which the leader could not publish. A waiting follower only reads, so it did not notice.

**Fix.** From the fifth minute of its wait, each pass of a follower writes the probe object to every store. A failure restarts the wait, so the leader has at least 5 minutes once the stores accept writes.

**Test.** `OffloadTest.uploadsEachSegmentOnceAfterAStoreHasRefusedWritesForElevenMinutes`. The fix was not run on real processes.

**Cost** (argued). Nothing in a healthy group. A follower that has waited for 5 minutes writes and reads one small object in each store every 10 s, and a failure delays its own upload by up to 10 minutes.
A store that accepts the probe and refuses larger objects still lets the followers upload.
