import static dev.troth.client.TrothClient.await;

import dev.troth.client.EffectRunner;
import dev.troth.client.RoundFeed;
import dev.troth.client.TrothClient;
import dev.troth.proto.CapacityStep;
import dev.troth.proto.Condition;
import dev.troth.proto.Effect;
import dev.troth.proto.EffectNotice;
import dev.troth.proto.EffectWarning;
import dev.troth.proto.EnergyBalance;
import dev.troth.proto.ErrorCode;
import dev.troth.proto.Escrow;
import dev.troth.proto.EscrowInterval;
import dev.troth.proto.Federation;
import dev.troth.proto.GetPledgeRequest;
import dev.troth.proto.GetResourceRequest;
import dev.troth.proto.ListRoundUpdatesRequest;
import dev.troth.proto.NoticeReason;
import dev.troth.proto.Pledge;
import dev.troth.proto.PledgeStatus;
import dev.troth.proto.PledgeTerms;
import dev.troth.proto.Resource;
import dev.troth.proto.RoundStatus;
import dev.troth.proto.RoundUpdate;
import dev.troth.proto.SubmitPledgeRequest;
import dev.troth.proto.Window;
import dev.troth.proto.WithdrawPledgeRequest;
import dev.troth.protocol.ApiException;
import dev.troth.protocol.Identifiers;
import dev.troth.protocol.json.Json;
import java.io.IOException;
import java.math.BigInteger;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.PriorityBlockingQueue;
import java.util.concurrent.locks.LockSupport;

/**
 * Offers a battery to every open round as a shared pledge, and acts on its effects and notices. It can be killed and
 * restarted at any moment: pledge names derive from the round, and CURSOR_FILE holds the schedule. The
 * directory CURSOR_FILE.withdrawals has an empty file for each pledge that the agent itself has withdrawn.
 *
 * <p>Arguments: FEDERATION_FILE RESOURCE_ID CURSOR_FILE. The agent's token is in TROTH_TOKEN. Each process of a
 * redundant pair has a name of its own in TROTH_INSTANCE.
 */
public final class BatteryAgent {
    private static final Duration RETRY_INTERVAL = Duration.ofSeconds(1);
    private static final Duration FEED_WAIT = Duration.ofSeconds(10);
    /** No feed reports a change of the resource, so the agent polls it while a round is open. */
    private static final Duration RESOURCE_POLL_INTERVAL = Duration.ofSeconds(1);
    /** The server truncates a resource's lists. An offer that they do not explain is read again at this interval. */
    private static final Duration RECHECK_INTERVAL = Duration.ofSeconds(10);
    /** The client retries OVERLOADED until its timeout, during which the request's thread serves no other round. */
    private static final Duration PLEDGE_TIMEOUT = Duration.ofSeconds(3);

    private BatteryAgent() {}

    public static void main(String[] args) throws IOException, InterruptedException {
        String token = System.getenv("TROTH_TOKEN");
        if (args.length != 3 || !Identifiers.isValidId(args[1]) || token == null) {
            System.err.println("usage: TROTH_TOKEN=... BatteryAgent FEDERATION_FILE ORGANIZATION:RESOURCE CURSOR_FILE");
            System.exit(2);
        }
        Federation federation = Json.readFile(Path.of(args[0]), Federation.newBuilder()).build();
        var builder = TrothClient.newBuilder()
                .setFederation(federation)
                .setOrganization(Identifiers.getOrganizationId(args[1]))
                .setToken(token);
        try (TrothClient client = builder.build();
                TrothClient pledgeClient = builder.setTimeout(PLEDGE_TIMEOUT).build()) {
            // The runner must not wait for a request: its stored schedule holds during an outage too.
            try {
                Thread.ofPlatform().daemon().start(() ->
                        new Pledger(pledgeClient, awaitResource(client, args[1]), Path.of(args[2] + ".withdrawals")).run());
            } catch (OutOfMemoryError e) {
                System.err.println("BatteryAgent: cannot start a thread, so this run only delivers: " + e.getMessage());
            }
            String instance = System.getenv().getOrDefault("TROTH_INSTANCE", "");
            new EffectRunner(client, args[1], Path.of(args[2]), instance, new Inverter(client, args[1])).run();
        } catch (ApiException e) {
            System.err.println("BatteryAgent: " + e.getMessage());
            System.exit(1);
        }
    }

