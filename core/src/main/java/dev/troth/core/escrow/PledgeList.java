package dev.troth.core.escrow;

import java.util.Iterator;
import java.util.NoSuchElementException;
import java.util.stream.Stream;
import java.util.stream.StreamSupport;
import org.jspecify.annotations.Nullable;

/**
 * Live pledges, in the order in which they were recorded. The links are fields of the pledges, so adding and removing one
 * needs no allocation and no search. A pledge is in at most one list: its {@link Reservation} or its {@link SharedClaim}.
 */
abstract sealed class PledgeList implements Iterable<OwnPledge> permits Reservation, SharedClaim {
    private @Nullable OwnPledge first;
    private @Nullable OwnPledge last;

    final boolean hasPledges() {
        return first != null;
    }

    @Override
    public final Iterator<OwnPledge> iterator() {
        return new Iterator<>() {
            private @Nullable OwnPledge upcoming = first;

            @Override
            public boolean hasNext() {
                return upcoming != null;
            }

            @Override
            public OwnPledge next() {
                OwnPledge pledge = upcoming;
                if (pledge == null) {
                    throw new NoSuchElementException();
                }
                upcoming = pledge.next;
                return pledge;
            }
        };
    }

    final Stream<OwnPledge> streamPledges() {
        return StreamSupport.stream(spliterator(), /* parallel= */ false);
    }

    /** Requires that {@code pledge} is in no other list. A member keeps its position. */
    final void setMembership(OwnPledge pledge, boolean isMember) {
        if (isMember && pledge.list == null) {
            addPledge(pledge);
        } else if (!isMember && pledge.list != null) {
            removePledge(pledge);
        }
    }

    private void addPledge(OwnPledge pledge) {
        pledge.list = this;
        pledge.previous = last;
        if (last == null) {
            first = pledge;
        } else {
            last.next = pledge;
        }
        last = pledge;
    }

    private void removePledge(OwnPledge pledge) {
        if (pledge.previous == null) {
            first = pledge.next;
        } else {
            pledge.previous.next = pledge.next;
        }
        if (pledge.next == null) {
            last = pledge.previous;
        } else {
            pledge.next.previous = pledge.previous;
        }
        pledge.list = null;
        pledge.previous = null;
        pledge.next = null;
    }
}
