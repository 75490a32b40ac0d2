/** Derives one VEN's events from its resource's effects, and logs its answers. It knows no XML and no HTTP. */
package dev.troth.openadr.dispatch;
