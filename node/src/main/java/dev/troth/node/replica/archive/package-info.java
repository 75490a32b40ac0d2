/** Archives certified blocks, transfers them between replicas, and finds and repairs damaged ones. */
package dev.troth.node.replica.archive;
