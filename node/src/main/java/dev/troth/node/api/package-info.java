/**
 * The client API without a transport: authentication, roles, admission control, and the waits that turn certified
 * blocks into responses. It runs unchanged under the simulation.
 */
package dev.troth.node.api;
