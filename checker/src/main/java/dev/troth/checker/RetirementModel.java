package dev.troth.checker;

import dev.troth.proto.Retirement;
import dev.troth.proto.RetirementState;
import dev.troth.proto.StreamControl;
import dev.troth.protocol.Identifiers;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Follows the retirements in one organization's log, and checks what it sends and abandons because of them. */
final class RetirementModel {
    /** The peers that are retiring or retired, each with the time at which that began. */
    final Map<String, Long> retiredMillis = new HashMap<>();

    /** The peers whose streams have ended. */
    private final Set<String> closedIds = new HashSet<>();

    private final Set<String> closingIds = new HashSet<>();
    private final String organizationId;
    private final Violations violations;

    RetirementModel(String organizationId, Violations violations) {
        this.organizationId = organizationId;
        this.violations = violations;
    }

    /** Returns whether a message to {@code peerId} can be discarded. */
    boolean isDisconnected(String peerId) {
        return retiredMillis.containsKey(peerId) || closedIds.contains(peerId);
    }

    boolean hasRetiredHome(String roundId) {
        return retiredMillis.containsKey(Identifiers.getOrganizationId(roundId));
    }

    void applyChange(Retirement change, long timeMillis) {
        if (change.getId().equals(organizationId)) {
            return;
        }
        retiredMillis.putIfAbsent(change.getId(), timeMillis);
        if (change.getStreamWithheld()) {
            closedIds.add(change.getId());
        } else if (change.getState() == RetirementState.RETIREMENT_STATE_RETIRED) {
            closingIds.add(change.getId());
        }
    }

    void checkAbandonment(String roundId) {
        if (!hasRetiredHome(roundId)) {
            violations.add(Check.RETIREMENT, "%s abandoned %s without retiring its home", organizationId, roundId);
        }
    }

    void endBlock(List<BlockContext.Message> sent) {
        for (BlockContext.Message message : sent) {
            if (closedIds.contains(message.peerId())) {
                violations.add(
                        Check.RETIREMENT, "%s extended its ended stream to %s", organizationId, message.peerId());
            }
            if (message.body().getControl() == StreamControl.STREAM_CONTROL_CLOSE) {
                closedIds.add(message.peerId());
            }
        }
        if (!closedIds.containsAll(closingIds)) {
            violations.add(Check.RETIREMENT, "%s retired a peer without ending its stream", organizationId);
        }
        closingIds.clear();
    }
}
