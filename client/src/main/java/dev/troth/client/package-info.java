/** The Java SDK. Start with {@link dev.troth.client.TrothClient}. */
package dev.troth.client;
