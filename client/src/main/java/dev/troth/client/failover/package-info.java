/** The choice of a replica, without clocks, threads or I/O, so that the simulation can share it. Not part of the SDK's API. */
@org.jspecify.annotations.NullMarked
package dev.troth.client.failover;
