/** Executes a block in three stages, from its stored bytes to the header that replicas sign. */
package dev.troth.core.block;
