/** The organization actor: tokens, keys, the federation's members, and facts that belong to no round or resource. */
package dev.troth.core.organization;
