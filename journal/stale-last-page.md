# The Java feed took a stale page for the end of the feed

**Found by** a model that compared the manual with itself. The guarantees say that a read shows everything that any replica had reported, unless it sets `stale`.
The changelog said that `EffectFeed` sets it by itself after a full page.

**Cause.** [The continuation](feed-at-a-deadline.md#options) rested on "the feed only grows, so a stale page is as good unless it is empty". That holds for a full page only.
A page that is not full also says that the feed ends there. A lagging replica could return an effect without its decline, which another replica had already reported.
`EffectRunner` reads through the same method. The next poll delivered the notice, so nothing was lost for good. This was not shown on processes.

**Fix.** A stale page is used only if it is full, and so has the entries that a linearizable one would have. Any other is read again.

| Option | Verdict |
| --- | --- |
| Describe the stale read in the manual | A caveat, no fix |
| No stale reads | Right, but each of a common deadline's dozens of pages would wait for the committed blocks again |
| **Use only full stale pages** | Chosen |

**Test.** `EffectFeedTest.readsThePageThatEndsTheFeedLinearizably` failed before the fix.

**Cost.** The last page of a backlog of several pages is fetched twice. Not measured.
