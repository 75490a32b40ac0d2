# A deleted resource's agent never learned of its decline

Three models found it, while testing the API, the SDKs and the OpenADR adapter. An admin declined an effect and deleted the resource, in the order that the
deletion's refusal advises. An agent that had not polled in between never got the notice, and its plant ran alone. A change of `agents` did the same.

**Cause.** The feed was filtered by the agent's resources at the time of the read.

| Option | Verdict |
| --- | --- |
| Refuse the deletion until the window ends | An admin must still be able to remove a faulty agent |
| Keep the whole scope until then | Tells a removed agent to act, and shows it its successor's pledges |
| Only notices | The OpenADR adapter rebuilds its events from the feed, and would omit a running one after a restart |
| **The pledges that were accepted before the removal, without unanswered effects** | The agent can resume and stop what was acknowledged, and starts nothing new |

**Fix.** `FormerAgents` records each removal from a resource with reservations, until an hour after the last of their windows. The feed, `GetPledge` and the
resource's history admit what `FormerAgentReads` allows. A pledge already has the height of its acceptance, so no list of effects is stored. It is a projection and changes no
event, but it starts with rules version 5, because a state transfer requires equal projections on all replicas.

The outage request had relied on the feed's 403, and would have told a former agent that nothing remains. It now checks the scope itself.

A former agent cannot acknowledge, decline or report a delivery.

**Test.** `FormerAgentTest`.

**Cost** (argued). A row and 640 charged bytes for each such removal. A former agent's page has at most 100 such effects, each with a lookup on the fold thread.
