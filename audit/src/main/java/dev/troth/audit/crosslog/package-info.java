/** Checks the promises that span organizations, over all of their replayed logs. */
package dev.troth.audit.crosslog;
