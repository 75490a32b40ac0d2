# `renew-tls` issued certificates that could not work

Models that tested the operator's tools found two cases. With the former CA's key, the command replaced a working certificate with one
that the replica refused at its next start. Under a CA near its end, it issued a certificate for ten years, which OpenSSL clients
reject once the CA expires.

`CertificateAuthority.issue` now checks that its key is its certificate's, refuses an expired CA, and ends a certificate with its CA.
`ReplicaFilesTest.keepsTheTlsIdentityIfTheCaKeyIsAnothers` and `CertificateAuthorityTest` show them. There is no cost.
