# A segment that was restored from a backup was never adopted by the others

**Found by** a model that tested history stores on real processes.

**Symptom.** Both stores lost a segment. A replica that was restored from a backup uploaded it again, but the others gave 503 for its rounds and failed the scrub, for ever.

**Cause.** A segment's bytes differ between replicas, so the new objects have other hashes. A replica never looked at the published manifest of a segment that it had offloaded.

**Fix.** After a failed read or a lost object, the offloader's next pass reads the published manifest. If it differs, the usual adoption verifies every block in every store,
and only then replaces the local manifest. The scrub that finds the loss still fails, and the next passes.

The first version waited up to a minute for the block after the segment, as the adoption of a missing segment does. If that block's segment was lost too, only the waiting
offloader could have adopted it. It now goes on, and its next pass takes both, the later one first.

Fetching the blocks from the restored replica was not built. It uploads them itself, as a follower after 10 minutes in which the leader has published no segment.
The process script passed in 1 of 2 runs. In the other, ten restarts never made the restored replica the leader, so it uploaded nothing within the script's 45 s.

**Test.** `StoreScrubTest.adoptsTheUploadOfARestoredSegmentThatEveryStoreHasLost`.

**Cost.** One read of a manifest in each store, for each segment with a failed read, at most every 10 s.

## A restored follower does not upload

**Found by** a model that [changed the timing of restarts](forgery-with-a-majority-of-keys.md#an-attempt-a-survey-before-the-first-block), in the simulation. It is open. In
`StoreScrubTest.adoptsTheUploadOfARestoredSegmentThatEveryStoreHasLost` the restored replica leads in 8 of 8 seeds, so that test never reaches the 10 minutes. As a follower, it had not uploaded the first segment after
16 minutes, while it adopted 15 newer ones from the leader. The only copy of the lost blocks then stays on its disk until it leads.

**Failed attempt.** Each adoption restarts the 10 minutes, even that of a newer segment. Restarting them only for an awaited segment changed nothing, so that is not the whole cause.

`StoreScrubTest.uploadsNoLostSegmentFromARestoredFollower` is the expected failure.
