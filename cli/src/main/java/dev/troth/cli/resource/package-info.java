/** Commands for resources, including their import from CSV. */
package dev.troth.cli.resource;
