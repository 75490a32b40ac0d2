/** Opens the history stores that a replica's configuration names. */
package dev.troth.node.objectstore;
