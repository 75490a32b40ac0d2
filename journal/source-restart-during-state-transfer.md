# A source's restart or removal stalled a state transfer

**Found by** a model that tested the state transfer on processes. Three faults left the receiver of a group of 3 without a vote, although both other members were ready.

| Trigger | Seen | Cause |
| --- | --- | --- |
| The source restarts between two chunks of a page of the live state | The receiver stayed at height 0 for the 150 s that it was watched, and logged nothing | The restarted source answers with the 2 bytes of `unavailable`, and clamps the offset to that size. `SourceClient` dropped a response with another offset before it compared the checksum |
| The source restarts between two pages | No pledge was executed until the history was copied | `SourceSet` removed a source on any `unavailable`, although this one lacked only the live state. A read of the history needs two sources |
| `replica add --replaces OLD` while OLD runs | The same, in 2 of 3 replacements | The first two offers counted, whoever sent them. OLD was revoked a second later |

## The fix

- A response with another checksum restarts its call, whatever its offset. That also covers a receiver that was paused between two chunks until the source had dropped the live state.
- `unavailable` for the live state ends only that download from this source. It stays a source of the history until a renewal fails.
- Only members of the latest key set are asked for offers, counted and selected.
- An attempt ends before its installation if fewer than two sources are left, or if no responsive source has the live state. The replica executes blocks and tries again.

I did not add a timeout for a page. A silent source is already left after 10 s, and I found no other way in which a source answers renewals and never a page.

## Cost

None in speed or format. If one of two sources sends a wrong live state, the attempt now ends, where it used to continue with one source.
A source that is lost or removed after the installation is still not replaced.

## Tests

`StateTransferTest.keepsASourceThatRestartsBetweenTwoChunksOfTheLiveState` and `selectsNoReplacedReplicaAsASource`. Both fail without the fix.
My first form of the second test never ended without it: the simulation runs inside a blocked read, so the test's own timeout is not checked. It now schedules the end of the copy.
