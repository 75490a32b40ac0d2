/** The rules versions, and what distinguishes them. */
package dev.troth.core.rules;
