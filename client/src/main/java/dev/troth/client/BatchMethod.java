package dev.troth.client;

import com.google.protobuf.Message;
import io.grpc.MethodDescriptor;
import java.util.List;
import java.util.function.BiFunction;
import java.util.function.Function;

/**
 * One kind of batch. Its functions may block.
 *
 * @param <I> an item
 * @param <T> an item's result
 * @param <Q> the batch's request
 * @param <R> the batch's response
 * @param listResults takes the items and their response. It throws {@code ApiException} if they do not match
 * @param sendSingle the call that each item equals, with its own retries. It throws {@code ApiException}
 */
record BatchMethod<I extends Message, T, Q, R>(
        MethodDescriptor<Q, R> descriptor,
        boolean isWrite,
        Function<List<I>, Q> createRequest,
        BiFunction<List<I>, R, List<BatchResult<T>>> listResults,
        Function<I, T> sendSingle) {}
