/** Reads and writes the XML of OpenADR 2.0b payloads. */
package dev.troth.openadr.xml;
