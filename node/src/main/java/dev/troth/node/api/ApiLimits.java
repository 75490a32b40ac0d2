package dev.troth.node.api;

import dev.troth.proto.ErrorCode;
import dev.troth.protocol.ApiErrors;
import java.time.Duration;

/** The limits and timeouts of the API. {@code Limits} has those on the contents of a command. */
public final class ApiLimits {
    public static final int MAX_REQUEST_BYTES = 4 << 20;
    /**
     * The most protobuf that is parsed at once: a unary request, or consecutive pledges of a batch. Parsing can multiply
     * the size by 40. The largest valid request, a resource with every list at its limit, has about 360 KiB.
     */
    public static final int MAX_MESSAGE_BYTES = 512 << 10;

    /** Bounds the objects that parsing a JSON body creates. The largest valid request has about 57,000. */
    public static final int MAX_JSON_SEPARATOR_COUNT = 250_000;

    /** Of pledges, responses to effects, or delivery reports. */
    public static final int MAX_BATCH_SIZE = 10_000;

    /** Each lookup may read the disk on the fold thread. */
    static final int MAX_LOOKUP_BATCH_SIZE = 1_000;

    /** A page ends early at this size, but always has one item. */
    public static final int MAX_PAGE_BYTES = 2 << 20;

    static final int MAX_PAGE_SIZE = 10_000;
    static final int DEFAULT_PAGE_SIZE = 1_000;

    static final Duration MAX_WAIT = Duration.ofSeconds(60);

    /** After this long without the home's answer, a pledge is reported as PENDING. */
    static final Duration ANSWER_TIMEOUT = Duration.ofSeconds(5);

    /** How long a request that names an unknown round waits for its announcement. */
    static final Duration ANNOUNCEMENT_TIMEOUT = Duration.ofMillis(1_500);

    private ApiLimits() {}

    /** Throws TOO_LARGE, naming the field. */
    public static void requireBatchSize(String fieldName, int size, int maxSize) {
        if (size > maxSize) {
            throw ApiErrors.createException(
                    ErrorCode.ERROR_CODE_TOO_LARGE, fieldName + " has " + size + " elements; the limit is " + maxSize);
        }
    }
}
