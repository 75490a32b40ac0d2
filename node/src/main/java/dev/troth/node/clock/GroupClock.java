package dev.troth.node.clock;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import com.google.protobuf.ByteString;
import dev.troth.node.group.GroupChannel;
import dev.troth.node.group.GroupLinks;
import dev.troth.node.group.GroupMessages;
import dev.troth.node.runtime.Environment;
import dev.troth.node.runtime.SerialExecutor;
import dev.troth.proto.ClockMessage;
import dev.troth.proto.ClockReading;
import dev.troth.proto.KeySet;
import dev.troth.proto.Member;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The time by a majority of the members' clocks. Any thread may call these methods.
 *
 * <p>A clock is a candidate if a majority of the members read no earlier and a majority read no later: with all clocks
 * known, that is the median. With members down, several clocks can be candidates, and the one nearest to the previous
 * result, advanced by the monotonic clock, is chosen. A clock that steps is therefore never chosen while one that did
 * not step is available.
 *
 * <p>The result itself steps only on the samples of one request. An older sample may show an error that has since been
 * corrected, so clocks that were wrong at different times could otherwise form a majority.
 */
public final class GroupClock {
    /** Clocks that differ by no more than this agree. */
    private static final long TOLERANCE_MILLIS = 1000;

    private static final Duration INITIAL_SAMPLE_INTERVAL = Duration.ofMillis(50);
    private static final Duration SAMPLE_INTERVAL = Duration.ofSeconds(1);
    private static final long MAX_SAMPLE_AGE_NANOS = Duration.ofSeconds(10).toNanos();

    private final Environment environment;
    private final GroupLinks links;
    private final SerialExecutor executor;
    private final String replicaId;
    private final Map<String, Sample> samples = new TreeMap<>();

    private KeySet keySet;
    private @Nullable Anchor anchor;

    public GroupClock(Environment environment, GroupLinks links, String replicaId, KeySet members) {
        this.environment = environment;
        this.links = links;
        this.executor = environment.createExecutor("clock");
        this.replicaId = replicaId;
        this.keySet = members;
        links.register(GroupChannel.CLOCK, this::receive);
    }

    public void start() {
        executor.execute(this::requestSamples);
    }

    /** Reports a certified key set. One of an earlier epoch is ignored. */
    public synchronized void setKeySet(KeySet reported) {
        if (reported.getEpoch() > keySet.getEpoch()) {
            keySet = reported;
        }
    }

    /**
     * Returns milliseconds since the Unix epoch, or nothing until a majority's clocks have first determined them. The
     * result may decrease when the majority's clocks do. Without a majority, it advances by the monotonic clock.
     */
    public synchronized OptionalLong getTimeMillis() {
        return updateTime(_ -> true, /* mayStep= */ false);
    }

    /** Returns this replica's clock minus the group's, or 0 while the group's is unknown. */
    public long getSkewMillis() {
        OptionalLong timeMillis = getTimeMillis();
        return timeMillis.isEmpty() ? 0 : environment.getWallMillis() - timeMillis.getAsLong();
    }

    public boolean isOutlier() {
        return !isAgreeing(getSkewMillis(), 0);
    }

    private OptionalLong updateTime(Predicate<Sample> sampleFilter, boolean mayStep) {
        long nowNanos = environment.getMonotonicNanos();
        long wallMillis = environment.getWallMillis();
        OptionalLong expected = getExpectedMillis(nowNanos);
        long referenceMillis =
                expected.isEmpty() || isAgreeing(expected.getAsLong(), wallMillis) ? wallMillis : expected.getAsLong();
        List<Long> candidates = findCandidates(sampleFilter, nowNanos, wallMillis, referenceMillis);
        if (candidates.isEmpty()) {
            return anchor == null ? OptionalLong.empty() : expected;
        }
        if (expected.isEmpty() && !isAgreeing(candidates.getFirst(), candidates.getLast())) {
            return OptionalLong.empty();
        }
        long timeMillis = candidates.stream()
                .min(Comparator.comparingLong(candidate -> Math.abs(candidate - referenceMillis)))
                .orElseThrow();
        if (expected.isPresent() && !isAgreeing(expected.getAsLong(), timeMillis)) {
            // With candidates on both sides, no majority has stepped in either direction.
            boolean bracketed =
                    candidates.getFirst() < expected.getAsLong() && expected.getAsLong() < candidates.getLast();
            if (!mayStep || bracketed) {
                return expected;
            }
        }
        // Anchoring on every call would accumulate the rounding to whole milliseconds.
        if (anchor == null || anchor.getMillis(nowNanos) != timeMillis) {
            anchor = new Anchor(timeMillis, nowNanos);
        }
        return OptionalLong.of(timeMillis);
    }

