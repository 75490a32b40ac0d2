/** The time of an organization, which no single replica's clock can move. */
package dev.troth.node.clock;
