/** Finds the blocks of a round in an archive, and exports its bundle from them. */
package dev.troth.audit.export;
