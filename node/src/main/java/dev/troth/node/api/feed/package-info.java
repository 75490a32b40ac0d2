/** The durable feeds: projections of the organization's effects and notices, and of its rounds' openings and outcomes. */
package dev.troth.node.api.feed;
