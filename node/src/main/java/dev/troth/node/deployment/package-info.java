/** Creates the keys and configuration of organizations and replicas, and runs replicas as local processes. */
package dev.troth.node.deployment;
