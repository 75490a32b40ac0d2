package dev.troth.core.escrow;

import static dev.troth.proto.EffectResponse.EFFECT_RESPONSE_DECLINED;
import static dev.troth.proto.LockState.LOCK_STATE_QUEUED;
import static dev.troth.proto.LockState.LOCK_STATE_UNSPECIFIED;
import static dev.troth.proto.Role.ROLE_ADMIN;
import static dev.troth.proto.Role.ROLE_AGENT;

import dev.troth.core.actor.Actor;
import dev.troth.core.participation.Participation;
import dev.troth.core.participation.PledgeRecords;
import dev.troth.core.state.Table;
import dev.troth.core.store.RowSource;
import dev.troth.ledger.InvariantViolation;
import dev.troth.proto.Caller;
import dev.troth.proto.EscrowEvent;
import dev.troth.proto.LogHead;
import dev.troth.proto.PledgeAnswered;
import dev.troth.proto.PledgeRecord;
import dev.troth.proto.PledgeRecorded;
import dev.troth.proto.PledgeTerms;
import dev.troth.proto.ResourceHeadRow;
import dev.troth.proto.ResourcePut;
import dev.troth.proto.ResourceRow;
import dev.troth.proto.ResourceTerms;
import java.util.Collections;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The escrow actor of one resource. Its events also change the records of the pledges that they name. */
final class ResourceActor extends Actor {
    private final Holdings holdings;
    private final LockQueue lockQueue = new LockQueue();
    private ResourceTerms terms;
    private long version;
    private boolean termsChanged;

    ResourceActor(String resourceId, ResourceTerms terms, long version, ResourceHeadRow head) {
        super(resourceId, head.getLog());
        holdings = new Holdings(head.getPrunedUntilMillis());
        this.terms = terms;
        this.version = version;
        holdings.setTerms(terms);
    }

    /** Restores a live pledge after a restart. Requires ascending {@code recorded_sequence}. */
    void restorePledge(PledgeHandle pledge) {
        holdings.updatePledge(pledge, null, pledge.getRecord());
        lockQueue.movePledge(pledge, LOCK_STATE_UNSPECIFIED, pledge.getRecord().getLockState());
    }

    void applyPut(ResourcePut event) {
        terms = event.getTerms();
        version++;
        termsChanged = true;
        holdings.setTerms(terms);
    }

    /** Applies an event that names {@code pledge}. */
    void applyEvent(EscrowEvent event, long sequence, long height, PledgeHandle pledge) {
        if (event.hasRecorded()) {
            addPledge(event, sequence, pledge);
            return;
        }
        PledgeRecord.Builder next = pledge.getRecord().toBuilder();
        switch (event.getKindCase()) {
            case ANSWERED -> applyAnswer(pledge, event.getAnswered(), next.setAnswerHeight(height));
            case WITHDRAW_REQUESTED -> next.setWithdrawalPending(true).clearRefusal();
            case WITHDRAW_ANSWERED -> {
                next.setWithdrawalPending(false);
                if (event.getWithdrawAnswered().hasRefusal()) {
                    next.setRefusal(event.getWithdrawAnswered().getRefusal());
                } else {
                    next.setWithdrawn(true).setHeldKw(0);
                }
            }
            case LOCK_CHANGED -> {
                next.setLockState(event.getLockChanged().getState());
                if (next.getLockState() == LOCK_STATE_QUEUED) {
                    next.setQueuedUntilMillis(event.getLockChanged().getQueuedUntilMillis());
                }
            }
            case RESOLVED ->
                next.setResolution(event.getResolved())
                        .setHeldKw(0)
                        .clearLockState()
                        .clearQueuedUntilMillis();
            case EFFECT_ISSUED -> next.setEffectIssued(true);
            case EFFECT_RESPONDED -> {
                next.setEffectResponse(event.getEffectResponded().getResponse());
                if (next.getEffectResponse() == EFFECT_RESPONSE_DECLINED) {
                    holdings.declineCommitment(
                            pledge.getWindow(), next.getResolution().getCommittedKw());
                }
            }
            case RESOURCE_PUT, RESOURCE_PUT_REFUSED, RECORDED, REFUSED, KIND_NOT_SET ->
                throw new InvariantViolation(
                        "kind=" + event.getKindCase() + " changes no pledge: resourceId=" + getId());
        }
        updatePledge(pledge, next);
    }

