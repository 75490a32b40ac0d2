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

## Limits

There is no revocation, and an organization's CA cannot be changed. A removed replica's certificate stays valid for its 10 years.
A client whose CA file holds every organization's CA trusts all of them for any host name; it should use its own organization's.
