# Authenticating replicas with one CA per organization

## Problem

Organizations do not trust each other and generate their own keys. A link must still tell the receiver which replica of which
organization is at the other end: a link inside an organization carries Raft messages, which are not signed.

## Options

These were weighed by reasoning; only the last was built.

| Option | Why not |
| --- | --- |
| One federation CA | Its holder can impersonate everyone |
| Every organization's CA in one trust store | Any CA can then issue a certificate with another organization's name, and join its Raft group |
| Name constraints on each CA | Each organization writes its own CA certificate, so the constraint would have to be checked at admission anyway |
| Pin each replica's certificate in the key set | A new replica could not connect before it is a member, and renewing a certificate would need a key epoch |
| **Read the organization from the subject, and validate against that organization's CA alone** | Chosen |

## What was checked

`FederationTrustManagerTest` lists a CA under one organization that issues certificates in another's name, and the certificate is
refused. `curl`, and Python's `ssl` with `VERIFY_X509_STRICT`, accepted an issued certificate from `openssl s_server`, with a CA
file that held two organizations: `curl` for an IP address, and Python for both a DNS name and an IP address.

## Replacing a CA

At first a CA could not be changed, so a leaked TLS key was valid for 10 years. The options were weighed by reasoning.

| Option | Why not |
| --- | --- |
| Put the CA in the certified key set | A peer learns a key set over a link that needs the CA. A replica with an empty disk, a new organization and every client start from the federation file, so they would still need a new one. |
| Refuse the certificates of former members | A removed member must stay connected until it has left the Raft voters. It does nothing for clients, or for a leaked CA key. |
| Revocation lists | They must be distributed and kept fresh, and do nothing for a leaked or lost CA key |
| **Take the CA from the local federation file, which may list two** | Chosen. No log or proof depends on a CA, so nothing certified changes. |

The price is that every organization restarts its replicas twice, one at a time. `ManualTest` runs the documented procedure on
real processes and then clears a round.

## Limits

Clients accept a removed replica's certificate for its 10 years, unless its organization replaces its CA. Replicas refuse it:
see [stale-groups.md](stale-groups.md).
A client whose CA file holds every organization's CA trusts all of them for any host name; it should use its own organization's.
