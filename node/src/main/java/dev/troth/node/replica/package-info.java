/**
 * One replica of an organization: it turns commands and slices into blocks, executes the committed ones, certifies them
 * with the other replicas, and only then releases their results. {@link dev.troth.node.replica.Replica} wires the parts.
 */
package dev.troth.node.replica;
