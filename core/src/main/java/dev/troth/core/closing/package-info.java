/** Decides a round of rules version 4 from its grants and the freshness of their owners. */
package dev.troth.core.closing;
