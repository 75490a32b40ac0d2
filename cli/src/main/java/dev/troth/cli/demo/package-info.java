/** A guided run of three rounds on a temporary federation. */
package dev.troth.cli.demo;
