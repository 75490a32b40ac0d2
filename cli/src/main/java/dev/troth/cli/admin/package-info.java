/** Commands for tokens, keys, replicas and the membership of the federation. */
package dev.troth.cli.admin;
