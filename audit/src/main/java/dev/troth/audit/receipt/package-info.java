/** Verifies one receipt, as the API returns it in JSON. */
package dev.troth.audit.receipt;
