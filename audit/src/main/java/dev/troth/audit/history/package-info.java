/** A searchable index of one organization's rounds and pledges, built from its certified log. */
package dev.troth.audit.history;
