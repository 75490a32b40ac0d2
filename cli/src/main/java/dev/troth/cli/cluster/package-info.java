/** Commands that run replicas: one in the foreground, or those of a cluster directory in the background. */
package dev.troth.cli.cluster;
