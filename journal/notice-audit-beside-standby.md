# The cross-log audit misjudged notices beside standby

**Found by** models that read and tested the audit. A notice can wait for the home's probes of the standby's owners, and `cross-check` bounded that wait wrongly in both directions.

| History | Result before | Cause | Fix |
| --- | --- | --- | --- |
| A home calls standby for a decline and withholds the notice, while another standby pledge stays callable | Passed | The wait ended only with the last callable pledge | A call logs the freshness of every owner. If none is overdue and each callable one is fresh, the notice is due in the call's block |
| An honest home probes before a conditional call, in a round without `max_kw` | `ANNOUNCED_DECLINES` | Rules version 5 added that probe, and the audit expected one only with `max_kw` | A conditional standby pledge permits the wait too |

**Tests.** `SpareStandbyAuditTest` and `ConditionalStandbyAuditTest`. Both fail without the fix. **Cost.** One height for each call, in the audit's memory.

**A mistake in that fix**, found by a model that reviewed it. It permitted the second wait in blocks of version 4 too, which send no such probe, so the audit accepted a withheld notice that release 0.4.0 reported.
The wait now needs a block of version 5 by the height at which the notice is due. `UnprobedStandbyAuditTest` fails without that.

**Still open.** If no call follows the decline, the home logs nothing that ends the wait, and the comparison of logs accepts a withheld notice while standby is callable (`WithheldNoticeKnownIssueTest`).
A time limit was considered and not built: a stalled home probes again, so its honest wait has no bound in block time. The audit would have to repeat the selection of the call.

**A bundle that ends before a decline** cannot be refused. `TruncatedBundleTest` shows that it equals an honest earlier export, so any verifier that refuses it refuses that export too.