    private static Resource awaitResource(TrothClient client, String resourceId) {
        while (true) {
            try {
                return fetchResource(client, resourceId);
            } catch (ApiException e) {
                System.err.println("cannot read the resource: " + e.getMessage());
                LockSupport.parkNanos(RETRY_INTERVAL.toNanos());
            }
        }
    }

    private static Resource fetchResource(TrothClient client, String resourceId) {
        return fetchResource(client, resourceId, Window.getDefaultInstance());
    }

    private static Resource fetchResource(TrothClient client, String resourceId, Window window) {
        return await(client.getResource(GetResourceRequest.newBuilder()
                .setName(Identifiers.getName(resourceId))
                .setStartMillis(window.getStartMillis())
                .setEndMillis(window.getEndMillis())
                .build()));
    }

    /** Returns the part of {@code freeKw} that the round admits, which is 0 for another product or zone. */
    private static long limitOfferKw(Resource battery, RoundUpdate round, long freeKw) {
        List<String> zones = round.getTerms().getZonesList();
        if (!battery.getTerms().getProduct().equals(round.getTerms().getProduct())
                || (!zones.isEmpty() && !zones.contains(battery.getTerms().getZone()))) {
            return 0;
        }
        return round.getTerms().getMaxKw() == 0 ? freeKw : Math.min(freeKw, round.getTerms().getMaxKw());
    }

    /** Returns the offer by the battery's lists, with which one read checks all rounds. They can omit holdings. */
    private static long computeOfferKw(Resource battery, RoundUpdate round) {
        Window window = round.getTerms().getWindow();
        long offerKw = Long.MAX_VALUE;
        long scheduledMillis = 0;
        for (CapacityStep step : battery.getTerms().getScheduleList()) {
            long overlapMillis = computeOverlapMillis(window, step.getWindow());
            if (overlapMillis > 0) {
                offerKw = Math.min(offerKw, step.getCapacityKw());
                scheduledMillis += overlapMillis;
            }
        }
        if (scheduledMillis == 0 || scheduledMillis < window.getEndMillis() - window.getStartMillis()) {
            offerKw = Math.min(offerKw, battery.getTerms().getCapacityKw());
        }
        for (EscrowInterval interval : battery.getEscrowList()) {
            if (computeHeldKw(interval) > 0 && computeOverlapMillis(window, interval.getWindow()) > 0) {
                offerKw = Math.min(offerKw, Math.max(0, interval.getCapacityKw() - computeHeldKw(interval)));
            }
        }
        for (EnergyBalance balance : battery.getEnergyBalancesList()) {
            long overlapMillis = computeOverlapMillis(window, balance.getPeriod());
            if (overlapMillis > 0) {
                offerKw = BigInteger.valueOf(balance.getRemainingKwh())
                        .multiply(BigInteger.valueOf(Duration.ofHours(1).toMillis()))
                        .add(BigInteger.valueOf(computeLockedKwMillis(battery, balance.getPeriod())))
                        .divide(BigInteger.valueOf(overlapMillis))
                        .min(BigInteger.valueOf(offerKw))
                        .longValueExact();
            }
        }
        return limitOfferKw(battery, round, offerKw);
    }

    /** {@code remaining_kwh} excludes this energy, but locks are temporary and do not limit a new shared pledge. */
    private static long computeLockedKwMillis(Resource battery, Window period) {
        return battery.getHoldersList().stream()
                .filter(holder -> holder.getLocked() && holder.getEscrow() == Escrow.ESCROW_SHARED)
                .mapToLong(holder -> holder.getKw() * Math.max(0, computeOverlapMillis(period, holder.getWindow())))
                .sum();
    }

