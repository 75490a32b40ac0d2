package dev.troth.core.escrow;

import dev.troth.proto.EscrowHolder;
import dev.troth.proto.Window;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** What the end of a resource's deferred holds will change. A view adds it, because a read may not end them. */
final class DeferredReleases {
    /** Differences, in one window. */
    record Amounts(long committedKw, long firmKw) {
        Amounts add(Amounts other) {
            return new Amounts(committedKw + other.committedKw, firmKw + other.firmKw);
        }
    }

    private record Holder(Window window, String roundId) {}

    private final Map<Window, Amounts> amountsByWindow = new TreeMap<>(Windows.BY_END);
    private final Map<Holder, Long> committedKwByHolder = new LinkedHashMap<>();

    DeferredReleases(ResourceActor resource) {
        if (resource.deferredHoldCount > 0) {
            DeferredHolds.visitDeferred(resource.getHoldings(), DeferredHolds.ALL_TIME, this::addPledge);
        }
    }

    /** Returns whether {@code pledge}, which is live at its resource, will hold nothing. */
    static boolean isReleased(OwnPledge pledge) {
        return pledge.isHoldDeferred() && !pledge.isStandby();
    }

    Map<Window, Amounts> getAmountsByWindow() {
        return amountsByWindow;
    }

    /** Returns {@code holders} with the new commitments. */
    List<EscrowHolder> addCommitments(List<EscrowHolder> holders) {
        if (committedKwByHolder.isEmpty()) {
            return holders;
        }
        Map<Holder, Long> remaining = new LinkedHashMap<>(committedKwByHolder);
        List<EscrowHolder> result = new ArrayList<>(holders.size() + remaining.size());
        for (EscrowHolder holder : holders) {
            Long kw = holder.getCommitted()
                    ? remaining.remove(new Holder(holder.getWindow(), holder.getRoundId()))
                    : null;
            result.add(
                    kw == null
                            ? holder
                            : holder.toBuilder().setKw(holder.getKw() + kw).build());
        }
        remaining.forEach((holder, kw) -> result.add(EscrowHolder.newBuilder()
                .setWindow(holder.window())
                .setCommitted(true)
                .setRoundId(holder.roundId())
                .setKw(kw)
                .build()));
        return result;
    }

    private void addPledge(OwnPledge pledge) {
        long committedKw = pledge.getCommittedKw();
        long firmKw = (pledge.isStandby() ? pledge.getKw() : 0) - (pledge.isShared() ? 0 : pledge.getHeldKw());
        amountsByWindow.merge(pledge.getWindow(), new Amounts(committedKw, firmKw), Amounts::add);
        if (committedKw > 0) {
            committedKwByHolder.merge(
                    new Holder(pledge.getWindow(), pledge.getRound().getId()), committedKw, Long::sum);
        }
    }
}
