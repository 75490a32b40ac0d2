# What a participant certifies about a round

## Problem

A home could sign its first block again with another target and window, and the bundle verified: no participant's message covered the terms.
Reading `Applied` showed a second case. It listed only the sender's own pledges, so a home could also drop the last participant's offer, votes
and `Applied`, and lower the total. And since 0.1.0 had no hash chain over a round's events, the retired keys of an old epoch could rewrite that
epoch's part of a bundle.

## Options

| What `Applied` covers | Result |
| --- | --- |
| The summary | Stops changes to the total. An omitted participant whose pledges were not committed goes unnoticed |
| The summary and all dispositions | Misses refused offers, withdrawals and the order of votes |
| The summary and a hash chain over every event up to the decision | Chosen. One mechanism also closes the case of retired keys |

The chain runs over events and not over runs, so it does not depend on how blocks were cut. Only `decided`, `settled` and `notice_sent` state
its value. Stating it in each run would add 34 bytes to nearly every pledge and prove no more, because a later value covers all earlier events.

The chain's value goes to every participant. In a round of two pledges, one of them could guess the other's price by trying values, so the
first event has a salt from the block's private seed.

The terms' hash is a field of the envelope and not of `Offer`. The home stores and logs the offer's bytes, and the hash would repeat in each.
It has 32 bytes: the home chooses both sets of terms, so the attack is a collision. It covers values and not encoded bytes, so a client
can compute it from a round's view.

## What remains

A home can still make a bundle that omits every other organization. Any participant's receipt contradicts it.

A participant cannot check the whole outcome, because it does not see the other pledges. It refuses one that misses the target, precedes the
deadline, or makes its own pledge's condition false even if everything that it cannot see holds.