    /** Returns the power that no shared pledge can have. */
    private static long computeHeldKw(EscrowInterval interval) {
        return interval.getCommittedKw() + interval.getFirmKw();
    }

    /** Returns the inputs of an offer that change without a new version of the resource. */
    private static List<Object> listBalances(Resource battery) {
        List<Object> balances = new ArrayList<>();
        battery.getEnergyBalancesList().forEach(balance -> balances.add(balance.getRemainingKwh()));
        battery.getEscrowList().stream()
                .filter(interval -> computeHeldKw(interval) > 0)
                .forEach(interval -> balances.add(Map.entry(interval.getWindow(), computeHeldKw(interval))));
        return balances;
    }

    /** The result is not positive for disjoint windows. */
    private static long computeOverlapMillis(Window first, Window second) {
        return Math.min(first.getEndMillis(), second.getEndMillis())
                - Math.max(first.getStartMillis(), second.getStartMillis());
    }

    private record Attempt(int failureCount, long priority, RoundUpdate round) {
        /** Sorts new rounds ahead of retries, and the newest round first. */
        static final Comparator<Attempt> ORDER =
                Comparator.comparingInt(Attempt::failureCount).thenComparingLong(Attempt::priority);
    }

    /** A completed attempt and the state of the resource at its last check. {@code kw} is the offer by its lists. */
    private record Offer(Attempt attempt, long kw, long resourceVersion, List<Object> balances, Instant recheckTime) {}

    /** Pledges on threads of its own, so that no number of rounds and no unreachable home delays an effect. */
    private static final class Pledger {
        /** This bounds the retries to an unreachable home, however many of its rounds are open. */
        private static final int MAX_REQUESTS_PER_HOME = 4;
        /** Release 0.4.0 truncates a resource's {@code holders} to this length, without {@code holders_truncated}. */
        private static final int MAX_LISTED_HOLDERS = 1_000;

        private final TrothClient client;
        private final Path withdrawalDirectory;
        private final Map<String, Executor> executorsByHome = new ConcurrentHashMap<>();
        private final Set<String> openRoundIds = ConcurrentHashMap.newKeySet();
        private final Map<String, Queue<Attempt>> attemptsByHome = new ConcurrentHashMap<>();
        private final Map<String, Offer> offersByRound = new ConcurrentHashMap<>();
        private volatile Resource battery;
        private long nextPriority;

        Pledger(TrothClient client, Resource battery, Path withdrawalDirectory) {
            this.client = client;
            this.withdrawalDirectory = withdrawalDirectory;
            this.battery = battery;
        }

        /** The feed starts with the open rounds, so this side of the agent stores no cursor. */
        void run() {
            // The battery's product can change during a long poll, so the feed has no filter.
            var request = ListRoundUpdatesRequest.getDefaultInstance();
            RoundFeed feed = new RoundFeed(client, request);
            while (true) {
                try {
                    feed.poll(openRoundIds.isEmpty() ? FEED_WAIT : RESOURCE_POLL_INTERVAL, this::onUpdate);
                    checkOffers();
                } catch (ApiException e) {
                    System.err.println("cannot read the round feed: " + e.getMessage());
                    if (!e.getError().getRetryable()) {
                        openRoundIds.clear();
                        feed = new RoundFeed(client, request);
                    }
                    LockSupport.parkNanos(RETRY_INTERVAL.toNanos());
                } catch (RuntimeException e) { // The process outlives this thread, so no supervisor would restart it.
                    System.err.println("cannot handle the round feed: " + e);
                    LockSupport.parkNanos(RETRY_INTERVAL.toNanos());
                }
            }
        }

        private void recordOffer(Attempt attempt, long offerKw, Resource resource, Instant recheckTime) {
            var offer = new Offer(attempt, offerKw, resource.getVersion(), listBalances(resource), recheckTime);
            offersByRound.put(attempt.round().getId(), offer);
        }

