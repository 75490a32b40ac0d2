package dev.troth.checker;

import static dev.troth.checker.Check.RETIREMENT;

import com.google.protobuf.InvalidProtocolBufferException;
import dev.troth.proto.Event;
import dev.troth.proto.RetirementChanged;
import dev.troth.proto.RetirementState;
import dev.troth.proto.RoundStatus;
import dev.troth.proto.StreamControl;
import dev.troth.protocol.Identifiers;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** Follows which peers one organization has retired, and whether it is leaving. Each applies from the next block on. */
final class RetirementModel {
    /** The peers whose messages are ignored. */
    final Set<String> retiredIds = new HashSet<>();
    /** The peers that get no further message. */
    final Set<String> closedIds = new HashSet<>();

    private final String organizationId;
    private final Violations violations;
    private boolean leaving;

    RetirementModel(String organizationId, Violations violations) {
        this.organizationId = organizationId;
        this.violations = violations;
    }

    /** Call it after every other check of the block. */
    void endBlock(List<Event> events, BlockContext block) throws InvalidProtocolBufferException {
        events.forEach(this::checkEvent);
        for (Event event : events) {
            RetirementChanged change = event.getOrganization().getRetirementChanged();
            leaving |= change.getState() == RetirementState.RETIREMENT_STATE_LEAVING;
            if (change.getState() == RetirementState.RETIREMENT_STATE_RETIRING) {
                retiredIds.add(change.getOrganizationId());
            }
        }
        if (leaving || !retiredIds.isEmpty()) {
            checkStreams(block);
        }
    }

    private void checkEvent(Event event) {
        if (event.getRound().hasParticipantRetired()) {
            requireRetired(event.getRound().getParticipantRetired(), event.getActorId());
        } else if (event.getParticipation().getOutcomeApplied().getStatus() == RoundStatus.ROUND_STATUS_ABANDONED) {
            requireRetired(Identifiers.getOrganizationId(event.getActorId()), event.getActorId());
        } else if (!retiredIds.isEmpty() && retiredIds.contains(getSenderId(event))) {
            violations.add(RETIREMENT, "%s applied a message of retired %s", organizationId, getSenderId(event));
        } else if (leaving && (event.getRound().hasOpened() || event.getEscrow().hasRecorded())) {
            violations.add(RETIREMENT, "%s took new work in %s while leaving", organizationId, event.getActorId());
        }
    }

    void requireRetired(String peerId, String subjectId) {
        if (!retiredIds.contains(peerId)) {
            violations.add(RETIREMENT, "%s abandoned %s without retiring %s", organizationId, subjectId, peerId);
        }
    }

    private void checkStreams(BlockContext block) throws InvalidProtocolBufferException {
        for (BlockContext.Message message : block.listSent()) {
            if (closedIds.contains(message.peerId())) {
                violations.add(RETIREMENT, "%s sent a message to %s after CLOSE", organizationId, message.peerId());
            } else if (message.body().getControl() == StreamControl.STREAM_CONTROL_CLOSE) {
                closedIds.add(message.peerId());
            }
        }
        if (closedIds.addAll(retiredIds)) {
            violations.add(RETIREMENT, "%s retired a peer without sending CLOSE", organizationId);
        }
    }

    private static String getSenderId(Event event) {
        return event.hasParticipation()
                ? Identifiers.getOrganizationId(event.getActorId())
                : event.getRound().getCause().getSender();
    }
}
