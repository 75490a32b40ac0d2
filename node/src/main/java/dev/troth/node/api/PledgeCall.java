package dev.troth.node.api;

import dev.troth.core.view.CommandResult;
import dev.troth.core.view.PledgeView;
import dev.troth.proto.ApiError;
import dev.troth.proto.Caller;
import dev.troth.proto.Command;
import dev.troth.proto.ErrorCode;
import dev.troth.proto.Pledge;
import dev.troth.proto.PledgeStatus;
import dev.troth.protocol.ApiErrors;
import dev.troth.protocol.Identifiers;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One submission or withdrawal that has no result yet. */
final class PledgeCall {
    /** Calls that arrived together. They share a caller, a sink and a timeout. */
    static final class Group {
        final Caller caller;
        final PledgeSink sink;
        final List<PledgeCall> calls = new ArrayList<>();
        long startNanos;
        /** Set by the first result that names an unknown round, so that waiting for a leader does not use it up. */
        @Nullable
        Long announcementDeadlineNanos;

        int finishedCount;
        boolean expired;

        Group(Caller caller, PledgeSink sink) {
            this.caller = caller;
            this.sink = sink;
        }

        /** {@code index} is the position of the call in its stream, and {@code costBytes} what admitting it took. */
        Submission add(Command command, long index, long costBytes) {
            PledgeCall call = new PledgeCall(this, command, index, costBytes);
            calls.add(call);
            return new Submission(call, command);
        }
    }

    /** A call with its command. Only the call lives on while the home answers, which keeps the young generation small. */
    record Submission(PledgeCall call, Command command) {
        String getHomeId() {
            return Identifiers.getOrganizationId(getRoundId());
        }

        String getRoundId() {
            return call.withdrawal
                    ? command.getWithdrawPledge().getRoundId()
                    : command.getSubmitPledge().getRoundId();
        }
    }

    final Group group;
    final String pledgeName;
    final long index;
    final long costBytes;
    private final boolean withdrawal;

    /** Set when the call starts. */
    PledgeScheduler.@Nullable Batch batch;
    /** The next call that waits for the same pledge. */
    @Nullable
    PledgeCall nextWaiting;

    /** The pledge's last known state, while this call waits for the home's answer. */
    @Nullable
    PledgeView pendingPledge;

    /** For an executed withdrawal: the results of its batch, whose identity locates its block. */
    List<CommandResult> batchResults = List.of();

    /** For an executed withdrawal: whether this organization is the round's home. */
    boolean localHome;

    private PledgeCall(Group group, Command command, long index, long costBytes) {
        this.group = group;
        this.withdrawal = command.hasWithdrawPledge();
        this.pledgeName = withdrawal
                ? command.getWithdrawPledge().getName()
                : command.getSubmitPledge().getName();
        this.costBytes = costBytes;
        this.index = index;
    }

    /** Returns whether {@code pledge} still lacks the answer that this call waits for. */
    boolean isUnanswered(PledgeView pledge) {
        return withdrawal ? pledge.isChangePending() : pledge.getStatus() == PledgeStatus.PLEDGE_STATUS_PENDING;
    }

    /** Returns the refusal of this call, as opposed to that of an earlier withdrawal of the same pledge. */
    @Nullable
    ApiError getRefusal(PledgeView pledge) {
        if (withdrawal && pledge.getStatus() == PledgeStatus.PLEDGE_STATUS_WITHDRAWN) {
            return pledge.isReplaced() ? createReplacedError(pledge.toProto()) : null;
        }
        boolean withdrawalRefused =
                withdrawal && pledge.getStatus() == PledgeStatus.PLEDGE_STATUS_ACCEPTED && !pledge.isChangePending();
        return withdrawalRefused || pledge.getStatus() == PledgeStatus.PLEDGE_STATUS_REFUSED
                ? pledge.getRefusal()
                : null;
    }

    /** A replaced pledge has the status WITHDRAWN too, but its replacement still counts. */
    private static ApiError createReplacedError(Pledge pledge) {
        return ApiErrors.create(
                ErrorCode.ERROR_CODE_INVALID_STATE,
                "pledge " + pledge.getId() + " was replaced by " + pledge.getReplacedBy()
                        + "; withdraw that pledge instead");
    }
}
