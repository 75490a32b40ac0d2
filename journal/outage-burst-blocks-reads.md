# A burst of outages blocked every read

A model that tested the API's limits found it. Beside 50,000 open rounds, one agent reported outages of 2,000 devices, and no replica answered a read for 70 s.

**Cause.** Each outage sorted all live rounds on the fold thread, which took about 120 ms, and all of them waited in the fold's one queue of queries, ahead of the feed's
reads and the renewal of the token lease.

**Fix.** `ScanQueue` admits one such scan at a time, and tokens take turns, so another read waits for at most one. The scan sorts only the overlapping rounds that have an
unfinished pledge of this organization. An index of pledges by resource would make the scan unnecessary, but deferred effects have none, and it would cost memory for every pledge.

**Test.** `ScanQueueTest`. With real processes the same burst delayed another agent's effect by 0.4 s (one run).

**Cost** (argued). A replica's outages are serial until their declines, and each still visits every live round.
