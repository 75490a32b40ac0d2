# Whom the Java SDK trusts

**Found by** models that reviewed the journal. They read three faults: any CA of a combined `ca.pem` is trusted for any
host, receipt keys come by default from the replica that is checked, and a removed replica's certificate stays valid.

**Cause.** The client did not know its organization, and does not know that organization's current members.

**Fix.** Only the first, and only with a federation file that identifies the organization: other organizations' CAs are
then ignored.

**Open.** Requiring two replicas to report the same keys would fix the second for three URLs, but would stop a client
that can reach only one. It was not built. The third needs revocation or a certified list of current members, and was
not attempted. `setFederation` avoids the second, and replacing the CA ends the third.

**Test.** `ResponseValidationTest` for the fix, and `TrustKnownIssueTest` for the rest.

**Cost.** None.
