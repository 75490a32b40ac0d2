# A called pledge got no notice that the target was lost again

**Found by** a model that tested the core, by reading. It was shown with a scripted home, and not on a cluster.

**How it showed.** A round was below its target, and a call restored it, so the called effect had no notice. The call's `Notice` waited for a further call, another effect was declined, and the `Notice` was below the target again. The called plant never got `TARGET_LOST`.

**Cause.** An owner gave that notice only if the previous `Notice` had met the target.

**Fix.** From rules version 5, each `Notice` below the target of a round with standby reaches every live effect that has had no `TARGET_LOST`.

**Test.** `CalledTargetLossTest`.

**Cost.** Each such `Notice` visits the owner's pledges of the round.
