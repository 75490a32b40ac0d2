package dev.troth.core.view;

import dev.troth.proto.ApiError;
import dev.troth.proto.Caller;
import dev.troth.proto.CheckResourceResponse;
import dev.troth.proto.Command;
import dev.troth.proto.ListResourcesResponse;
import dev.troth.proto.ListRoundsResponse;
import dev.troth.proto.MessageLocation;
import dev.troth.proto.PutResourceRequest;
import dev.troth.proto.Window;
import java.util.Map;
import java.util.NavigableSet;
import org.jspecify.annotations.Nullable;

/**
 * Reads of an organization's state. Call them on the fold thread, between blocks. They change nothing. An {@code after}
 * argument is empty or an earlier result's {@code next_cursor}; a malformed one throws {@code ApiException}.
 */
public interface StateQueries {
    @Nullable
    ResourceView getResource(String name);

    /** Returns why the put would be refused at {@code clockMillis} or the last block's later time, or null. The request must be valid, and its terms canonical. */
    @Nullable
    ApiError checkPutResource(Caller caller, PutResourceRequest request, long clockMillis);

    /** Returns the memory that a valid put would add, and what the limit on resources leaves. */
    CheckResourceResponse estimatePutResource(Caller caller, PutResourceRequest request);

    /** Returns the work of {@link #checkPutResource} that depends on the resource's state. A unit is about a microsecond. */
    long estimatePutWork(Caller caller, PutResourceRequest request);

    /** Returns whether a valid command could add a pledge, a round or a resource, or enlarge a resource. */
    boolean mayAddMemory(Command command);

    boolean hasResource(String resourceId);

    RegistryQueries getRegistry();

    /** Returns the location of the message that certifies the admission of a member, if there is one. */
    @Nullable
    MessageLocation findAdmission(String organizationId);

    ListResourcesResponse listResources(String after, int limit);

    /** As {@link #listResources}, among the resources that list {@code subject} as an agent. */
    ListResourcesResponse listResourcesOfAgent(String subject, String after, int limit);

    /** Returns the ids of the resources that list {@code subject} as an agent. The set is immutable. */
    NavigableSet<String> getResourceIdsOfAgent(String subject);

    @Nullable
    RoundView getRound(String roundId, String after, int limit);

    /** As {@link #getRound}, with this organization's pending pledges instead of the accepted ones. */
    @Nullable
    RoundView getPendingPledges(String roundId, String after, int limit);

    /** Returns the {@link RoundView#getVisitedPledgeCount} of {@link #getRound}, or 0 for an unknown round. */
    int countVisitedPledges(String roundId, String after, int limit);

    /** Returns the round without its pledges and its {@code holding_kw}. */
    @Nullable
    RoundView getRoundSummary(String roundId);

    ListRoundsResponse listRounds(boolean decided, String after, int limit);

    @Nullable
    PledgeView getPledge(String name);

    /** Captures the next part of the listing that {@code ListPledgesResponse} describes, in about a millisecond. */
    PledgeListing listOwnPledges(String after, boolean includesDecided);

    /**
     * Maps each pledge on a resource that can still get an effect during {@code window} to its round, earliest deadline
     * first. Those that await the home's answer come last. It visits every own pledge of the unfinished rounds that overlap.
     */
    Map<String, String> listUnissuedPledges(String resourceId, Window window);

    /**
     * Returns the earliest deadline of an undecided round that has a live pledge here, or {@link Long#MAX_VALUE}. It
     * visits only the rounds whose deadline precedes {@code beforeMillis}.
     */
    long getOldestHoldDeadlineMillis(long beforeMillis);
}
