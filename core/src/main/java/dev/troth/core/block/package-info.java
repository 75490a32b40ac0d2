/** Executes a block in four stages, from its stored bytes to the header that replicas sign. */
package dev.troth.core.block;
