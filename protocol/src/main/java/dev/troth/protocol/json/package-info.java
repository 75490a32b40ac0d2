/**
 * The JSON form of the protobuf schemas, derived from their descriptors and the {@code (json)} field option: snake_case
 * names, integers as numbers, enum values without their type prefix, and bytes as base64.
 */
package dev.troth.protocol.json;
