/** {@code troth relay}, which posts the effect feed to a webhook endpoint. */
package dev.troth.cli.relay;
