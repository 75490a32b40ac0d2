package dev.troth.node.api;

import com.google.protobuf.InvalidProtocolBufferException;
import dev.troth.core.view.RoundView;
import dev.troth.ledger.InvariantViolation;
import dev.troth.proto.DispositionDetail;
import dev.troth.proto.Outcome;
import dev.troth.proto.Pledge;
import dev.troth.proto.Receipt;
import dev.troth.proto.Round;
import dev.troth.proto.StreamMessage;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Builds agents' views of one page of a round. Each lists only the pledges on that agent's resources. */
final class AgentRounds {
    record Agent(Set<String> resourceIds, Consumer<Round> output) {}

    /** What an outcome says about one pledge beyond its number and its disposition. */
    private record PrivateDetail(String reason, List<String> takenBy, long partialKw) {
        static final PrivateDetail NONE = new PrivateDetail("", List.of(), 0);
    }

    private final RoundView view;
    private final long maxTermsBytes;
    private final @Nullable Receipt receipt;
    private final Map<PrivateDetail, Integer> detailCounts = new HashMap<>();

    /** {@code maxTermsBytes} ends each agent's page, and bounds what is decoded at once. */
    AgentRounds(RoundView view, long maxTermsBytes, @Nullable Receipt receipt) {
        this.view = view;
        this.maxTermsBytes = maxTermsBytes;
        this.receipt = receipt;
        if (receipt != null) {
            for (DispositionDetail detail :
                    parseOutcome(receipt).getDispositions().getDetailsList()) {
                detailCounts.merge(
                        new PrivateDetail(detail.getReason(), detail.getTakenByList(), detail.getCommittedKw()),
                        1,
                        Integer::sum);
            }
            detailCounts.remove(PrivateDetail.NONE);
        }
    }

    /** Gives each agent the view that it would get alone, with one pass over the pledges unless their terms are large. */
    void sendViews(List<Agent> agents) {
        if (agents.size() == 1) {
            Agent agent = agents.getFirst();
            agent.output().accept(completeView(view.toProto(agent.resourceIds()::contains, maxTermsBytes).toBuilder()));
        } else if (!agents.isEmpty() && !sendFromOnePass(agents)) {
            sendViews(agents.subList(0, agents.size() / 2));
            sendViews(agents.subList(agents.size() / 2, agents.size()));
        }
    }

    /** Returns false, and sends nothing, if the agents' pledges together reach the limit that ends a page. */
    private boolean sendFromOnePass(List<Agent> agents) {
        Map<String, List<List<Pledge>>> pagesByResource = new HashMap<>();
        List<List<Pledge>> pages = new ArrayList<>(agents.size());
        for (Agent agent : agents) {
            List<Pledge> page = new ArrayList<>(1);
            pages.add(page);
            agent.resourceIds()
                    .forEach(id -> pagesByResource
                            .computeIfAbsent(id, _ -> new ArrayList<>(1))
                            .add(page));
        }
        Round shared = view.toProto(pagesByResource::containsKey, maxTermsBytes);
        long termsBytes = 0;
        for (Pledge pledge : shared.getPledgesList()) {
            termsBytes += pledge.getTerms().getSerializedSize();
            pagesByResource
                    .getOrDefault(pledge.getTerms().getResource(), List.of())
                    .forEach(page -> page.add(pledge));
        }
        if (termsBytes >= maxTermsBytes) {
            return false;
        }
        Round summary = shared.toBuilder().clearPledges().build();
        for (int index = 0; index < agents.size(); index++) {
            agents.get(index).output().accept(completeView(summary.toBuilder().addAllPledges(pages.get(index))));
        }
        return true;
    }

    /** A receipt cannot be redacted, so it is withheld unless {@code round} shows every private detail that it has. */
    private Round completeView(Round.Builder round) {
        round.setPledgesFiltered(true);
        if (receipt == null) {
            return round.build();
        }
        return (hasHiddenDetail(round.getPledgesList()) ? round.setReceiptWithheld(true) : round.setReceipt(receipt))
                .build();
    }

    private boolean hasHiddenDetail(List<Pledge> pledges) {
        Map<PrivateDetail, Integer> shownCounts = new HashMap<>();
        for (Pledge pledge : pledges) {
            long partialKw = pledge.getCommittedKw() < pledge.getTerms().getKw() ? pledge.getCommittedKw() : 0;
            shownCounts.merge(
                    new PrivateDetail(pledge.getReason(), pledge.getTakenByList(), partialKw), 1, Integer::sum);
        }
        return detailCounts.entrySet().stream()
                .anyMatch(entry -> shownCounts.getOrDefault(entry.getKey(), 0) < entry.getValue());
    }

    private static Outcome parseOutcome(Receipt receipt) {
        try {
            return StreamMessage.parseFrom(receipt.getMessage().getMessage()).getOutcome();
        } catch (InvalidProtocolBufferException e) {
            throw new InvariantViolation("an outcome that this organization has applied is malformed", e);
        }
    }
}
