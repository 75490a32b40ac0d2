/** Serves the operator's console: static files that call the public HTTP API from the browser. */
package dev.troth.node.console;
