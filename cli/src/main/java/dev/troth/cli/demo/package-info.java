/** A guided run of five scenarios on a temporary federation. */
package dev.troth.cli.demo;
