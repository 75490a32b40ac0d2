package dev.troth.node.api;

import static dev.troth.proto.RoundUpdateKind.ROUND_UPDATE_KIND_OPENING;
import static dev.troth.proto.RoundUpdateKind.ROUND_UPDATE_KIND_OUTCOME;
import static dev.troth.proto.RoundUpdateKind.ROUND_UPDATE_KIND_UNSPECIFIED;

import dev.troth.proto.ListRoundUpdatesRequest;
import dev.troth.proto.RoundStatus;
import dev.troth.proto.RoundUpdate;
import dev.troth.proto.RoundUpdateKind;
import dev.troth.proto.Window;
import dev.troth.protocol.Identifiers;
import dev.troth.protocol.json.InputErrors;
import dev.troth.protocol.json.Times;
import java.util.ArrayList;
import java.util.List;

/** Selects updates of the round feed. A round's window must overlap [{@code startMillis}, {@code endMillis}). */
record RoundFilter(Topic topic, long startMillis, long endMillis) {
    /** The part of a filter under which a request waits. An empty or unspecified component matches every update. */
    record Topic(String homeId, String product, RoundUpdateKind kind) {
        static Topic of(RoundUpdate update) {
            return new Topic(
                    Identifiers.getOrganizationId(update.getId()),
                    update.getTerms().getProduct(),
                    update.getStatus() == RoundStatus.ROUND_STATUS_OPEN
                            ? ROUND_UPDATE_KIND_OPENING
                            : ROUND_UPDATE_KIND_OUTCOME);
        }

        String getWaitKey() {
            return homeId + ' ' + kind.getNumber() + ' ' + product;
        }

        /** Returns every topic that includes this one, which is that of an update. */
        List<Topic> listIncludingTopics() {
            List<Topic> topics = new ArrayList<>();
            for (String anyHomeId : List.of("", homeId)) {
                for (String anyProduct : List.of("", product)) {
                    topics.add(new Topic(anyHomeId, anyProduct, ROUND_UPDATE_KIND_UNSPECIFIED));
                    topics.add(new Topic(anyHomeId, anyProduct, kind));
                }
            }
            return topics;
        }

        boolean includes(Topic other) {
            return (homeId.isEmpty() || homeId.equals(other.homeId))
                    && (product.isEmpty() || product.equals(other.product))
                    && (kind == ROUND_UPDATE_KIND_UNSPECIFIED || kind == other.kind);
        }
    }

    /** Throws INVALID_ARGUMENT, naming the parameter. */
    static RoundFilter parse(ListRoundUpdatesRequest request) {
        if (!request.getHome().isEmpty()) {
            Parameters.requireName("home", request.getHome());
        }
        if (!request.getProduct().isEmpty()) {
            Parameters.requireName("product", request.getProduct());
        }
        if (request.getKind() == RoundUpdateKind.UNRECOGNIZED) {
            throw InputErrors.createMismatch("kind", "OPENING or OUTCOME", Integer.toString(request.getKindValue()));
        }
        long endMillis = request.getWindowEndMillis() == 0 ? Long.MAX_VALUE : request.getWindowEndMillis();
        if (endMillis <= request.getWindowStartMillis()) {
            throw InputErrors.createMismatch("window_end", "after window_start", Times.formatTime(endMillis));
        }
        return new RoundFilter(
                new Topic(request.getHome(), request.getProduct(), request.getKind()),
                request.getWindowStartMillis(),
                endMillis);
    }

    boolean matches(RoundUpdate update) {
        Window window = update.getTerms().getWindow();
        return window.getStartMillis() < endMillis
                && window.getEndMillis() > startMillis
                && topic.includes(Topic.of(update));
    }
}
