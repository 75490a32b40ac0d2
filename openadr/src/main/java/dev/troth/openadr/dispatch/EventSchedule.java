package dev.troth.openadr.dispatch;

import com.google.protobuf.ByteString;
import dev.troth.ledger.hash.Hashes;
import dev.troth.openadr.dispatch.EffectSnapshot.Change;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * Maps effects to events. A VEN may obey only one event at a time, so overlapping effects become one event.
 *
 * <p>The mapping depends only on the log, so a restart changes no event. Under one id, an event only ever gains
 * effects, and its modification number counts them. An event that loses an effect, to a decline or to expiry, gets a
 * new id. So an id and a modification number always denote the same content, and a cancelled id never returns.
 *
 * <p>The id has a hash of the declined effects that the event overlapped when it began or last lost an effect. Releases up
 * to 0.4.0 also changed it when the event grew over a decline. Such an id stays in force if {@code sentIds} has it.
 *
 * <p>Two kinds of change give a new id by raising the event's generation, a count that {@link PastEvents} can enumerate:
 * a decline whose order the feed lacks, and a deferred effect, which may have been issued after the event had ended.
 */
final class EventSchedule {
    private static final int ID_SUFFIX_BYTES = 8;

    /** The period that overlapping, undeclined effects cover. */
    record Chain(Instant start, Instant end) {}

    private EventSchedule() {}

    /** Returns the events that have not ended, ordered by start. */
    static List<Event> computeEvents(EffectSnapshot snapshot, Instant now) {
        return computeEvents(snapshot, Set.of(), now, now);
    }

    /** Returns the events that end after {@code endThreshold}, ordered by start. */
    static List<Event> computeEvents(EffectSnapshot snapshot, Set<String> sentIds, Instant now, Instant endThreshold) {
        return listChainEvents(snapshot, sentIds::contains, now).stream()
                .map(chainEvent -> applyGeneration(chainEvent, snapshot))
                .filter(event -> !event.effects().isEmpty() && event.getEnd().isAfter(endThreshold))
                .toList();
    }

    /** Returns {@code chainEvent} without the unordered declines of {@code snapshot}. It may have no effect left. */
    static Event applyGeneration(Event chainEvent, EffectSnapshot snapshot) {
        List<CertifiedEffect> remaining = chainEvent.effects().stream()
                .filter(effect -> !snapshot.unorderedDeclinedIds().contains(effect.id()))
                .toList();
        return new Event(
                formatId(chainEvent, computeGeneration(chainEvent, snapshot)), remaining.size() - 1, false, remaining);
    }

    static int computeGeneration(Event chainEvent, EffectSnapshot snapshot) {
        Instant firstEnd = chainEvent.effects().getFirst().end();
        int generation = 0;
        for (CertifiedEffect effect : chainEvent.effects()) {
            if (snapshot.unorderedDeclinedIds().contains(effect.id())) {
                generation++;
            }
            if (snapshot.deferredIds().contains(effect.id()) && effect.end().isAfter(firstEnd)) {
                generation++;
            }
        }
        return generation;
    }

    static String formatId(Event chainEvent, int generation) {
        return generation == 0 ? chainEvent.id() : chainEvent.id() + "~" + generation;
    }

    /** Returns the id of generation 0 for {@code eventId}. */
    static String removeGeneration(String eventId) {
        return eventId.replaceFirst("~\\d{1,10}$", "");
    }

    /** Returns one event of generation 0 for each chain of undeclined effects. {@code isSent} takes an id of generation 0. */
    static List<Event> listChainEvents(EffectSnapshot snapshot, Predicate<String> isSent, Instant now) {
        Set<String> declinedIds = snapshot.listOrderedDeclinedIds();
        List<CertifiedEffect> effects = new ArrayList<>();
        for (CertifiedEffect effect : snapshot.listEffects()) {
            Instant decidedAt = Collections.min(List.of(effect.decidedAt(), now));
            if (effect.start().isBefore(decidedAt)) {
                removeEndedChains(effects, declinedIds, effect.start(), decidedAt);
            }
            effects.add(effect);
        }
        return listChains(effects, declinedIds).stream()
                .map(chain -> createEvent(snapshot, effects, declinedIds, chain, isSent))
                .toList();
    }

