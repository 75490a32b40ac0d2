/** The durable effect feed: a projection of the organization's effects and notices. */
package dev.troth.node.api.feed;
