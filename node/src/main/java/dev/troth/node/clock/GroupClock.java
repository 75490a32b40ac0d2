package dev.troth.node.clock;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import com.google.protobuf.ByteString;
import dev.troth.ledger.key.KeySets;
import dev.troth.node.group.GroupChannel;
import dev.troth.node.group.GroupMesh;
import dev.troth.node.group.GroupMessages;
import dev.troth.node.runtime.Environment;
import dev.troth.node.runtime.SerialExecutor;
import dev.troth.proto.ClockMessage;
import dev.troth.proto.ClockReading;
import dev.troth.proto.KeySet;
import dev.troth.proto.Member;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/**
 * The time by a majority of the members' clocks. Any thread may call these methods.
 *
 * <p>Each replica keeps an estimate, which advances by its boot clock. A wall clock is a candidate if a majority of
 * the members read no earlier and a majority read no later: with all clocks known, that is the median. The estimate moves
 * only as far as it must to lie between the candidates, so a minority's clocks never pull it away from the true time.
 *
 * <p>Only the samples of one request count together. An older sample may show an error that has since been corrected, so
 * clocks that were wrong at different times could otherwise form a majority.
 *
 * <p>The boot clock can jump or stop too, so a majority confirms the time of a block with new requests in a sample of its own.
 */
public final class GroupClock {
    /** Clocks that differ by no more than this agree. */
    private static final long TOLERANCE_MILLIS = 1000;

    private static final long MAX_ROUNDING_ERROR_MILLIS = 2;

    public static final Duration SAMPLE_INTERVAL = Duration.ofSeconds(1);
    private static final Duration LEADER_SAMPLE_INTERVAL = Duration.ofMillis(250);
    private static final Duration UNCONFIRMED_SAMPLE_INTERVAL = Duration.ofMillis(50);
    private static final Duration CONFIRMATION_LIFETIME = Duration.ofMillis(TOLERANCE_MILLIS);

    /** A slower sample counts only on a link that is known to be slow, and does not make this replica fit to lead. */
    private static final Duration MIN_SAMPLE_TIMEOUT = Duration.ofSeconds(2);

    private static final int TIMEOUT_ROUND_TRIP_COUNT = 4;

    private static final Duration MIN_DISAGREEMENT_DURATION = Duration.ofSeconds(2);

    private final Environment environment;
    private final GroupMesh links;
    private final SerialExecutor executor;
    private final String replicaId;

    /** The recent requests, by ID. */
    private final NavigableMap<Long, Request> requests = new TreeMap<>();

    /** The incomplete results of {@link #requestBlockTime}, by the ID of the first request that can complete them. */
    private final NavigableMap<Long, CompletableFuture<Long>> pendingBlockTimes = new TreeMap<>();

    /** Each replica's wall clock minus the estimate, as of the last confirmation that had its sample. */
    private final Map<String, Long> confirmedSkewsMillis = new TreeMap<>();

    private volatile Runnable confirmationListener = () -> {};
    private KeySet keySet;
    private long lastRequestId = Long.MIN_VALUE;
    private @Nullable LocalInstant lastRequestInstant;
    private @Nullable Anchor anchor;

    /** Another member's estimate. It shows this replica's skew while it has no {@link #anchor}, and confirms nothing. */
    private @Nullable Anchor peerAnchor;

    private @Nullable LocalInstant confirmationInstant;
    private Duration unconfirmedDuration = Duration.ZERO;
    private boolean confirmationAwaited;
    private @Nullable Long disagreementStartNanos;
    private boolean disputed;

    public GroupClock(Environment environment, GroupMesh links, String replicaId, KeySet members) {
        this.environment = environment;
        this.links = links;
        this.executor = environment.createExecutor("clock");
        this.replicaId = replicaId;
        this.keySet = members;
        links.register(GroupChannel.CLOCK, this::receive);
    }

    public void start() {
        environment.getNetwork().setGroupClock(this::getTimeMillis, this::containsMajority);
        executor.execute(this::samplePeriodically);
    }

    /** {@code listener} runs on an I/O thread when a time that a caller found unconfirmed has been confirmed. */
    public void setConfirmationListener(Runnable listener) {
        confirmationListener = listener;
    }

    /** Reports a certified key set. One of an earlier epoch is ignored. */
    public synchronized void setKeySet(KeySet reported) {
        if (reported.getEpoch() > keySet.getEpoch()) {
            keySet = reported;
        }
    }

    /**
     * Returns the estimate in milliseconds since the Unix epoch, or nothing until a majority's clocks have first determined
     * it. It may decrease, and it follows a fault of the local monotonic clock until the next samples arrive.
     */
    public synchronized OptionalLong getTimeMillis() {
        Anchor known = anchor == null ? peerAnchor : anchor;
        return known == null
                ? OptionalLong.empty()
                : OptionalLong.of(known.getMillis(LocalInstant.readClocks(environment)));
    }

