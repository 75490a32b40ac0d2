# One clock that was a year behind kept a group down

A model that checked client histories restarted all three replicas, one with its clock a year behind, as after a power loss with a dead
battery. That replica refused its own TLS certificate as not yet valid and exited. A restart of the whole group needs every member, so the
other two waited without end.

`FederationTrustManager` now validates at the later of the local time and the certificate's start. The start of validity protected
nothing here, because the CA backdates every certificate. Validating at the last block's time was the alternative, but an empty disk has none.
`CertificateValidityTest` validates at the Unix epoch.

The expiry is still enforced, so a clock that is ahead of it, by default 10 years after issuance, still keeps its replica out. Before it has
a connection, a replica cannot tell that from a real expiry. The error now gives the local time.