    ResourceTerms getTerms() {
        return terms;
    }

    long getVersion() {
        return version;
    }

    Holdings getHoldings() {
        return holdings;
    }

    LockQueue getLockQueue() {
        return lockQueue;
    }

    boolean isOperatedBy(Caller caller) {
        return caller.getRole() == ROLE_ADMIN || (caller.getRole() == ROLE_AGENT && hasAgent(caller.getSubject()));
    }

    boolean hasAgent(String subject) {
        // Canonical terms list their agents in ascending order.
        return Collections.binarySearch(terms.getAgentsList(), subject) >= 0;
    }

    /** Returns what a new pledge holds while it is pending. Its predecessor, if any, still holds its own amount. */
    static long getInitialHeldKw(PledgeTerms terms, @Nullable PledgeHandle replaced) {
        return replaced == null
                ? terms.getKw()
                : Math.max(0, terms.getKw() - replaced.getRecord().getTerms().getKw());
    }

    @Override
    public void captureChanges(List<RowSource> sources) {
        Supplier<LogHead> log = captureLogHead();
        ResourceHeadRow.Builder head =
                ResourceHeadRow.newBuilder().setPrunedUntilMillis(holdings.getPrunedUntilMillis());
        sources.add(output -> output.accept(
                Table.RESOURCE_HEAD.encodeRow(head.setLog(log.get()).build(), getId())));
        if (termsChanged) {
            ResourceRow row = ResourceRow.newBuilder()
                    .setId(getId())
                    .setTerms(terms)
                    .setVersion(version)
                    .build();
            sources.add(output -> output.accept(Table.RESOURCE.encodeRow(row, getId())));
            termsChanged = false;
        }
        holdings.captureCommitments(getId(), sources);
    }

    private void addPledge(EscrowEvent envelope, long sequence, PledgeHandle pledge) {
        PledgeRecorded event = envelope.getRecorded();
        Participation round = pledge.round();
        PledgeHandle replaced = findReplaced(round, event.getTerms(), event.getReplacedIndex());
        PledgeRecord added = PledgeRecord.newBuilder()
                .setName(envelope.getPledgeName())
                .setTerms(event.getTerms())
                .setSubject(event.getSubject())
                .setRecordedSequence(sequence)
                .setHeldKw(getInitialHeldKw(event.getTerms(), replaced))
                .setReplacedIndex(event.getReplacedIndex())
                .setOtherProduct(!terms.getProduct().equals(round.getTerms().getProduct()))
                .build();
        round.addPledge(added);
        holdings.updatePledge(pledge, null, added);
        if (replaced != null) {
            updatePledge(replaced, replaced.getRecord().toBuilder().setReplacementPending(true));
        }
    }

    private void applyAnswer(PledgeHandle pledge, PledgeAnswered answer, PledgeRecord.Builder next) {
        next.setAnswerSequence(answer.getSequence());
        if (answer.hasRefusal()) {
            next.setRefusal(answer.getRefusal()).setHeldKw(0);
        } else {
            next.setNumber(answer.getNumber()).setHeldKw(next.getTerms().getKw());
        }
        PledgeHandle replaced = findReplaced(pledge.round(), next.getTerms(), next.getReplacedIndex());
        if (replaced != null) {
            PledgeRecord.Builder predecessor = replaced.getRecord().toBuilder().setReplacementPending(false);
            if (!answer.hasRefusal()) {
                predecessor
                        .setWithdrawn(true)
                        .setHeldKw(0)
                        .clearRefusal()
                        .setReplacedBy(PledgeRecords.getId(pledge.getRecord()));
            }
            updatePledge(replaced, predecessor);
        }
    }

    private void updatePledge(PledgeHandle pledge, PledgeRecord.Builder next) {
        PledgeRecord before = pledge.getRecord();
        PledgeRecord after = next.build();
        pledge.round().setPledge(pledge.index(), after);
        holdings.updatePledge(pledge, before, after);
        if (before.getLockState() != after.getLockState()) {
            lockQueue.movePledge(pledge, before.getLockState(), after.getLockState());
        }
    }

    private static @Nullable PledgeHandle findReplaced(Participation round, PledgeTerms terms, int replacedIndex) {
        return terms.getReplaces().isEmpty() ? null : new PledgeHandle(round, replacedIndex);
    }
}
