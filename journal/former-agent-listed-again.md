# An agent that was removed and listed again never got the effects in between

**Found by** a model that tested the clients, on real processes. A put dropped a resource's agent, the round finalized, and a put listed the agent again well before the window.
Both runners and the OpenADR adapter ignored the effect until a restart, and logged nothing. Release 0.4.0 did not have the fault.

**Cause.** A cursor with a `resource` filter had no catch-up, because its request used to fail with 403 while the agent was not listed.
[The former agents' access](former-agent-never-told-to-stop.md) serves that request, and the cursor moved past the entries that it hides.

**Fix.** A former agent's filtered cursor also keeps the position of its first such read, as in `org-01:6-2`. Once the agent is listed, the feed continues from that position.
The unfiltered feed already catches up by grants, also after a deletion, because a recreated resource continues its version. No client changed.

**Rejected.** The catch-up by grants for filtered cursors. No stored filtered cursor has a grant height, so every agent that was ever added to an existing resource would have read its whole history again.
With the fix, only a cursor that was issued to a former agent changes. That needs rules version 5, so no replica of release 0.4.0 sees one.

**Cost** (argued). The entries that the agent read while it was removed are repeated once. The runners keep the entry of an effect that they know, and read the pledge of any other before they start it. The adapter deduplicates by id.

**Tests.** In `FormerAgentTest`: `agentThatIsListedAgainGetsTheSkippedEffectsAndNoEarlierOne`, `unansweredEffectIsNotLostToAFirstPollAfterTheRemoval` and `agentOfARecreatedResourceGetsTheSkippedEffects`. Each fails without the fix.