    /**
     * Returns the estimate, or nothing unless a majority has confirmed it recently by both local clocks. It
     * requests samples as needed, so a caller that polls keeps the time confirmed.
     */
    public OptionalLong getConfirmedTimeMillis() {
        OptionalLong timeMillis = findConfirmedMillis();
        requestSamples(timeMillis.isEmpty() ? UNCONFIRMED_SAMPLE_INTERVAL : LEADER_SAMPLE_INTERVAL);
        return timeMillis;
    }

    /**
     * Requests the time for a block whose inputs have all arrived. The result rests only on samples that are taken after
     * this call. It is complete when the confirmation listener runs, and polling {@link #getConfirmedTimeMillis} replaces
     * lost samples.
     */
    public Future<Long> requestBlockTime() {
        CompletableFuture<Long> timeMillis = new CompletableFuture<>();
        long requestId;
        synchronized (this) {
            requestId = addRequest(LocalInstant.readClocks(environment));
            pendingBlockTimes.put(requestId, timeMillis);
        }
        broadcastRequest(requestId);
        return timeMillis;
    }

    /** Returns this replica's clock minus the group's, or 0 while the group's is unknown. */
    public long getSkewMillis() {
        OptionalLong timeMillis = getTimeMillis();
        return timeMillis.isEmpty() ? 0 : environment.getWallMillis() - timeMillis.getAsLong();
    }

    public boolean isOutlier() {
        return !isAgreeing(getSkewMillis(), 0);
    }

    /** Returns whether a majority replies, but its clocks persistently confirm no time. */
    public synchronized boolean isDisputed() {
        return disputed;
    }

    /**
     * Returns the time since the last confirmation that took less than {@link #MIN_SAMPLE_TIMEOUT}. It is a sum of sample
     * intervals, so a pause does not count.
     */
    public synchronized Duration getUnconfirmedDuration() {
        return unconfirmedDuration;
    }

    private synchronized OptionalLong findConfirmedMillis() {
        LocalInstant now = LocalInstant.readClocks(environment);
        if (anchor != null
                && confirmationInstant != null
                && now.isWithin(CONFIRMATION_LIFETIME, confirmationInstant)
                && now.isContinuousWith(confirmationInstant)) {
            return OptionalLong.of(anchor.getMillis(now));
        }
        confirmationAwaited = true;
        return OptionalLong.empty();
    }

    private void samplePeriodically() {
        Duration interval = getTimeMillis().isEmpty() ? UNCONFIRMED_SAMPLE_INTERVAL : SAMPLE_INTERVAL;
        synchronized (this) {
            unconfirmedDuration = unconfirmedDuration.plus(interval);
        }
        requestSamples(interval.dividedBy(2));
        executor.schedule(interval, this::samplePeriodically);
    }

    /** Does nothing if the last request is more recent than {@code minInterval}. */
    private void requestSamples(Duration minInterval) {
        long requestId;
        synchronized (this) {
            LocalInstant now = LocalInstant.readClocks(environment);
            if (lastRequestInstant != null && now.isWithin(minInterval, lastRequestInstant)) {
                return;
            }
            requestId = addRequest(now);
        }
        broadcastRequest(requestId);
    }

    /** Returns the request's ID. IDs increase even while the clocks stand still, so no earlier reply can match one. */
    private long addRequest(LocalInstant now) {
        Duration timeout = computeSampleTimeout(GroupMesh.getMemberIds(keySet));
        while (!requests.isEmpty() && !requests.firstEntry().getValue().isUsable(now, timeout)) {
            requests.pollFirstEntry();
        }
        lastRequestInstant = now;
        lastRequestId = Math.max(lastRequestId + 1, now.nanos());
        requests.put(lastRequestId, new Request(now, new TreeMap<>()));
        return lastRequestId;
    }

    private void broadcastRequest(long requestId) {
        links.broadcast(
                GroupChannel.CLOCK,
                ClockMessage.newBuilder().setRequestNanos(requestId).build().toByteString());
    }

    /** A jump of both local clocks looks like a long round trip, so the timeout bounds the jump that a sample can hide. */
    private Duration computeSampleTimeout(List<String> replicaIds) {
        return MIN_SAMPLE_TIMEOUT.plusNanos(
                TIMEOUT_ROUND_TRIP_COUNT * links.getMaxRoundTrip(replicaIds).toNanos());
    }

    private void receive(String senderId, ByteString bytes) {
        ClockMessage message = GroupMessages.parse(ClockMessage.parser(), senderId, bytes);
        if (message == null) {
            return;
        }
        if (!message.hasReading()) {
            links.send(
                    senderId,
                    GroupChannel.CLOCK,
                    message.toBuilder().setReading(createReading()).build().toByteString());
        } else if (addSample(senderId, message)) {
            confirmationListener.run();
        }
    }

