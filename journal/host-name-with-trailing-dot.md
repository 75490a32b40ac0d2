# A host name with a trailing dot made an organization unreachable

A model that reviewed the known bugs listed it: after `organization init` with `host.example.com.`, no command could connect.

**Cause** (read). The dot went into the URLs and certificates, and TLS forbids it in a server name.

**Fix.** `ReplicaAddress` drops it. A federation file that already has such a URL is not changed.

**Test.** `ReplicaAddressTest`. **Cost.** The resolver may apply its search domains to the name.
