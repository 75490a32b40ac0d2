# `renew-tls` issued certificates that could not work

Models that tested the operator's tools found two cases. With the former CA's key, the command replaced a working certificate with one
that the replica refused at its next start. Under a CA near its end, it issued a certificate for ten years, which OpenSSL clients
reject once the CA expires.

`CertificateAuthority.issue` now checks that its key is its certificate's, refuses an expired CA, and ends a certificate with its CA.
`ReplicaFilesTest.keepsTheTlsIdentityIfTheCaKeyIsAnothers` and `CertificateAuthorityTest` show them. There is no cost.

## Checks at start in release 0.4.0

A replica exits with status 1, and names the cause, if its files do not belong together:

- The TLS key is not the certificate's, or the certificate names another replica, has expired, or comes from a CA that the
  federation file does not list for the organization. If it seems expired, the replica first waits up to 30 s for its group's time,
  in case its own clock is wrong.
- It cannot write to its `membership_directory`, or another replica of its organization is running with that directory.
- There is no signing key, or `admin_token` has an invalid name, role or hash.
- The data directory was written under another federation id, organization or initial key set. Its `owner.json` records them.

A replica whose clock is past the expiry of a majority of its group's certificates connects to those members until it knows the group's time.
Each must first authenticate at its own address and prove its signing key, which release 0.3.0 cannot. If that time confirms an expiry, the replica closes the connection.
Whatever time they report, it refuses a certificate that has expired by both its own clock and the last certified block that it has executed.

A host name may have several addresses. A replica listens on each that its machine has, and connects through the first that authenticates.