    private synchronized ClockReading createReading() {
        LocalInstant now = LocalInstant.readClocks(environment);
        ClockReading.Builder reading = ClockReading.newBuilder().setWallMillis(now.wallMillis());
        if (anchor != null) {
            reading.setGroupMillis(anchor.getMillis(now));
        }
        return reading.build();
    }

    /** Returns whether the sample confirmed a time that a caller awaits. */
    private synchronized boolean addSample(String senderId, ClockMessage reply) {
        LocalInstant now = LocalInstant.readClocks(environment);
        Request request = requests.get(reply.getRequestNanos());
        if (request == null || !request.isUsable(now, computeSampleTimeout(List.of(senderId)))) {
            return false;
        }
        ClockSample sample = new ClockSample(reply.getReading(), request.start().nanos(), now.nanos());
        request.samples().put(senderId, sample);
        sample.estimateGroupMillis(now.nanos(), now.wallMillis())
                .ifPresent(millis -> peerAnchor = new Anchor(millis, now.nanos()));
        if (findCandidates(request, now, now.wallMillis()).isEmpty()) {
            return false;
        }
        updateAnchor(request, now);
        if (anchor == null
                || !isConfirmed(request, now, anchor.getMillis(now))
                || needsMoreSamples(request, now, anchor.getMillis(now))) {
            if (disagreementStartNanos == null) {
                disagreementStartNanos = now.nanos();
            }
            disputed = isDisagreementPersistent(now);
            return false;
        }
        confirmationInstant = now;
        if (now.isWithin(MIN_SAMPLE_TIMEOUT, request.start())) {
            unconfirmedDuration = Duration.ZERO;
        }
        disagreementStartNanos = null;
        disputed = false;
        confirmedSkewsMillis.putAll(computeSkewsMillis(request, now, anchor.getMillis(now)));
        Map<Long, CompletableFuture<Long>> confirmed = pendingBlockTimes.headMap(reply.getRequestNanos(), true);
        boolean awaited = confirmationAwaited || !confirmed.isEmpty();
        confirmationAwaited = false;
        for (CompletableFuture<Long> timeMillis : confirmed.values()) {
            timeMillis.complete(computeBlockMillis(request, now, anchor));
        }
        confirmed.clear();
        return awaited;
    }

    /**
     * Returns the estimate for the start of {@code request}, which a jump of the local clocks during the round trip does
     * not affect. A long round trip can hide that the estimate is behind, so the agreeing readings are a lower bound.
     */
    private static long computeBlockMillis(Request request, LocalInstant now, Anchor estimate) {
        long nowMillis = estimate.getMillis(now);
        long blockMillis = estimate.getMillis(request.start());
        for (ClockSample sample : request.samples().values()) {
            OptionalLong readMillis = findAgreeingReading(sample, now, nowMillis);
            if (readMillis.isPresent()) {
                blockMillis = Math.max(blockMillis, readMillis.getAsLong() - TOLERANCE_MILLIS);
            }
        }
        return blockMillis;
    }

    /** Returns the sender's wall clock or else its estimate, as it read them, if that agrees with {@code nowMillis}. */
    private static OptionalLong findAgreeingReading(ClockSample sample, LocalInstant now, long nowMillis) {
        if (isAgreeing(sample.estimateWallMillis(now.nanos(), nowMillis), nowMillis)) {
            return OptionalLong.of(sample.reading().getWallMillis());
        }
        OptionalLong groupMillis = sample.estimateGroupMillis(now.nanos(), nowMillis);
        return groupMillis.isPresent() && isAgreeing(groupMillis.getAsLong(), nowMillis)
                ? OptionalLong.of(sample.reading().getGroupMillis())
                : OptionalLong.empty();
    }

    private void updateAnchor(Request request, LocalInstant now) {
        List<Long> nearWall = findCandidates(request, now, now.wallMillis());
        long nearWallMillis = Math.clamp(now.wallMillis(), nearWall.getFirst(), nearWall.getLast());
        boolean determined = isAgreeing(nearWall.getFirst(), nearWall.getLast());
        if (anchor == null) {
            anchor = determined ? new Anchor(nearWallMillis, now.nanos()) : null;
            return;
        }
        long expectedMillis = anchor.getMillis(now);
        List<Long> candidates = findCandidates(request, now, expectedMillis);
        long timeMillis = Math.clamp(expectedMillis, candidates.getFirst(), candidates.getLast());
        if (!isAgreeing(timeMillis, expectedMillis)) {
            confirmationInstant = null;
            anchor = new Anchor(determined ? nearWallMillis : timeMillis, now.nanos());
        } else if (timeMillis != expectedMillis) {
            anchor = new Anchor(timeMillis, now.nanos());
        }
    }

