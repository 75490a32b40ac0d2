/** Routes clients' commands to the leader, and schedules their reads. */
package dev.troth.node.replica.request;
