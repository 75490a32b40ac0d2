/** Links between the replicas of one organization. */
package dev.troth.node.group;
