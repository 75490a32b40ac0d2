import static dev.troth.client.TrothClient.await;

import dev.troth.client.EffectFeed;
import dev.troth.client.TrothClient;
import dev.troth.proto.Condition;
import dev.troth.proto.Effect;
import dev.troth.proto.EffectResponse;
import dev.troth.proto.ErrorCode;
import dev.troth.proto.Escrow;
import dev.troth.proto.Federation;
import dev.troth.proto.GetResourceRequest;
import dev.troth.proto.ListRoundsRequest;
import dev.troth.proto.ListRoundsResponse;
import dev.troth.proto.Member;
import dev.troth.proto.Organization;
import dev.troth.proto.PledgeStatus;
import dev.troth.proto.PledgeTerms;
import dev.troth.proto.Resource;
import dev.troth.proto.RespondToEffectRequest;
import dev.troth.proto.Round;
import dev.troth.proto.RoundStatus;
import dev.troth.proto.SubmitPledgeRequest;
import dev.troth.protocol.ApiException;
import dev.troth.protocol.Identifiers;
import dev.troth.protocol.json.Json;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Offers a battery to every open round as a shared pledge, and acts on the rounds that call it. It can be killed and
 * restarted at any moment: pledge names derive from the round, and the effect feed resumes at a stored cursor.
 *
 * <p>Arguments: FEDERATION_FILE RESOURCE_ID CURSOR_FILE. The agent's token is in TROTH_TOKEN.
 */
public final class BatteryAgent {
    private static final Duration POLL_WAIT = Duration.ofSeconds(1);

    private final TrothClient client;
    private final Resource battery;
    private final Path cursorFile;
    /** Open rounds whose pledge is answered or in flight. */
    private final Set<String> offeredRoundIds = ConcurrentHashMap.newKeySet();

    private BatteryAgent(TrothClient client, Resource battery, Path cursorFile) {
        this.client = client;
        this.battery = battery;
        this.cursorFile = cursorFile;
    }

    public static void main(String[] args) throws IOException, InterruptedException {
        String token = System.getenv("TROTH_TOKEN");
        if (args.length != 3 || !Identifiers.isValidId(args[1]) || token == null) {
            System.err.println("usage: TROTH_TOKEN=... BatteryAgent FEDERATION_FILE ORGANIZATION:RESOURCE CURSOR_FILE");
            System.exit(2);
        }
        Federation federation = Json.readFile(Path.of(args[0]), Federation.newBuilder()).build();
        Organization owner = federation.getOrganizationsList().stream()
                .filter(organization -> organization.getId().equals(Identifiers.getOrganizationId(args[1])))
                .findFirst()
                .orElseThrow(() -> new IllegalArgumentException(args[0] + " does not list the owner of " + args[1]));
        try (TrothClient client = TrothClient.newBuilder()
                .setUrls(owner.getKeySet().getMembersList().stream().map(Member::getUrl).toList())
                .setCaCertificate(owner.getCaCertificate())
                .setToken(token)
                .setFederation(federation)
                .build()) {
            Resource battery = await(client.getResource(
                    GetResourceRequest.newBuilder().setName(Identifiers.getName(args[1])).build()));
            new BatteryAgent(client, battery, Path.of(args[2])).run();
        } catch (ApiException e) {
            System.err.println("BatteryAgent: " + e.getMessage());
            System.exit(1);
        }
    }

    private void run() throws IOException, InterruptedException {
        String cursor =
                Files.exists(cursorFile) ? Files.readString(cursorFile, StandardCharsets.ISO_8859_1).strip() : "";
        while (true) {
            try {
                offerToOpenRounds();
                cursor = handleEffects(cursor);
            } catch (ApiException e) {
                if (!e.getError().getRetryable()) {
                    throw e;
                }
                System.err.println("retrying: " + e.getMessage());
                Thread.sleep(POLL_WAIT);
            }
        }
    }

    private void offerToOpenRounds() {
        List<Round> rounds = listOpenRounds();
        offeredRoundIds.retainAll(new HashSet<>(rounds.stream().map(Round::getId).toList()));
        for (Round round : rounds) {
            if (offeredRoundIds.add(round.getId())) {
                // One unreachable home must not delay other rounds, or the effects.
                Thread.startVirtualThread(() -> {
                    if (!submitPledge(round)) {
                        offeredRoundIds.remove(round.getId());
                    }
                });
            }
        }
    }

