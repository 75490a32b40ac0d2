/** The layout of an organization's own pledges in memory and in rows. It holds no rule. */
package dev.troth.core.escrow.page;
