# The example agents never repeated a refused offer

**Found by** a model that tested the clients.

**Symptom.** A firm pledge of 1 MW held a part of a 40 MW battery when a round opened, or the battery's zone was wrong. The agents offered nothing to that round, even after the hold was released or the zone corrected.

**Cause.** The offer ignored holds and zones, so it was refused. The refused amount was recorded as offered, and only a different amount is sent again.

**Fix.** The offer now follows the rules of admission: it is 0 in another zone, and leaves out commitments and firm pledges. A release of those is a change that raises it.
Remembering the refusal and retrying was rejected: a restart forgets it, and each retry binds another name.

**Tests.** `test_offers_what_holds_leave_and_raises_offer_after_their_release`, `test_pledges_once_zone_is_corrected` and `ExampleAgentTest.raisesItsOfferAfterAFirmPledgeIsWithdrawn`.

**What stays.** If a hold arrives between the read and the pledge, that amount is refused, and is not offered to that round again.
