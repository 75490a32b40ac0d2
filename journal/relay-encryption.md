# Encrypting relayed streams

## Problem

One second after the link between two organizations failed, any third one could become their relay, and read pledges and
prices. With sender and receiver on 0.1.0, a heap dump of the relay's replicas held a random pledge name 4 times.

## Options

| Option | New long-term keys | Extra round trips | Other |
| --- | --- | --- | --- |
| No relays, or a list of trusted ones | None | | Gives up availability, or still discloses |
| A TLS session tunnelled through the relay | None | One, over two hops | A relay of 0.1.0 parses each request, so records need an envelope. The simulation has no TLS, and `SSLEngine` reads the real clock, so the path would be outside it. It would authenticate heartbeats too |
| Encrypt to a key in the certified key set | One per replica | None | Changes a certified format, and has no forward secrecy |
| **HPKE to a one-time key that the receiver signs in its grant** | None | None | The grant already authenticates the receiver, and certificates authenticate the sender's slices |

Only the last was built. Bouncy Castle, already a dependency, implements RFC 9180; JDK 25 has only its KEM. On one core of a
shared AMD EPYC machine, with fragments of 128 KiB, three warm runs:

| Cipher | MB/s |
| --- | --- |
| Bouncy Castle's HPKE, AES-128-GCM | 94 to 102 |
| Bouncy Castle's HPKE, ChaCha20-Poly1305 (chosen) | 214 to 272 |
| The JDK's AES-GCM, which would need an exported key and our own nonces | 1,097 to 3,060 |

Both ends of a subscription's setup take 0.3 ms together. Relaying is rare, so the standard construction won over the faster one.
The library documents its overload with a supplied ephemeral key as meant for test vectors. It is used with a fresh key from the
environment's generator, which is a `SecureRandom` in a process, so that the simulation stays deterministic.

Heartbeats and requests stay in plaintext: they hold counts and public certificates. A relay can still forge heartbeats or
withhold slices, and the existing timeout replaces it.

## Release 0.1.0

A fallback to plaintext would be a downgrade that any relay could force, so there is none. The key is inside the signed bytes.
An old sender rebuilds the grant without it, finds the signature invalid and sends nothing. A new sender refuses a grant
without a key. An old relay keeps unknown request fields and does not parse responses. A new relay still forwards between two
old ends: refusing would cost them availability and protect nothing, since a dishonest relay runs whatever code it likes.

Real processes, three organizations, with the link between the first two blocked; one run each. Every combination had accepted a
pledge over the direct link before, and did so again afterwards.

| The two ends | Relay | Pledge | Its name in the relay's heaps |
| --- | --- | --- | --- |
| New, new | New | Accepted | 0 times |
| New, new | 0.1.0 | Accepted | 0 times |
| 0.1.0, 0.1.0 | New | Accepted | 4 times |
| New, 0.1.0 | New | 503, retryable | |

The price is the last row: during an upgrade, a broken link between an old and a new organization delays their rounds.

## Planted bugs

`RelayEncryptionTest` failed when the plaintext was attached to the ciphertext, and `FaultyPeerTest` when the signature did
not cover the key.
