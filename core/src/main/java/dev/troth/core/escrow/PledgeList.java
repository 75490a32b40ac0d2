package dev.troth.core.escrow;

import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Live pledges, in the order in which they were recorded. Adding and removing one needs no allocation and no search. A
 * pledge is in at most one list: its {@link Reservation} or its {@link SharedClaim}.
 */
abstract sealed class PledgeList permits Reservation, SharedClaim {
    private final PledgeLinks links;
    private int firstNode = PledgeLinks.NONE;
    private int lastNode = PledgeLinks.NONE;

    PledgeList(PledgeLinks links) {
        this.links = links;
    }

    final boolean hasPledges() {
        return firstNode != PledgeLinks.NONE;
    }

    final Stream<OwnPledge> streamPledges() {
        return IntStream.iterate(firstNode, node -> node != PledgeLinks.NONE, links::getNext)
                .mapToObj(links::getPledge);
    }

    /** Returns what each pledge holds. Requires that there are {@code pledgeCount}. */
    final long[] listHeldKw(int pledgeCount) {
        long[] heldKw = new long[pledgeCount];
        for (int index = 0, node = firstNode; index < pledgeCount; index++, node = links.getNext(node)) {
            heldKw[index] = links.getPledge(node).getHeldKw();
        }
        return heldKw;
    }

    /** Requires that {@code pledge} is in no other list. A member keeps its position. */
    final void setMembership(OwnPledge pledge, boolean isMember) {
        int node = pledge.page.getLink(pledge.slot);
        if (isMember && node == PledgeLinks.NONE) {
            lastNode = links.append(lastNode, pledge);
            firstNode = hasPledges() ? firstNode : lastNode;
            pledge.page.setLink(pledge.slot, lastNode);
        } else if (!isMember && node != PledgeLinks.NONE) {
            removeNode(node);
            pledge.page.setLink(pledge.slot, PledgeLinks.NONE);
        }
    }

    final void removeNode(int node) {
        firstNode = node == firstNode ? links.getNext(node) : firstNode;
        lastNode = node == lastNode ? links.getPrevious(node) : lastNode;
        links.remove(node);
    }
}
