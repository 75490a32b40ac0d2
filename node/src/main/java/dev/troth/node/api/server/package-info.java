/** The gRPC and HTTP/JSON adapters of the client API, on one TLS port. The simulation does not run them. */
package dev.troth.node.api.server;
