package dev.troth.openadr.dispatch;

import static dev.troth.openadr.dispatch.InMemoryEffectLog.toInstant;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.time.Instant;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;

class EventScheduleTest {
    private final InMemoryEffectLog log = new InMemoryEffectLog();

    @Test
    void sumsOverlappingEffectsPerInterval() {
        log.addEffect("a", 40, 60, 120);
        log.addEffect("b", 10, 90, 150);

        assertThat(computeEvents(log, 0)).singleElement().satisfies(event -> {
            assertThat(event.id()).isEqualTo("a");
            assertThat(event.modificationNumber()).isEqualTo(1);
            assertThat(event.computeIntervals())
                    .containsExactly(
                            new Event.Interval(Duration.ofMinutes(30), 40),
                            new Event.Interval(Duration.ofMinutes(30), 50),
                            new Event.Interval(Duration.ofMinutes(30), 10));
        });
    }

    @Test
    void keepsAdjacentEffectsSeparate() {
        log.addEffect("b", 10, 120, 180);
        log.addEffect("a", 40, 60, 120);

        assertThat(computeEvents(log, 0)).extracting(Event::id).containsExactly("a", "b");
        assertThat(computeEvents(log, 120)).extracting(Event::id).containsExactly("b");
    }

    @Test
    void keepsEventUnchangedWhenOneOfItsEffectsEnds() {
        log.addEffect("a", 40, 60, 120);
        log.addEffect("b", 10, 90, 150);

        assertThat(computeEvents(log, 130)).isEqualTo(computeEvents(log, 0));
    }

    @Test
    void omitsEffectWithZeroDuration() {
        log.addEffect("a", 40, 60, 60);

        assertThat(computeEvents(log, 0)).isEmpty();
    }

    /** A VEN compares only ids and modification numbers, so these rules decide whether it sees each change. */
    @Property(tries = 500, seed = "1")
    void dispatchesExactSumsUnderMonotonicVersions(@ForAll long seed) {
        checkRandomHistory(seed, false);
    }

    @Property(tries = 500, seed = "1")
    void dispatchesExactSumsWithUnorderedDeclinesAndDeferredEffects(@ForAll long seed) {
        checkRandomHistory(seed, true);
    }

    private static void checkRandomHistory(long seed, boolean hasGenerations) {
        Random random = new Random(seed);
        InMemoryEffectLog history = new InMemoryEffectLog();
        Map<String, Event> latestById = new HashMap<>();
        Set<String> cancelledIds = new HashSet<>();
        for (int minute = 10; minute < 70; minute++) {
            history.time = toInstant(minute);
            if (random.nextInt(3) == 0 && !history.effects.isEmpty()) {
                String id = history.effects
                        .get(random.nextInt(history.effects.size()))
                        .id();
                if (hasGenerations && random.nextBoolean()) {
                    history.declineEffectUnderVersion1(id);
                } else {
                    history.declineEffect(id);
                }
            } else {
                int start = minute + random.nextInt(-3, 40);
                history.addEffect("e" + minute, random.nextInt(1, 100), start, start + random.nextInt(12));
                if (hasGenerations && start < minute) {
                    history.deferredIds.add("e" + minute);
                }
            }
            history.expireEffects(minute - 5);

            List<Event> events = computeEvents(history, minute);

            assertExactSums(history, events, minute);
            List<String> currentIds = events.stream().map(Event::id).toList();
            assertThat(currentIds).doesNotHaveDuplicates().noneMatch(cancelledIds::contains);
            for (Event event : events) {
                Event previous = latestById.put(event.id(), event);
                if (previous != null && !previous.equals(event)) {
                    assertThat(event.modificationNumber()).isGreaterThan(previous.modificationNumber());
                }
            }
            for (Event known : latestById.values()) {
                if (known.getEnd().isAfter(toInstant(minute)) && !currentIds.contains(known.id())) {
                    cancelledIds.add(known.id());
                }
            }
        }
    }

    private static void assertExactSums(InMemoryEffectLog history, List<Event> events, int firstMinute) {
        Map<Instant, Long> dispatchedKw = new HashMap<>();
        for (Event event : events) {
            Instant time = event.getStart();
            for (Event.Interval interval : event.computeIntervals()) {
                for (long index = 0; index < interval.duration().toMinutes(); index++) {
                    assertThat(dispatchedKw.put(time, interval.kw())).isNull();
                    time = time.plusSeconds(60);
                }
            }
        }
        for (int minute = firstMinute; minute < firstMinute + 60; minute++) {
            Instant time = toInstant(minute);
            long expectedKw = history.effects.stream()
                    .filter(effect -> !history.isDeclined(effect.id()))
                    .filter(effect -> !time.isBefore(effect.start()) && time.isBefore(effect.end()))
                    .mapToLong(CertifiedEffect::kw)
                    .sum();
            assertThat(dispatchedKw.getOrDefault(time, 0L)).isEqualTo(expectedKw);
        }
    }

    private static List<Event> computeEvents(EffectLog source, long minute) {
        return EventSchedule.computeEvents(source.readSnapshot(toInstant(minute)), toInstant(minute));
    }
}
