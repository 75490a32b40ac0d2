/** The command that runs the OpenADR adapter. */
package dev.troth.cli.openadr;