    private List<Round> listOpenRounds() {
        List<Round> rounds = new ArrayList<>();
        String cursor = "";
        do {
            ListRoundsResponse page =
                    await(client.listRounds(ListRoundsRequest.newBuilder().setAfter(cursor).build()));
            page.getRoundsList().stream()
                    .filter(round -> round.getStatus() == RoundStatus.ROUND_STATUS_OPEN)
                    .filter(round -> round.getTerms().getProduct().equals(battery.getTerms().getProduct()))
                    .forEach(rounds::add);
            cursor = page.getNextCursor();
        } while (!cursor.isEmpty());
        return rounds;
    }

    /** Returns whether the answer is definite. */
    private boolean submitPledge(Round round) {
        byte[] identity = (battery.getId() + " " + round.getId()).getBytes(StandardCharsets.UTF_8);
        SubmitPledgeRequest request = SubmitPledgeRequest.newBuilder()
                .setRoundId(round.getId())
                .setName(UUID.nameUUIDFromBytes(identity).toString())
                .setTerms(PledgeTerms.newBuilder()
                        .setResource(battery.getId())
                        .setKw(battery.getTerms().getCapacityKw())
                        .setEscrow(Escrow.ESCROW_SHARED)
                        .setCondition(Condition.newBuilder().setTotalAtLeastKw(round.getTerms().getTargetKw())))
                .build();
        try {
            PledgeStatus status = await(client.submitPledge(request)).getStatus();
            System.out.println(round.getId() + ": " + status);
            return status != PledgeStatus.PLEDGE_STATUS_PENDING;
        } catch (ApiException e) {
            System.out.println(round.getId() + ": " + e.getMessage());
            return !e.getError().getRetryable();
        }
    }

    /** Returns the next cursor. It is stored only after the effects are handled, so a crash repeats and never skips. */
    private String handleEffects(String cursor) throws IOException {
        EffectFeed feed = client.openEffectFeed(battery.getId(), cursor);
        List<Effect> effects;
        try {
            effects = feed.poll(POLL_WAIT);
        } catch (ApiException e) {
            if (e.getError().getCode() != ErrorCode.ERROR_CODE_INVALID_ARGUMENT || cursor.isEmpty()) {
                throw e;
            }
            System.err.println("reading the feed from its start: " + e.getMessage());
            return "";
        }
        for (Effect effect : effects) {
            if (effect.getWindow().getEndMillis() > System.currentTimeMillis()) {
                scheduleDischarge(effect);
                acknowledgeEffect(effect);
            }
        }
        if (!feed.getCursor().equals(cursor)) {
            Path temporary = Files.writeString(Path.of(cursorFile + ".tmp"), feed.getCursor());
            Files.move(temporary, cursorFile, StandardCopyOption.ATOMIC_MOVE);
        }
        return feed.getCursor();
    }

    private void acknowledgeEffect(Effect effect) {
        try {
            await(client.respondToEffect(RespondToEffectRequest.newBuilder()
                    .setEffectId(effect.getId())
                    .setResponse(EffectResponse.EFFECT_RESPONSE_ACKNOWLEDGED)
                    .build()));
        } catch (ApiException e) {
            if (e.getError().getCode() != ErrorCode.ERROR_CODE_INVALID_STATE) {
                throw e;
            }
            // The feed also lists an effect that has been declined.
            cancelDischarge(effect);
        }
    }

    private static void cancelDischarge(Effect effect) {
        System.out.println("effect " + effect.getId() + ": cancel the discharge");
    }

    /** A real controller keys its schedule by the effect's id, so that a repeated effect changes nothing. */
    private static void scheduleDischarge(Effect effect) {
        System.out.printf(
                "effect %s: discharge %d kW from %s to %s for %s%n",
                effect.getId(),
                effect.getKw(),
                Instant.ofEpochMilli(effect.getWindow().getStartMillis()),
                Instant.ofEpochMilli(effect.getWindow().getEndMillis()),
                effect.getRoundId());
    }
}
