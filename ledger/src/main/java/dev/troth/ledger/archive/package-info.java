/** The append-only store of an organization's certified blocks. */
package dev.troth.ledger.archive;
