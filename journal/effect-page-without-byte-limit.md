# A page of the effect feed had no limit in bytes

A model that tested the API's limits found it. A stand-down of 10,000 effects with a long reason gave one message of 5.3 MB. Notices do not count toward `limit`,
so a gRPC client with the default of 4 MiB could never pass that page.

**Cause.** `FeedPage` counted only entries. **Fix.** It also ends at 2 MiB, like every other page, and sets `has_more`.

**Test.** `FeedPageTest`. **Cost.** More pages for such a burst.
