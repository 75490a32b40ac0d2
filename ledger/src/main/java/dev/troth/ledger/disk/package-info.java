/** The file interface that storage code uses, so that a simulation can replace the disk. */
package dev.troth.ledger.disk;
