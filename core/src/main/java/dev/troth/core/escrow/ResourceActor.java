package dev.troth.core.escrow;

import static dev.troth.proto.EffectResponse.EFFECT_RESPONSE_DECLINED;
import static dev.troth.proto.LockState.LOCK_STATE_UNSPECIFIED;
import static dev.troth.proto.Role.ROLE_ADMIN;
import static dev.troth.proto.Role.ROLE_AGENT;

import dev.troth.core.actor.Actor;
import dev.troth.core.state.Table;
import dev.troth.core.store.RowSource;
import dev.troth.proto.Caller;
import dev.troth.proto.EffectResponded;
import dev.troth.proto.LogHead;
import dev.troth.proto.PledgeTerms;
import dev.troth.proto.ResourceHeadRow;
import dev.troth.proto.ResourcePut;
import dev.troth.proto.ResourceRow;
import dev.troth.proto.ResourceTerms;
import java.util.Collections;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The escrow actor of one resource. Its events also change the pledges that they name. */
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
    void restorePledge(OwnPledge pledge) {
        holdings.updatePledge(pledge, OwnPledge.Contribution.NONE, pledge.getContribution());
        lockQueue.movePledge(pledge, LOCK_STATE_UNSPECIFIED, pledge.getLockState());
    }

    void applyPut(ResourcePut event) {
        terms = event.getTerms();
        version++;
        termsChanged = true;
        holdings.setTerms(terms);
    }

    /** Applies the event that creates a pledge. {@code sequence} is its position in this actor's log. */
    OwnPledge applyRecorded(Participation round, String name, PledgeEvent.Recorded event, long sequence) {
        OwnPledge replaced = findReplaced(round, event.terms(), event.replacedIndex());
        boolean otherProduct = !terms.getProduct().equals(round.getProduct());
        OwnPledge pledge =
                new OwnPledge(round, name, event, sequence, otherProduct, getInitialHeldKw(event.terms(), replaced));
        pledge.resource = this;
        round.addPledge(pledge);
        holdings.updatePledge(pledge, OwnPledge.Contribution.NONE, pledge.getContribution());
        if (replaced != null) {
            OwnPledge.Contribution before = replaced.getContribution();
            replaced.beginReplacement();
            accountForChange(replaced, before);
        }
        return pledge;
    }

    /** Applies a later event of {@code pledge}, from the block at {@code height}. */
    void applyEvent(OwnPledge pledge, PledgeEvent event, long height) {
        if (event instanceof PledgeEvent.Answered answer) {
            OwnPledge replaced = findReplaced(pledge.getRound(), pledge.getTerms(), pledge.getReplacedIndex());
            if (replaced != null) {
                OwnPledge.Contribution before = replaced.getContribution();
                replaced.endReplacement(pledge, answer);
                accountForChange(replaced, before);
            }
        } else if (event instanceof PledgeEvent.Responded(EffectResponded response)
                && response.getResponse() == EFFECT_RESPONSE_DECLINED) {
            holdings.declineCommitment(
                    pledge.getWindow(), pledge.getResolution().getCommittedKw());
        }
        OwnPledge.Contribution before = pledge.getContribution();
        pledge.applyEvent(event, height);
        accountForChange(pledge, before);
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
    static long getInitialHeldKw(PledgeTerms terms, @Nullable OwnPledge replaced) {
        return replaced == null ? terms.getKw() : Math.max(0, terms.getKw() - replaced.getKw());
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

    private void accountForChange(OwnPledge pledge, OwnPledge.Contribution before) {
        OwnPledge.Contribution after = pledge.getContribution();
        pledge.getRound().updatePledge(pledge, before, after);
        holdings.updatePledge(pledge, before, after);
        if (before.lockState() != after.lockState()) {
            lockQueue.movePledge(pledge, before.lockState(), after.lockState());
        }
    }

    private static @Nullable OwnPledge findReplaced(Participation round, PledgeTerms terms, int replacedIndex) {
        return terms.getReplaces().isEmpty() ? null : round.getPledge(replacedIndex);
    }
}
