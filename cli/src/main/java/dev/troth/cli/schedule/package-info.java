/** Opens recurring rounds from a template. */
package dev.troth.cli.schedule;
