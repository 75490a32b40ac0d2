/** The amounts of pooled grants, which a home and an owner share: step functions of power, and limits on them. */
package dev.troth.core.pool;
