/**
 * The home's protocol of rules versions 1 to 3, with votes, locks and confirmations. Stored logs and rounds that
 * opened under those versions need it, so its output must never change.
 */
package dev.troth.core.legacy;
