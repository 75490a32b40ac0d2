# The adapter's page limit made it skip a verification

A model that tested the clients found it.

An effect was sent unverified if its round had excluded another pledge of the same agent. A replica gives an agent the receipt only with a
page that shows each such pledge, and the adapter read a page of one pledge.

If the receipt is withheld, the adapter now reads the round again with the largest page. That costs one more read of such a round.
`OpenAdrTest.verifiesAnOutcomeThatExcludesAnotherPledgeOfTheSameAgent` fails without the fix.
