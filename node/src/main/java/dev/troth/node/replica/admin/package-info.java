/** Administration of a replica group: key sets, tokens, rules versions and disk declarations. */
package dev.troth.node.replica.admin;
