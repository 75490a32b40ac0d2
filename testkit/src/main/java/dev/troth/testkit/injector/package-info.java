/** Applies a fault plan to the replicas of one Linux test host. It needs root, iproute2 and util-linux. */
package dev.troth.testkit.injector;
