# The cross-log audit misjudged notices beside standby

**Found by** models that read and tested the audit. A notice can wait for the home's probes of the standby's owners, and `cross-check` bounded that wait wrongly in both directions.

| History | Result before | Cause | Fix |
| --- | --- | --- | --- |
| A home calls standby for a decline and withholds the notice, while another standby pledge stays callable | Passed | The wait ended only with the last callable pledge | A call logs the freshness of every owner. If none is overdue and each callable one is fresh, the notice is due in the call's block |
| An honest home probes before a conditional call, in a round without `max_kw` | `ANNOUNCED_DECLINES` | Rules version 5 added that probe, and the audit expected one only with `max_kw` | A conditional standby pledge permits the wait too |

**Tests.** `SpareStandbyAuditTest` and `ConditionalStandbyAuditTest`. Both fail without the fix. **Cost.** One height for each call, in the audit's memory.

**A mistake in that fix**, found by a model that reviewed it. It permitted the second wait in blocks of version 4 too, which send no such probe, so the audit accepted a withheld notice that release 0.4.0 reported.
The wait now needs a block of version 5 by the height at which the notice is due. `UnprobedStandbyAuditTest` fails without that.

## A wait that no event ends

If no call followed the decline, or an owner was not fresh at the call, the home logged nothing that ended the wait. So the comparison of logs accepted a withheld notice until the standby was released, 5 s before the window's end.

**Wrong guesses.** A limit in block time is unsound, because a stalled home probes again. Repeating the selection of the call is not needed either, and would not tell whether the home awaits an answer.

**Fix.** A home that waits always has an unanswered probe, and each answer makes it evaluate the round again. Probes and answers are certified messages, so `ProbeLog` follows them. The notice is due in the first block without a timer backlog in which neither holds:

- An owner of callable standby owes an answer, and may be neither fresh nor overdue. The audit uses the last round trip and a lower bound of the running clock, so it errs toward the home.
- Under version 5, less than 15 s have passed since the last loss, and a member may be overdue.

A retired owner gets no probe, so it counts as one that owes an answer. This replaces the rule of the first row above.

**Tests.** `UncalledStandbyAuditTest` and `UnreachableStandbyAuditTest` fail without it. Each also audits every prefix of its honest history, which the second fails if the audit permits only 10 s.
On real processes, `cross-check` reported no violation in 449 rounds of the dispatch workload, about half of them while whole organizations were paused for 0.7 to 18 s.

**Cost** (argued). The audit parses each message of at most 16 bytes, and keeps the unanswered probes. It no longer keeps the height of every block with a timer backlog.

**A bundle that ends before a decline** cannot be refused. `TruncatedBundleTest` shows that it equals an honest earlier export, so any verifier that refuses it refuses that export too.
