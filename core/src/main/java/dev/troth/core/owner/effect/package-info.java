/** Reads the closures of rules version 6, from which an owner issues its effects. */
package dev.troth.core.owner.effect;
