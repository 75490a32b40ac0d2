/** Stores a history and the logs in files, so that they can be checked after the federation has stopped. */
package dev.troth.checker.evidence;