        /** Enqueues each open round whose offer has risen, or has fallen after a change of the battery's terms. */
        private void checkOffers() {
            offersByRound.keySet().retainAll(openRoundIds);
            if (offersByRound.isEmpty()) {
                return;
            }
            battery = fetchResource(client, battery.getId());
            List<Object> balances = listBalances(battery);
            for (Offer offer : offersByRound.values()) {
                boolean hasNewTerms = battery.getVersion() != offer.resourceVersion();
                boolean isRecheckDue = !Instant.now().isBefore(offer.recheckTime());
                if (isRecheckDue || hasNewTerms || !balances.equals(offer.balances())) {
                    long offerKw = computeOfferKw(battery, offer.attempt().round());
                    if (isRecheckDue || offerKw > offer.kw() || (offerKw < offer.kw() && hasNewTerms)) {
                        offersByRound.remove(offer.attempt().round().getId());
                        enqueuePledge(offer.attempt());
                    } else {
                        recordOffer(offer.attempt(), offer.kw(), battery, offer.recheckTime());
                    }
                }
            }
        }

        private void onUpdate(RoundUpdate round) {
            if (round.getStatus() != RoundStatus.ROUND_STATUS_OPEN) {
                openRoundIds.remove(round.getId());
            } else if (openRoundIds.add(round.getId())) {
                var attempt = new Attempt(0, nextPriority--, round);
                if (round.getTerms().getProduct().equals(battery.getTerms().getProduct())
                        || mayHavePledge(battery, round)) {
                    enqueuePledge(attempt);
                } else { // If the cached product is stale, checkOffers enqueues the round after this page.
                    recordOffer(attempt, 0, battery, Instant.MAX);
                }
            }
        }

        private void enqueuePledge(Attempt attempt) {
            String homeId = Identifiers.getOrganizationId(attempt.round().getId());
            Queue<Attempt> attempts =
                    attemptsByHome.computeIfAbsent(homeId, key -> new PriorityBlockingQueue<>(1, Attempt.ORDER));
            attempts.add(attempt);
            getExecutor(homeId).execute(() -> runAttempt(attempts.remove()));
        }

        private void runAttempt(Attempt attempt) {
            if (openRoundIds.contains(attempt.round().getId()) && !submitPledge(attempt)) {
                LockSupport.parkNanos(RETRY_INTERVAL.toNanos());
                enqueuePledge(new Attempt(attempt.failureCount() + 1, attempt.priority(), attempt.round()));
            }
        }

        private Executor getExecutor(String homeId) {
            return executorsByHome.computeIfAbsent(
                    homeId, key -> Executors.newFixedThreadPool(MAX_REQUESTS_PER_HOME, Thread.ofVirtual().factory()));
        }

        private String deriveName(RoundUpdate round, int revision) {
            byte[] identity = (battery.getId() + " " + round.getId()).getBytes(StandardCharsets.UTF_8);
            return UUID.nameUUIDFromBytes(identity) + (revision == 0 ? "" : "-" + revision);
        }

        private SubmitPledgeRequest prepareRequest(RoundUpdate round, long offerKw, int revision, String replacedId) {
            return SubmitPledgeRequest.newBuilder()
                    .setRoundId(round.getId())
                    .setName(deriveName(round, revision))
                    .setTerms(PledgeTerms.newBuilder()
                            .setReplaces(replacedId)
                            .setResource(battery.getId())
                            .setKw(offerKw)
                            .setEscrow(Escrow.ESCROW_SHARED)
                            .setCondition(Condition.newBuilder().setTotalAtLeastKw(round.getTerms().getTargetKw())))
                    .build();
        }

