/** X.509 identities: each organization's certificate authority, and the check that binds a peer to its organization. */
package dev.troth.node.tls;
