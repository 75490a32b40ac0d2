# Whom the Java SDK trusts

**Found by** models that reviewed the journal. They read three faults: any CA of a combined `ca.pem` is trusted for any
host, receipt keys come by default from the replica that is checked, and a removed replica's certificate stays valid.

**Cause.** The client did not know its organization, and does not know that organization's current members.

**Other organizations' CAs** are ignored if a federation file identifies the organization. Without one, the CA file is the client's only
statement of whom to trust. An installation's `ca.pem` has one organization's CAs; only a development cluster's has all.

**Receipt keys.** `FederationFetch` asks every URL, and takes the first keys that two report. Falling back to one replica when the others
are silent would keep a client with one reachable replica working, but also the forgery, so a client with three or more URLs gets an unknown result. A client
with one URL has no second source.

**A removed replica's certificate** is still trusted. I considered three designs, and built none:

| Design | Why it fails |
| --- | --- |
| Accept only the members of the federation file | The file has epoch 0, so this rejects every replacement and accepts the removed replica |
| Require the certified key history from the server | The removed replica presents the history up to its removal, which is valid |
| Ask the other URLs for the present members | That request carries the token, and the client cannot know which URL is safe to ask first |

To a new client, a removed replica is identical to the same replica before its removal. A fix needs credentials that expire soon, or an
unauthenticated membership request to a majority, which the released replicas do not serve. Replacing the CA ends the trust.

**Tests.** `ResponseValidationTest`, and `TrustKnownIssueTest` for the removed replica.

**Cost.** Without `setFederation`, one request to each URL for each new home, and two URLs must answer.

## Replicas that disagree or fail

A model that tested this fix found two ways in which honest replicas give an unknown result.

**Different addresses.** A replica corrects a malformed logged address from its own federation file, so two can report the same keys
with different addresses. This came from reading the code. The comparison now ignores addresses, at no cost.
`ResponseValidationTest.takesKeysFromReplicasThatReportDifferentAddresses` fails without that.

**Two URLs, one of them down.** On real replicas, an accepted pledge was reported as unknown after the timeout. Release 0.2.0
served that client. Asking a third URL that the remaining replica names would let it name itself.

Two URLs cannot tolerate both a crash and a lie: an honest replica beside a dead one looks the same as a lying one beside a dead one. The fault
model promises the first. So if the second URL fails, or is silent for 5 s plus the failover timeout, the first one's keys are used provisionally. They
never replace confirmed keys. Each use asks both URLs again in the background, and a disagreement discards them. The cost is that this client trusts one
replica while the other is down, as one with one URL always does. The tests are `takesKeysFromOneOfTwoUrlsUntilTheOtherContradictsThem`,
`takesKeysFromOneOfTwoUrlsBeforeTheTimeoutWhileTheOtherIsPaused` and `takesNoKeysFromOneOfThreeUrls`; the first two fail without the fix.

## Why a client without a federation file cannot do better

Nothing was built for these two, for the following reasons. The Python client and the command always have the file.

- **Keys from one replica.** The client's settings are URLs, CA certificates and a token. No CA signs a receipt key, so a replica can invent a federation
  and sign everything in it, and the client sees what it would see in an honest federation with those keys. New replicas could countersign the keys with their
  TLS keys, but a liar would claim to run 0.2.0, which the client must accept. A second source would have to be [discovered](#discovering-a-second-replica).
- **Several organizations' CAs.** Those settings do not say which CA is the client's own. If another organization's server answers at its URLs, the client
  sees what a client of that organization sees. The only alternative is to refuse a development cluster's `ca.pem`, which both releases accept.

## Discovering a second replica

I worked through two more designs against the code, and built neither, because each stops a documented client from working.

**Confirm the keys at a member that the first replica names.** A replica cannot pass itself off as that member if the client compares the subjects of the two TLS
certificates, and it cannot claim to be alone, because a key set has at least 3 members. But it can name addresses at which nothing answers. An honest replica
gives the same response if a tunnel or firewall exposes only its own URL, or once the other initial members have been replaced. The client cannot tell
these apart. If it accepts, the liar succeeds; if it refuses, every pledge of that honest client is unknown, although release 0.2.0 documents this default as trusting
"the replica that answers". The same holds for the third member of a client with two URLs.

**Ask the other URLs whether a server is still a member.** Take a client whose URLs are A, B and C, of which only C answers. In one execution C is a member, and
the client's links to A and B are down. In another, C was removed, and replays what it sent in the first. The client receives the same bytes in both, so it
either trusts the removed replica or gives up failover to one reachable member. Only proof of recent membership separates them, such as a majority's
signatures over the client's nonce. The released replicas serve none, and a removed replica would claim to run such a release.
