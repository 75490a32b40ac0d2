/** An OpenADR 2.0b server (VTN) that dispatches an organization's effects to controllers (VENs) which poll it. */
package dev.troth.openadr;
