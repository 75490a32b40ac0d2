package dev.troth.testkit.simulation.federation;

import dev.troth.core.rules.Feature;
import dev.troth.core.rules.Rules;
import dev.troth.proto.ApiError;
import dev.troth.proto.Pledge;
import dev.troth.proto.PledgeTerms;
import dev.troth.proto.Round;
import dev.troth.proto.RoundStatus;
import dev.troth.proto.RoundTerms;
import dev.troth.proto.SubmitPledgeRequest;
import dev.troth.protocol.Identifiers;
import java.time.Duration;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * After healing, opens one round at each organization that needs a pledge from every organization, so that it can
 * finalize only if every stream flows. A round that misses a pledge is followed by another.
 *
 * <p>A home of rules version 5 cannot name an organization that lacks version 4. That organization's own round needs
 * both streams between the two.
 */
final class LivenessProbe {
    private static final String RESOURCE_NAME = "probe";
    private static final Duration OPEN_DURATION = Duration.ofSeconds(1);
    private static final Duration ANNOUNCEMENT_DELAY = Duration.ofMillis(300);

    private final RunContext context;
    private final List<OrganizationClient> clients;
    private final Function<String, Rules> getActiveRules;
    private final SortedMap<String, String> lastResultsByHome = new TreeMap<>();
    private int roundCount;

    LivenessProbe(RunContext context, List<OrganizationClient> clients, Function<String, Rules> getActiveRules) {
        this.context = context;
        this.getActiveRules = getActiveRules;
        this.clients = clients;
    }

    void start() {

        for (OrganizationClient client : clients) {
            lastResultsByHome.put(client.getOrganizationId(), "no answer");
            client.putResource(RESOURCE_NAME, TermsGenerator.LARGE_RESOURCE, () -> openRound(client));
        }
    }

    /** Returns null once a round has finalized at every organization. */
    @Nullable
    String describeUnfinishedRounds() {
        return lastResultsByHome.isEmpty() ? null : "no probe round has finalized at " + lastResultsByHome;
    }

    private void openRound(OrganizationClient home) {
        String name = "probe-" + ++roundCount;
        String roundId = Identifiers.join(home.getOrganizationId(), name);
        boolean needsWarnings = getActiveRules.apply(home.getOrganizationId()).has(Feature.MINIMUM_ROUND_VERSION);
        List<OrganizationClient> members = clients.stream()
                .filter(client -> !needsWarnings
                        || getActiveRules.apply(client.getOrganizationId()).has(Feature.WARNINGS))
                .toList();
        var terms = RoundTerms.newBuilder()
                .setTargetKw(members.size())
                .setDeadlineMillis(context.getSimulation().getWallMillis() + OPEN_DURATION.toMillis())
                .setWindow(TermsGenerator.createWindow(0, 1))
                .addAllAudience(members.stream()
                        .map(OrganizationClient::getOrganizationId)
                        .toList())
                .build();
        home.openRound(name, terms, _ -> {});
        context.schedule(ANNOUNCEMENT_DELAY, () -> members.forEach(client -> submitPledge(client, roundId)));
        context.schedule(OPEN_DURATION, () -> pollOutcome(home, roundId));
    }

    private void submitPledge(OrganizationClient client, String roundId) {
        var request = SubmitPledgeRequest.newBuilder()
                .setRoundId(roundId)
                .setName("for-" + Identifiers.getName(roundId))
                .setTerms(PledgeTerms.newBuilder()
                        .setResource(Identifiers.join(client.getOrganizationId(), RESOURCE_NAME))
                        .setKw(1))
                .build();
        client.submitPledge(request, reply -> {
            if (reply instanceof Reply.Failure<Pledge>(ApiError error)) {
                lastResultsByHome.replace(
                        Identifiers.getOrganizationId(roundId), client.getOrganizationId() + ": " + error.getMessage());
            }
        });
    }

    private void pollOutcome(OrganizationClient home, String roundId) {
        home.readRound(roundId, reply -> {
            RoundStatus status = reply instanceof Reply.Success<Round>(Round round)
                    ? round.getStatus()
                    : RoundStatus.ROUND_STATUS_UNSPECIFIED;
            switch (status) {
                case ROUND_STATUS_FINALIZED -> lastResultsByHome.remove(home.getOrganizationId());
                case ROUND_STATUS_OPEN, ROUND_STATUS_CLOSING ->
                    context.schedule(ANNOUNCEMENT_DELAY, () -> pollOutcome(home, roundId));
                case ROUND_STATUS_ABORTED, ROUND_STATUS_ABANDONED, ROUND_STATUS_UNSPECIFIED, UNRECOGNIZED ->
                    openRound(home);
            }
        });
    }
}
