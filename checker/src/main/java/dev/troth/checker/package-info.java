/**
 * Tests a run's history and logs against Troth's guarantees.
 *
 * <p>The checker rebuilds its own model of every round and resource from the logged events, and judges each decision
 * with a deliberately naive oracle. It uses nothing from {@code dev.troth.core}, whose own random tests run it.
 */
package dev.troth.checker;
