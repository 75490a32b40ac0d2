/** The limits on input, the checks that need no state, and the defaults that make terms canonical. */
package dev.troth.core.validation;
