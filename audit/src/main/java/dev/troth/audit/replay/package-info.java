/** Re-executes an organization's archive from genesis. */
package dev.troth.audit.replay;
