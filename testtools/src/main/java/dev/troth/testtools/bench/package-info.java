/** {@code troth bench}: the command-line front end of the load generator. */
package dev.troth.testtools.bench;
