/** Exchanges an OpenID Connect identity for a token that expires. */
package dev.troth.node.api.login;
