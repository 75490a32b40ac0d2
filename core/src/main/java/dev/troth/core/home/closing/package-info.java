/** Turns a home's decisions into messages: each owner's part of a decision, and the closures of rules version 6. */
package dev.troth.core.home.closing;
