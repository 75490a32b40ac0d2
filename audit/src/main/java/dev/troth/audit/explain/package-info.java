/** Says what happened in a verified round, and why each pledge did or did not count. */
package dev.troth.audit.explain;
