/** Hand-written encoders for frequent events and messages. Each writes the bytes that the generated class would. */
package dev.troth.core.codec;
