/** The interfaces through which a replica uses time, randomness, threads, disks and the network. */
package dev.troth.node.runtime;
