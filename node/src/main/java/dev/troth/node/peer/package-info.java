/**
 * Moves certified slices between organizations.
 *
 * <p>The receiving organization's leader subscribes to one replica of each sender, directly, through one of its followers
 * ({@code Tunnels}) or through a relay ({@code StreamReceiver}). Every replica serves subscriptions and relays them ({@code StreamServer}). Nothing here is
 * trusted for safety: each replica verifies a slice again when it executes the block that holds it.
 */
package dev.troth.node.peer;
