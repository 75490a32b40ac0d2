/** Installs the live state of another replica's checkpoint, and copies its history in the background. */
package dev.troth.node.transfer;