        /** Returns whether the answer is definite. */
        private boolean submitPledge(Attempt attempt) {
            RoundUpdate round = attempt.round();
            Resource resource = null;
            long offerKw = 0;
            long listedKw = 0;
            try {
                resource = fetchResource(client, battery.getId(), round.getTerms().getWindow());
                listedKw = computeOfferKw(resource, round);
                // Release 0.4.0 has no free_shared_kw.
                offerKw = resource.hasFreeSharedKw() ? limitOfferKw(resource, round, resource.getFreeSharedKw()) : listedKw;
                Pledge pledge = offerKw > 0 ? submitOffer(round, offerKw) : null;
                if (pledge != null && pledge.getOtherProduct()) { // The product changed between the read and the pledge.
                    offerKw = 0;
                    listedKw = 0;
                } else if (offerKw == 0 && mayHavePledge(resource, round)) {
                    pledge = findLastAdmitted(listRevisions(round));
                }
                if (pledge != null) {
                    boolean isAccepted = pledge.getStatus() == PledgeStatus.PLEDGE_STATUS_ACCEPTED;
                    if (offerKw == 0 && isAccepted && !pledge.getChangePending()) {
                        pledge = withdrawPledge(pledge);
                    }
                    System.out.println(round.getId() + ": " + pledge.getStatus());
                    if (pledge.getStatus() == PledgeStatus.PLEDGE_STATUS_PENDING || pledge.getChangePending()) {
                        return false;
                    }
                }
            } catch (ApiException e) {
                System.out.println(round.getId() + ": " + e.getMessage());
                // A delayed attempt can bind the name first.
                if (e.getError().getRetryable() || e.getError().getCode() == ErrorCode.ERROR_CODE_ID_CONFLICT) {
                    return false;
                }
            } catch (RuntimeException e) {
                System.err.println(round.getId() + ": " + e);
                return false;
            }
            if (resource != null) {
                Instant recheckTime = offerKw == listedKw ? Instant.MAX : Instant.now().plus(RECHECK_INTERVAL);
                recordOffer(attempt, listedKw, resource, recheckTime);
            }
            return true;
        }

        private static boolean mayHavePledge(Resource resource, RoundUpdate round) {
            return resource.getHoldersTruncated()
                    || resource.getHoldersCount() >= MAX_LISTED_HOLDERS
                    || resource.getHoldersList().stream().anyMatch(holder -> holder.getRoundId().equals(round.getId()));
        }

        private Pledge withdrawPledge(Pledge pledge) {
            try {
                Files.createDirectories(withdrawalDirectory);
                Files.writeString(getWithdrawalFile(pledge), "");
            } catch (IOException e) {
                System.err.println("the withdrawal of " + pledge.getId() + " is final, because it cannot be recorded: " + e);
            }
            return await(client.withdrawPledge(WithdrawPledgeRequest.newBuilder()
                    .setRoundId(pledge.getRoundId())
                    .setName(Identifiers.getName(pledge.getId()))
                    .build()));
        }

        private Path getWithdrawalFile(Pledge pledge) {
            return withdrawalDirectory.resolve(Identifiers.getName(pledge.getId()));
        }

        private Pledge submitOffer(RoundUpdate round, long offerKw) {
            try {
                Pledge pledge = await(client.submitPledge(prepareRequest(round, offerKw, 0, "")));
                if (pledge.getStatus() != PledgeStatus.PLEDGE_STATUS_WITHDRAWN) {
                    return pledge;
                }
            } catch (ApiException e) {
                if (e.getError().getCode() == ErrorCode.ERROR_CODE_INSUFFICIENT_CAPACITY) {
                    System.out.println(round.getId() + ": " + e.getMessage());
                } else if (e.getError().getCode() != ErrorCode.ERROR_CODE_ID_CONFLICT) {
                    throw e;
                }
            }
            return revisePledge(round, offerKw);
        }

