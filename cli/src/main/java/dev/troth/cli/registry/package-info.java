/** The commands of the registry: its keys, its changes and the rotation of a CA. */
package dev.troth.cli.registry;
