/** The durable effect feed: a projection of the organization's {@code effect_issued} events. */
package dev.troth.node.api.feed;
