# Reads that cost far more than they returned

Two reads of release 0.5.0 grew with something other than their result. Both were found by loading one organization far beyond the benchmarks, and profiling.

## Effects that have not ended

**Problem.** `active=true`, which outage reports and the runners' start use, read a resource's effects from position 0, and decoded a chunk of 64 entries for each.
It did so on the executor that answers every agent's poll. The console read the organization's whole feed.

| Option | Result |
| --- | --- |
| Index rows by resource and window end, stored with each checkpoint | Not built. Replicas verify a state transfer by a sum over all projection rows, so an upgraded replica would disagree with one of 0.5.0, and later with each that was upgraded at another height |
| Derive the list from the state | Not built. A finalized round is retired to the store, and a resource names only some of its rounds |
| The position of the oldest unended entry | Not built. One effect for next month makes every reader scan a month |
| **Runs of positions with their window end, local to each replica** | Chosen |

A block's effects are ordered by round, and rounds share their windows, so runs are few. `WindowIndex` builds them from the stored chunks, in the background after each checkpoint. No block waits for it.
It only ever excludes positions: whatever it has not reached is a candidate, and the page tests each entry. So one path serves a restart, a state transfer and a directory of an earlier release, and the answer
never depends on its progress. It saves one local row after each 262,144 entries, and merges neighboring runs above 131,072, which bounds it to 3 MB.
A reader intersects the runs with the existing index by resource.

Separately, a page now has a budget of 16 store reads on the polls' executor. It then continues on another, where tokens take turns of 128 reads.
I first meant to choose the executor by the cursor's distance from the feed's end, but at a common deadline every live agent is far behind.

**Costs.** Each replica decodes each entry once more. After a state transfer it indexes the whole history again, and reads are as slow as before until then.

## The round feed

**Problem.** Every new reader made the fold build a view of each open round, and every page was encoded by reflection again.

`OpenRoundIndex` loads the open rounds once, by topic, and each later reader first applies the feed's updates since then. An index that each block maintains would put 50,000 removals into a
gate closure. This one is dropped after 30 to 60 s without a new reader. All readers get the same update objects, so `RoundPageEncoder` caches their JSON and protobuf by identity.

A cache of whole pages was not built: one opening shifts every later page, and each reader has its own cursor.

**Cost.** The feed has no update when a round starts closing, so a round that was loaded while open is listed until its outcome. An organization without a shared pledge has always seen it so.
