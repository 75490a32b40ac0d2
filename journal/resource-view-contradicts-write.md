# A resource's view and check contradicted what a write got

| Found by | Symptom | Cause | Fix |
| --- | --- | --- | --- |
| A model that tested the API | In an idle organization, `check` refused a put that succeeded, and the view listed an ended holder and budget | Both used the last block's time, and an idle leader proposes no block | They use the later of that and the group's clock |
| A model that tested the closing | After pruning, `free_kw` was the whole capacity for a window in which every pledge is refused | The view lacked admission's test of the window's start | It is 0 for such a window |

Concurrent reads share one snapshot for each block, so the clock is applied when the snapshot is rendered, and not when it is captured. A running interval still starts at the block's time,
so that two reads of one state agree until something ends. While the group's clock is unknown, the block's time is used.

**Still open.** A model that checked a history found that a view names only four of the rounds that commit one window, and adds the others as one holder. The amounts are right.
Naming all needs a row for each round, or a row that grows with their number and is rewritten with each.

**Test.** `ResourceViewTest`. It passes the clock itself; that the API passes the group's was checked only on real processes.

**Cost.** None: no rule or format changes.
