/** The record of a test run: what clients sent and received, and the logs of the replicas. */
package dev.troth.checker.history;
