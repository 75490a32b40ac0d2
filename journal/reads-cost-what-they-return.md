# Reads that cost far more than they returned

Two reads of release 0.5.0 grew with something other than their result. Both were found by loading one organization far beyond the benchmarks, and profiling.

All figures are from real processes on loopback. Three cores held the replicas and a Python driver, on a 32-core machine whose load average was 40 to 190. Each is one run unless
a cell has several, and the versions did not alternate. So trust the ratios and the CPU times.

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

One organization had 67 resources with 24,000 ended effects each, and a warning for each effect. That is two days at the exchange's peak.

| | 0.5.0 | Now | Gained by |
| --- | --- | --- | --- |
| One resource's active effects, median | 1,791 ms | 7, 8 ms | The index |
| An outage report, median | 1,723 ms | 23, 29 ms | The index |
| The same on a new resource | 17 ms | 17, 18 ms | |
| Other agents' slowest effect beside twenty reports | 12,704 ms | 45, 15 ms | The index |
| The same beside twenty reads of a resource's whole history | Not run; a report was such a read | 48 ms | The second executor |
| The console's first read | 848 MB in 20 s | 59 KB in 14 ms | `window_start` |

The second figure of a cell had five cores. Those twenty whole histories still take 36 s, because each entry costs a chunk. A runner without a cursor file reads so, to decline what it has missed.

**One failure.** I started the index only at a start and after a checkpoint. An empty replica copied its state from two of 0.5.0, stayed idle, and still took 3 s for the console's read
half a minute later. The index now starts when the copy ends, and that read took 0.23 s directly after the replica was ready, and 0.03 s later. Release 0.5.0 opened and wrote a store that this one had indexed.

**Costs.** Each replica decodes each entry once more. After a state transfer it indexes the whole history again, and reads are as slow as before until then.

## The round feed

**Problem.** Every new reader made the fold build a view of each open round, and every page was encoded by reflection again.

`OpenRoundIndex` loads the open rounds once, by topic, and each later reader first applies the feed's updates since then. An index that each block maintains would put 50,000 removals into a
gate closure. This one is dropped after 30 to 60 s without a new reader. All readers get the same update objects, so `RoundPageEncoder` caches their JSON and protobuf by identity.

A cache of whole pages was not built: one opening shifts every later page, and each reader has its own cursor.

| Replicas' CPU time, in ms for each MB | 600 agents start beside 50,000 open rounds | 600 agents follow 5,000 openings |
| --- | --- | --- |
| Before | 26.8, in 75 s | 44 |
| The index and the shared encodings | 5.1, in 20 s | 28 |
| Also shared rows and `PageThrottle` | 4.4, in 20 s | 14 |
| A static file on the same connections, in those runs | 2.5, 2.7, 1.9 | |

The last column includes opening the rounds. **I thought that the second row was enough, and 4,000 agents then failed** to follow the openings within 120 s. I read two causes in the code, and fixed both at once.
A reader more than 1,024 updates behind parsed its own copy of each stored row, so it shared no encoding. And about 200 pages filled the pool of unread responses, after which each
page was built, refused and requested again. Parsed rows are now cached, and large pages wait in turns while half of that pool is in use.

4,000 agents then started at once at one organization. Following the openings with 4,000 was not run again.

| Filter | Sent | Last agent | CPU time | Other agents' effects, p99 |
| --- | --- | --- | --- | --- |
| Matches nothing; the replicas were cold | 0 | 8 s | 17 s | 497 ms |
| One of 50 products | 0.9 GB | 12 s | 21 s | 851 ms |
| None | 48 GB | 137 s | 267 s | 266 ms |

The three cores were saturated and the load average was 160 to 180, so these runs do not show that the delay stays under 250 ms. In each, two or three of the unrelated probe rounds refused their pledge or their opening.

**Cost.** The feed has no update when a round starts closing, so a round that was loaded while open is listed until its outcome. An organization without a shared pledge has always seen it so.

## The rounds of a silent owner

When an owner stops answering, its home reads each of their rounds from the store to warn. A probe is overdue 2 s before that, so `RoundPreloader` reads them then, between blocks and within
an eighth of the free heap budget. It needs a block in those 2 s, which an organization with that many rounds has.

With 40,000 rounds on real processes, the time from the first warning to the last was 13.7, 2.4, 10.2 and 1.7 s with it, and 5.9, 4.1, 9.1 and 2.2 s without. The first and third followed a restart.
That is noise, so I replayed the log of those eight pauses both ways, and measured the fold's CPU time in the blocks that warn. Every header was the same.

| | Median | Range |
| --- | --- | --- |
| Without | 1,259 ms | 1,039 to 1,377 |
| With | 932 ms, and 326 ms ahead | 732 to 1,281 |

A quarter of the work moves ahead. The rest is evaluating and logging each round. A peer's failover can cause the reads needlessly.

## What remains

- An outage report still visits every live round on the fold, for the pledges that have no effect yet.
- One archive's replay cannot use more cores: its serial fold is the slowest stage by far, and an archive has no state from which a later range could start.
