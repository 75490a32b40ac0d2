# What an agent may read, and must

## Receipts

An outcome's receipt is the home's whole message to one organization. Its details name the false part of a condition, with thresholds and
pledge ids, the rounds that took a capacity, and partial amounts. An agent without any resource could read them all.

| Option | Verdict |
| --- | --- |
| Redact the message | The proof covers its bytes |
| A second message with the summary alone | One more message for each participant on the closing path, and nothing for the rounds already stored |
| No receipt for agents | Clients of 0.1.0 that verify would fail on every outcome |
| **Withhold it only if it has a detail that the agent's page lacks** | Works for every stored round. An organization's only agent, and most outcomes, keep the receipt |

The search for relatives found one more: a listing of resources was filtered after paging, so with `limit=1` its cursors spelled out every
other agent's resource. An agent now pages through its own. Totals stay visible, and `pledges_filtered` says that the list does not add up to them.

## A cursor that has passed an effect

A cursor is a position, and the filter was the agent's resources at the time of the read. An effect issued while its resource did not list
the agent was skipped, although a read from the start showed it once the agent was listed again. The same happens to an agent that takes over a
resource with commitments.

| Option | Verdict |
| --- | --- |
| Fix the readers when the effect is issued | The agent that takes over never learns what the plant owes, and a removed agent is still told to act |
| Refuse to remove an agent with a live pledge | An admin must be able to remove a faulty agent, and it does not help the new one |
| Append the effects to the feed again | Every other reader gets duplicates |
| A hash of the scope in the cursor, and a restart when it differs | Repeats the history of every resource, even when one is removed |
| **The height of the last grant in the cursor** | Repeats only the gained resource's entries, once. Most agents never have a grant, and keep a plain position |

A replica of 0.1.0 answers 400 to the longer cursor, so it is issued only under rules version 2, which proves that the group has none.
Grants are recorded before then too, so the effect arrives at the activation.

Two relatives: a waiting poll did not notice a resource that its agent gained, and delayed that resource's effect by up to 60 s; and a stale
read at a lagging replica could advance a cursor under the older scope. Such a replica now returns the cursor unchanged.

## Notices

Notices take positions in the same feed, so one cursor and one poll cover both. They exist only under version 2, so positions agree with
replicas of 0.1.0. They do not count toward `limit`, because 0.1.0 documents that a page with fewer effects is the last. A page still
ends at 10,000 notices, which `has_more` reports. A stored notice is one new field of the old entry, so old rows read as they did.

## Exact rules of version 4

| Role | Commands |
| --- | --- |
| Admin | All |
| Operator | Open, cancel and end rounds; decline any effect |
| Agent | On resources that list its subject: pledge, withdraw, respond to effects, and change capacity, schedule and energy budgets within [the ceiling](../docs/api.md#the-ceiling) |
| Auditor | None |

An agent's request for a pledge on another agent's resource gets `PERMISSION_DENIED`, whatever that pledge's state and round.

A revoked token's commands are refused from the revocation on. Before rules version 3, only the API does that for `AddOrganization`. A signed disk
declaration is always logged. A token's commands are also refused in blocks from its `expires_at` on. The last admin token without one cannot be revoked.

## What an agent sees in release 0.4.0

An agent acts on the resources that list its subject in `agents`, and sees only their escrow, pledges, effects and notices. It
also sees each round's terms, totals and outcome. Its view of a round has `pledges_filtered`: the totals cover pledges that the list lacks.
The outcome's receipt gives the dispositions of the organization's other pledges by number. If it also has the `reason`, `taken_by` or partial
amount of a pledge that is not on the page, the agent gets `receipt_withheld` in its place. Names are shared within an organization, so an agent can
tell whether a name that it tries is in use.