        /** Reads the earlier revisions, which a restart forgets, and submits the next if {@code offerKw} differs. */
        private Pledge revisePledge(RoundUpdate round, long offerKw) {
            List<Pledge> revisions = listRevisions(round);
            Pledge last = revisions.isEmpty() ? null : revisions.getLast();
            Pledge lastAdmitted = findLastAdmitted(revisions);
            if (lastAdmitted != null
                    && lastAdmitted.getStatus() == PledgeStatus.PLEDGE_STATUS_WITHDRAWN
                    && Files.exists(getWithdrawalFile(lastAdmitted))) {
                lastAdmitted = null; // Only an operator's withdrawal is final.
            }
            if (lastAdmitted != null
                    && (lastAdmitted.getStatus() != PledgeStatus.PLEDGE_STATUS_ACCEPTED
                            || lastAdmitted.getChangePending()
                            || lastAdmitted.getTerms().getKw() == offerKw)) {
                return lastAdmitted;
            }
            if (last != null && last.hasRefusal() && last.getTerms().getKw() == offerKw) {
                return last;
            }
            String replacedId = lastAdmitted == null ? "" : lastAdmitted.getId();
            return await(client.submitPledge(prepareRequest(round, offerKw, revisions.size(), replacedId)));
        }

        private List<Pledge> listRevisions(RoundUpdate round) {
            List<Pledge> revisions = new ArrayList<>();
            for (Pledge pledge; (pledge = findPledge(round, revisions.size())) != null; ) {
                revisions.add(pledge);
            }
            return revisions;
        }

        /** Returns null if every revision was refused. */
        private static Pledge findLastAdmitted(List<Pledge> revisions) {
            return revisions.reversed().stream()
                    .filter(pledge -> pledge.getStatus() != PledgeStatus.PLEDGE_STATUS_REFUSED)
                    .findFirst()
                    .orElse(null);
        }

        /** Returns null if {@code revision} does not exist. */
        private Pledge findPledge(RoundUpdate round, int revision) {
            try {
                return await(client.getPledge(GetPledgeRequest.newBuilder()
                        .setRoundId(round.getId())
                        .setName(deriveName(round, revision))
                        .build()));
            } catch (ApiException e) {
                if (e.getError().getCode() != ErrorCode.ERROR_CODE_NOT_FOUND) {
                    throw e;
                }
                return null;
            }
        }
    }

    /** A real controller keys its state by the effect's id, so that a repeated callback changes nothing. */
    private record Inverter(TrothClient client, String resourceId) implements EffectRunner.Device {
        @Override
        public Optional<String> checkEffect(Effect effect, Pledge pledge) {
            return pledge.getProduct().isEmpty()
                            || pledge.getProduct().equals(fetchResource(client, resourceId).getTerms().getProduct())
                    ? Optional.empty()
                    : Optional.of("the resource's product has changed since the pledge");
        }

        @Override
        public void onResume(Set<String> activeIds) {
            System.out.println("stop every discharge except " + activeIds);
        }

        @Override
        public void onScheduled(Effect effect) {
            System.out.printf(
                    "effect %s: discharge %d kW from %s to %s for %s%n",
                    effect.getId(),
                    effect.getKw(),
                    Instant.ofEpochMilli(effect.getWindow().getStartMillis()),
                    Instant.ofEpochMilli(effect.getWindow().getEndMillis()),
                    effect.getRoundId());
        }

        @Override
        public void onStart(Effect effect) {
            System.out.println("effect " + effect.getId() + ": start the discharge");
        }

        @Override
        public void onStop(String effectId) {
            System.out.println("effect " + effectId + ": cancel the discharge");
        }

        @Override
        public void onNotice(EffectNotice notice) {
            if (notice.getReason() == NoticeReason.NOTICE_REASON_TARGET_LOST) {
                System.out.println("round " + notice.getRoundId() + ": only " + notice.getRemainingKw() + " kW remain");
            }
        }

        /** Tells the plant's operator. The discharge stays scheduled: other plants count on it until it is declined. */
        @Override
        public void onWarning(EffectWarning warning) {
            System.out.printf(
                    "warning for %s: %s, assured_kw=%s target_kw=%d unconfirmed=%s%n",
                    warning.getEffectId(),
                    warning.getReason(),
                    warning.hasAssuredKw() ? warning.getAssuredKw() : "unknown",
                    warning.getTargetKw(),
                    String.join(",", warning.getUnconfirmedOrganizationsList()));
        }
    }
}