    /**
     * A time that agrees with all candidates is confirmed. If it agrees with only some, a majority of the members must
     * each agree with it, by their wall clocks or by their own estimates. An estimate ignores a step of the wall clock.
     */
    private boolean isConfirmed(Request request, LocalInstant now, long timeMillis) {
        List<Long> candidates = findCandidates(request, now, timeMillis);
        LongPredicate agrees = millis -> isAgreeing(millis, timeMillis);
        int supporterCount = 0;
        for (Member member : keySet.getMembersList()) {
            ClockSample sample = request.samples().get(member.getId());
            if (member.getId().equals(replicaId)
                    || (sample != null
                            && findAgreeingReading(sample, now, timeMillis).isPresent())) {
                supporterCount++;
            }
        }
        return candidates.stream().allMatch(agrees::test)
                || (candidates.stream().anyMatch(agrees::test) && supporterCount >= KeySets.getQuorum(keySet));
    }

    /**
     * A pause that only the wall clock counts looks like a forward step, and every paused member supports the old estimate.
     * So after any wall clock has moved ahead, a later candidate is overruled only once every connected member has
     * replied, or after {@link #MIN_DISAGREEMENT_DURATION}.
     */
    private boolean needsMoreSamples(Request request, LocalInstant now, long timeMillis) {
        return !isAgreeing(findCandidates(request, now, timeMillis).getLast(), timeMillis)
                && (confirmationInstant == null || hasNewForwardStep(request, now, timeMillis))
                && !request.samples().keySet().containsAll(links.getConnectedReplicaIds())
                && !isDisagreementPersistent(now);
    }

    private boolean hasNewForwardStep(Request request, LocalInstant now, long timeMillis) {
        return computeSkewsMillis(request, now, timeMillis).entrySet().stream()
                .anyMatch(skew ->
                        skew.getValue() - confirmedSkewsMillis.getOrDefault(skew.getKey(), 0L) > TOLERANCE_MILLIS);
    }

    /** Returns each sampled wall clock minus {@code timeMillis}, by replica ID, with this replica's own. */
    private Map<String, Long> computeSkewsMillis(Request request, LocalInstant now, long timeMillis) {
        Map<String, Long> skewsMillis = new TreeMap<>();
        skewsMillis.put(replicaId, now.wallMillis() - timeMillis);
        request.samples()
                .forEach((id, sample) ->
                        skewsMillis.put(id, sample.estimateWallMillis(now.nanos(), timeMillis) - timeMillis));
        return skewsMillis;
    }

    private boolean isDisagreementPersistent(LocalInstant now) {
        return disagreementStartNanos != null
                && now.nanos() - disagreementStartNanos >= MIN_DISAGREEMENT_DURATION.toNanos();
    }

    /** Returns the candidates in ascending order, or none if less than a majority has replied. */
    private List<Long> findCandidates(Request request, LocalInstant now, long referenceMillis) {
        List<Long> clocks = new ArrayList<>();
        for (Member member : keySet.getMembersList()) {
            ClockSample sample = request.samples().get(member.getId());
            if (member.getId().equals(replicaId)) {
                clocks.add(now.wallMillis());
            } else if (sample != null) {
                clocks.add(sample.estimateWallMillis(now.nanos(), referenceMillis));
            }
        }
        clocks.sort(null);
        int majority = KeySets.getQuorum(keySet);
        return clocks.size() < majority ? List.of() : clocks.subList(clocks.size() - majority, majority);
    }

    private synchronized boolean containsMajority(Set<String> replicaIds) {
        return GroupMesh.getMemberIds(keySet).stream()
                        .filter(replicaIds::contains)
                        .count()
                >= KeySets.getQuorum(keySet);
    }

    private static boolean isAgreeing(long firstMillis, long secondMillis) {
        return Math.abs(firstMillis - secondMillis) <= TOLERANCE_MILLIS;
    }

    /** A time that was read at {@code nanos} on the local boot clock. */
    private record Anchor(long millis, long nanos) {
        long getMillis(LocalInstant now) {
            long advancedMillis = millis + NANOSECONDS.toMillis(now.nanos() - nanos);
            return Math.abs(advancedMillis - now.wallMillis()) <= MAX_ROUNDING_ERROR_MILLIS
                    ? now.wallMillis()
                    : advancedMillis;
        }
    }

    /** {@code samples} has the replies so far, by replica ID. */
    private record Request(LocalInstant start, Map<String, ClockSample> samples) {
        boolean isUsable(LocalInstant now, Duration timeout) {
            return now.isWithin(timeout, start) && now.isContinuousWith(start);
        }
    }
}
