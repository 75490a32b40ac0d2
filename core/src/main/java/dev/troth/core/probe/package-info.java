/** Freshness per pair of organizations, which all of their rounds share. */
package dev.troth.core.probe;
