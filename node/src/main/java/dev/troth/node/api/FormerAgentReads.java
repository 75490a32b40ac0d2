package dev.troth.node.api;

import dev.troth.core.view.PledgeView;
import dev.troth.node.api.feed.FormerAgents;
import dev.troth.node.replica.ReplicaService;
import dev.troth.proto.Caller;
import dev.troth.proto.Effect;
import dev.troth.proto.EffectHistoryEntry;
import dev.troth.proto.EffectResponse;
import dev.troth.proto.ListEffectsResponse;
import dev.troth.proto.MessageLocation;
import dev.troth.proto.Resource;
import dev.troth.proto.Role;
import dev.troth.proto.StoredFormerAgent;
import dev.troth.protocol.Identifiers;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * What a resource's former agent may still read: the pledges that were accepted while it was listed, with their notices,
 * warnings and history. It gets no effect that nobody has answered, because a removed agent must not be told to act.
 */
final class FormerAgentReads {
    private final ReplicaService replica;
    private final FormerAgents formerAgents;
    private final Executor executor;

    FormerAgentReads(ReplicaService replica, FormerAgents formerAgents, Executor executor) {
        this.replica = replica;
        this.formerAgents = formerAgents;
        this.executor = executor;
    }

    /** Returns the caller's removals by resource id. Call it after the read of the scope, so that none is missing. */
    Map<String, StoredFormerAgent> getRemovals(Caller caller) {
        return caller.getRole() == Role.ROLE_AGENT ? formerAgents.getEntries(caller.getSubject()) : Map.of();
    }

    static boolean isVisible(@Nullable PledgeView pledge, @Nullable StoredFormerAgent removal) {
        MessageLocation answer = pledge == null ? null : pledge.getAnswerLocation();
        return removal != null && answer != null && answer.getHeight() <= removal.getHeight();
    }

    /** {@code removalsByEffectId} has the page's entries that are on a former resource. */
    CompletableFuture<ListEffectsResponse> filterPage(
            ListEffectsResponse page, Map<String, StoredFormerAgent> removalsByEffectId) {
        if (removalsByEffectId.isEmpty()) {
            return CompletableFuture.completedFuture(page);
        }
        return readVisiblePledges(removalsByEffectId).thenApply(pledges -> {
            Predicate<String> isVisible = id -> !removalsByEffectId.containsKey(id) || pledges.containsKey(id);
            return page.toBuilder()
                    .clearEffects()
                    .addAllEffects(page.getEffectsList().stream()
                            .filter(effect -> isVisible.test(effect.getId()) && !awaitsAnswer(effect, pledges))
                            .toList())
                    .clearNotices()
                    .addAllNotices(page.getNoticesList().stream()
                            .filter(notice -> isVisible.test(notice.getEffectId()))
                            .toList())
                    .clearWarnings()
                    .addAllWarnings(page.getWarningsList().stream()
                            .filter(warning -> isVisible.test(warning.getEffectId()))
                            .toList())
                    .build();
        });
    }

    CompletableFuture<Resource> filterHistory(Resource page, StoredFormerAgent removal) {
        Set<String> effectIds = page.getHistoryList().stream()
                .map(EffectHistoryEntry::getEffectId)
                .collect(Collectors.toSet());
        return readVisiblePledges(effectIds.stream().collect(Collectors.toMap(Function.identity(), _ -> removal)))
                .thenApply(pledges -> page.toBuilder()
                        .clearHistory()
                        .addAllHistory(page.getHistoryList().stream()
                                .filter(entry -> pledges.containsKey(entry.getEffectId()))
                                .toList())
                        .build());
    }

    private boolean awaitsAnswer(Effect effect, Map<String, PledgeView> pledges) {
        PledgeView pledge = pledges.get(effect.getId());
        return pledge != null
                && effect.getWindow().getEndMillis() > new OrganizationTime(replica).getBlockMillis()
                && pledge.toProto().getEffectResponse() == EffectResponse.EFFECT_RESPONSE_UNSPECIFIED;
    }

    private CompletableFuture<Map<String, PledgeView>> readVisiblePledges(
            Map<String, StoredFormerAgent> removalsByEffectId) {
        return replica.read(true, queries -> {
                    Map<String, PledgeView> pledges = new HashMap<>();
                    removalsByEffectId.forEach((id, removal) -> {
                        PledgeView pledge = queries.getPledge(Identifiers.getName(id));
                        if (pledge != null && isVisible(pledge, removal)) {
                            pledges.put(id, pledge);
                        }
                    });
                    return pledges;
                })
                .thenApplyAsync(Function.identity(), executor);
    }
}
