/** Compressed files of records, for exported evidence and for the temporary files of a streaming check. */
package dev.troth.checker.storage;