    /** Returns the previous result advanced to now. A replica that has none yet takes another member's. */
    private OptionalLong getExpectedMillis(long nowNanos) {
        if (anchor != null) {
            return OptionalLong.of(anchor.getMillis(nowNanos));
        }
        return samples.values().stream()
                .filter(sample -> sample.isFresh(nowNanos) && sample.reading().hasGroupMillis())
                .mapToLong(sample ->
                        new Anchor(sample.reading().getGroupMillis(), sample.replyNanos()).getMillis(nowNanos))
                .findFirst();
    }

    private List<Long> findCandidates(
            Predicate<Sample> sampleFilter, long nowNanos, long wallMillis, long referenceMillis) {
        List<Long> clocks = new ArrayList<>();
        for (Member member : keySet.getMembersList()) {
            Sample sample = samples.get(member.getId());
            if (member.getId().equals(replicaId)) {
                clocks.add(wallMillis);
            } else if (sample != null && sample.isFresh(nowNanos) && sampleFilter.test(sample)) {
                clocks.add(sample.estimateMillis(nowNanos, referenceMillis));
            }
        }
        clocks.sort(null);
        int majority = keySet.getMembersCount() / 2 + 1;
        return clocks.size() < majority ? List.of() : clocks.subList(clocks.size() - majority, majority);
    }

    private void requestSamples() {
        links.broadcast(
                GroupChannel.CLOCK,
                ClockMessage.newBuilder()
                        .setRequestNanos(environment.getMonotonicNanos())
                        .build()
                        .toByteString());
        executor.schedule(getTimeMillis().isEmpty() ? INITIAL_SAMPLE_INTERVAL : SAMPLE_INTERVAL, this::requestSamples);
    }

    private void receive(String senderId, ByteString bytes) {
        ClockMessage message = GroupMessages.parse(ClockMessage.parser(), senderId, bytes);
        if (message == null) {
            return;
        }
        if (message.hasReading()) {
            addSample(
                    senderId,
                    new Sample(message.getReading(), message.getRequestNanos(), environment.getMonotonicNanos()));
            return;
        }
        ClockReading.Builder reading = ClockReading.newBuilder().setWallMillis(environment.getWallMillis());
        getTimeMillis().ifPresent(reading::setGroupMillis);
        links.send(
                senderId,
                GroupChannel.CLOCK,
                message.toBuilder().setReading(reading).build().toByteString());
    }

    private synchronized void addSample(String senderId, Sample sample) {
        long roundTripNanos = sample.replyNanos() - sample.requestNanos();
        if (roundTripNanos >= 0 && NANOSECONDS.toMillis(roundTripNanos) <= TOLERANCE_MILLIS) {
            samples.put(senderId, sample);
            var _ = updateTime(other -> other.requestNanos() == sample.requestNanos(), /* mayStep= */ true);
        }
    }

    private static boolean isAgreeing(long firstMillis, long secondMillis) {
        return Math.abs(firstMillis - secondMillis) <= TOLERANCE_MILLIS;
    }

    /** A time that was read at {@code nanos} on the local monotonic clock. */
    private record Anchor(long millis, long nanos) {
        long getMillis(long nowNanos) {
            return millis + NANOSECONDS.toMillis(nowNanos - nanos);
        }
    }

    /** Another replica's clock, read at some instant between the request and the reply. */
    private record Sample(ClockReading reading, long requestNanos, long replyNanos) {
        boolean isFresh(long nowNanos) {
            return nowNanos - replyNanos <= MAX_SAMPLE_AGE_NANOS;
        }

        /** Returns the possible value nearest to {@code referenceMillis}, so network delay alone never looks like skew. */
        long estimateMillis(long nowNanos, long referenceMillis) {
            long earliest = new Anchor(reading.getWallMillis(), replyNanos).getMillis(nowNanos);
            // Each of the two terms was rounded down by less than a millisecond.
            long latest = new Anchor(reading.getWallMillis(), requestNanos).getMillis(nowNanos) + 1;
            return Math.clamp(referenceMillis, earliest, latest);
        }
    }
}
