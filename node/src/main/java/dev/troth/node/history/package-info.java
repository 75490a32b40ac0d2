/** How the API and the peer links see a replica's certified blocks: as they are published, and from the archive. */
package dev.troth.node.history;
