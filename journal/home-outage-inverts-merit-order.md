# An outage of the home inverted the merit order

**Found by** a model that tested clearing.

**Symptom.** After a pause of the home, a capped round called the price of 900 and released a healthy peer's price of
10.

**Cause.** The timeout of a `Confirm` ran during the home's own outage, so the peer was silent in the first block after
it.

**Fix.** The timeout starts no earlier than the grace period, and restarts with it. The home produces blocks while it
awaits a `Confirmed`, or its idle time would count as an outage.

**Tests.** `EarlyRequestTest.keepsTheMeritOrderAfterAnOutageOfTheHome` and
`restartsTheTimeoutOfALaterConfirmAfterAnOutageOfTheHome`.

**Cost.** Two empty blocks a second while a `Confirmed` is awaited.
