# The Python client, and testing the format document with it

## Problem

`docs/formats.md` claims that a receipt can be verified in any language. The only verifier shared its author and its code
with the signer, so nothing had tested the claim.

## Method and result

The Python verifier was written from that page and the JSON test vector, without the Java code or the `.proto` files.
Hashes, Merkle proofs, certificates and key history passed on their first run. The gaps were all in comparing a receipt
with what the caller expects:

| Gap | How it was filled |
| --- | --- |
| `PledgeTerms` named `Condition`, which the page did not define. A verifier could not check a pledge's condition. | Decoding the receipt of a pledge with all eight kinds from a running cluster |
| Terms are canonical: `escrow` is explicit, and `min_kw` is dropped when it equals `kw`. A literal comparison rejects valid receipts. | The same experiment |
| What a withdrawn pledge's receipt proves, who an outcome's receiver is, and that it omits the round's terms | The same experiment |
| "Canonical points of prime order" had no procedure, and `cryptography` has no such check | 30 lines of curve arithmetic from RFC 8032 |

The page now has all four. A later comparison with the schema corrected two of my guesses, from `uint32` to `int32`.

## Connections

Each attempt opens a new TLS connection. By reasoning, not measurement: a kept connection to a paused replica accepts the
request and stays silent, which looks like the 5 s for which the server may hold a pledge. Telling them apart needs the Java
SDK's concurrent probe, and so threads and a pool. The handshake serves as that probe, and an attempt that fails in it
is known not to have been sent. The cost is a handshake per request, which suits an agent of a few resources.

## Behavior in release 0.4.0

A request is sent again unchanged, to the next replica and with backoff of at most 500 ms, until it has a definite result
or `timeout` elapses (default 30 s). A long poll adds its `wait` to the timeout, and a retry waits only for the remainder.
After a timeout, the next call starts at the next replica.

Each attempt opens a new connection. A dead, paused or cut-off replica therefore fails the TLS handshake and costs at most
`failover_timeout` (default 1 s). The
price is a handshake per request, so use the [Java SDK](../docs/sdk.md) for high rates.

While a response is late, the client probes `/health/ready` six times per `failover_timeout`. It moves on once another replica is ready, and this one is
not ready, or silent for twice as long as the other took. With one URL, a silent replica costs 6 s plus the request's `wait`.

A host's addresses are tried in turn, and one that drops packets costs each request `failover_timeout`.

The client sends no token to a [removed replica](../docs/sdk.md#removed-replicas), which costs one more request every 30 s. Without a running majority it sends none at all,
unless you pass `check_membership=False`.
