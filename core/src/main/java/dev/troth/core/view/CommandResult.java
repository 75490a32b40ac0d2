package dev.troth.core.view;

import dev.troth.proto.ApiError;
import dev.troth.proto.MeterChange;
import dev.troth.proto.Resource;
import dev.troth.proto.Retirement;
import dev.troth.proto.Token;
import java.util.List;

/** The result of one command, as of the moment that it executed. */
public sealed interface CommandResult {
    record Refused(ApiError error) implements CommandResult {}

    /** For submitting, withdrawing and responding. The pledge itself may be {@code PENDING} or {@code REFUSED}. */
    record OfPledge(PledgeView pledge) implements CommandResult {}

    /** For opening and cancelling. The view lists no pledges. */
    record OfRound(RoundView round) implements CommandResult {}

    /**
     * The two lists are the command's changes to the resource's {@code agents}.
     *
     * @param reservedUntilMillis the last end of the resource's reservations, declined ones too; 0 without one, or without {@code removedAgents}
     */
    record OfResource(Resource resource, List<String> addedAgents, List<String> removedAgents, long reservedUntilMillis)
            implements CommandResult {}

    /** {@code pendingNumber} is that of the request that the registrar has yet to answer, or 0 if the change is complete. */
    record OfMeters(MeterChange change, long pendingNumber) implements CommandResult {}

    record OfToken(Token token) implements CommandResult {}

    record OfRetirement(Retirement retirement) implements CommandResult {}

    /** For key set changes, new organizations and operator actions. */
    record Recorded() implements CommandResult {}
}