    /** A late effect must not join an event that has ended, because a VEN may ignore that event's id from then on. */
    private static void removeEndedChains(
            List<CertifiedEffect> effects, Set<String> declinedIds, Instant lateStart, Instant decidedAt) {
        if (effects.stream()
                .noneMatch(effect ->
                        effect.end().isAfter(lateStart) && !effect.end().isAfter(decidedAt))) {
            return;
        }
        for (Chain chain : listChains(effects, declinedIds)) {
            if (!chain.end().isAfter(decidedAt)) {
                effects.removeIf(
                        effect -> !declinedIds.contains(effect.id()) && effect.overlaps(chain.start(), chain.end()));
            }
        }
    }

    static List<Chain> listChains(List<CertifiedEffect> effects, Set<String> declinedIds) {
        List<CertifiedEffect> effectsByStart = effects.stream()
                .filter(effect -> !declinedIds.contains(effect.id()))
                // In OpenADR, a duration of zero means that the event never ends.
                .filter(effect -> effect.start().isBefore(effect.end()))
                .sorted(Comparator.comparing(CertifiedEffect::start))
                .toList();
        List<Chain> chains = new ArrayList<>();
        int index = 0;
        while (index < effectsByStart.size()) {
            Instant start = effectsByStart.get(index).start();
            Instant end = effectsByStart.get(index).end();
            while (++index < effectsByStart.size()
                    && effectsByStart.get(index).start().isBefore(end)) {
                Instant effectEnd = effectsByStart.get(index).end();
                end = effectEnd.isAfter(end) ? effectEnd : end;
            }
            chains.add(new Chain(start, end));
        }
        return chains;
    }

    private static Event createEvent(
            EffectSnapshot snapshot,
            List<CertifiedEffect> effects,
            Set<String> declinedIds,
            Chain chain,
            Predicate<String> isSent) {
        List<CertifiedEffect> members = new ArrayList<>();
        List<CertifiedEffect> losses = new ArrayList<>();
        for (CertifiedEffect effect : effects) {
            if (effect.start().isBefore(effect.end()) && effect.overlaps(chain.start(), chain.end())) {
                (declinedIds.contains(effect.id()) ? losses : members).add(effect);
            }
        }
        CertifiedEffect first = members.getFirst();
        List<String> expiries = chain.start().isBefore(snapshot.lastExpiredEnd())
                ? List.of(snapshot.lastExpiredEnd().toString())
                : List.of();
        String id = formatChainId(first, losses, expiries);
        if (!losses.isEmpty()) {
            // Reverts the history up to the last change that gave the event its id. The later ones only added effects.
            Set<CertifiedEffect> issued = new HashSet<>(members);
            for (Change change : snapshot.history().reversed()) {
                CertifiedEffect effect = change.effect();
                if (change.isDecline() ? losses.contains(effect) : issued.contains(effect)) {
                    Chain span = findChain(issued, first);
                    losses.removeIf(loss -> !loss.overlaps(span.start(), span.end()));
                    id = formatChainId(first, losses, expiries);
                    if (effect.equals(first) || losses.contains(effect) || isSent.test(id)) {
                        break;
                    }
                    issued.remove(effect);
                }
            }
        }
        return new Event(id, members.size() - 1, false, List.copyOf(members));
    }

    private static Chain findChain(Set<CertifiedEffect> effects, CertifiedEffect member) {
        return listChains(List.copyOf(effects), Set.of()).stream()
                .filter(chain -> member.overlaps(chain.start(), chain.end()))
                .findFirst()
                .orElseThrow();
    }

    private static String formatChainId(CertifiedEffect first, List<CertifiedEffect> losses, List<String> expiries) {
        List<String> causes = Stream.concat(losses.stream().map(CertifiedEffect::id), expiries.stream())
                .toList();
        return first.id() + (causes.isEmpty() ? "" : "~" + computeIdSuffix(causes));
    }

    private static String computeIdSuffix(List<String> losses) {
        return Hashes.toHex(
                Hashes.sha256(ByteString.copyFromUtf8(String.join(" ", losses))).substring(0, ID_SUFFIX_BYTES));
    }
}
