/** The digest of the whole state, which headers carry since rules version 2. It is independent of the store's layout. */
package dev.troth.core.digest;
