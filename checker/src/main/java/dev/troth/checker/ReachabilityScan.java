package dev.troth.checker;

import dev.troth.proto.Window;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Finds the unended rounds that count a peer as reachable, in consecutive scans, although its answer is overdue. */
final class ReachabilityScan {
    static final long SCAN_INTERVAL_MILLIS = 1_000;

    /** A round at its home or at an owner. */
    interface Round {
        String getRoundId();

        Window getWindow();

        /** Returns whether the round rests on {@code peerId}, and has not logged it as unreachable. */
        boolean countsAsReachable(String peerId);

        /** Returns whether no later block changes the round. */
        boolean isFinal();
    }

    /** What a scan requires of one role. */
    interface Rule {
        /** Before both windows start, what is overdue for one must be overdue for an earlier one. */
        boolean isOverdue(String peerId, Window window, long timeMillis);

        long getMaxScanCount(String peerId);

        void reportOverdue(String peerId, String roundId, long timeMillis);
    }

    /** All that the scans need of a final round that counts its peer as reachable. */
    private record FinalRound(String getRoundId, Window getWindow) implements Round {
        @Override
        public boolean countsAsReachable(String peerId) {
            return true;
        }

        @Override
        public boolean isFinal() {
            return true;
        }
    }

    private static final class Entry {
        Round round;
        int overdueScanCount;

        Entry(Round round) {
            this.round = round;
        }

        long getStartMillis() {
            return round.getWindow().getStartMillis();
        }
    }

    private static final class Peer {
        final List<Entry> entries = new ArrayList<>();

        /** No entry's window starts before this one. */
        Window earliestWindow;

        boolean hasOverdueEntry;

        Peer(Window window) {
            earliestWindow = window;
        }

        void includeWindow(Window window) {
            earliestWindow = window.getStartMillis() < earliestWindow.getStartMillis() ? window : earliestWindow;
        }
    }

    private final LogSummary log;
    private final Rule rule;
    private final Map<String, Peer> peersById = new HashMap<>();
    private long nextScanMillis;

    /** {@code log} must be complete before any round is final. */
    ReachabilityScan(LogSummary log, Rule rule) {
        this.log = log;
        this.rule = rule;
    }

    void addRound(String peerId, Round round) {
        Peer peer = peersById.computeIfAbsent(peerId, _ -> new Peer(round.getWindow()));
        peer.entries.add(new Entry(round));
        peer.includeWindow(round.getWindow());
    }

    /** Call it for each logged change. A block's work is bounded, so the other rounds can follow in the next blocks. */
    void postponeScan(BlockContext block) {
        nextScanMillis = block.getTimeMillis() + 1;
    }

    /** Call it after {@link ProbeModel#endBlock}. */
    void endBlock(BlockContext block) {
        long timeMillis = block.getTimeMillis();
        if (block.behindStall || timeMillis < nextScanMillis) {
            return;
        }
        nextScanMillis = timeMillis + SCAN_INTERVAL_MILLIS;
        peersById.forEach((peerId, peer) -> {
            // Until the earliest window starts or is overdue, the others need no visit.
            if (peer.hasOverdueEntry
                    || timeMillis >= peer.earliestWindow.getStartMillis()
                    || rule.isOverdue(peerId, peer.earliestWindow, timeMillis)) {
                peer.entries.removeIf(
                        entry -> timeMillis >= entry.round.getWindow().getEndMillis());
                peer.entries.forEach(entry -> scanEntry(peerId, entry, timeMillis));
                peer.hasOverdueEntry = peer.entries.stream().anyMatch(entry -> entry.overdueScanCount > 0);
            }
        });
    }

    /** Releases the models of the final rounds, and forgets those that cannot be the first to be reported. */
    void releaseFinalRounds() {
        peersById.forEach((peerId, peer) -> {
            List<Entry> entries = peer.entries;
            entries.removeIf(entry -> entry.round.isFinal() && !entry.round.countsAsReachable(peerId));
            entries.stream()
                    .filter(this::isFinalAndUnstarted)
                    .min(Comparator.comparingLong(Entry::getStartMillis))
                    .ifPresent(earliest -> entries.removeIf(entry -> !entry.equals(earliest)
                            && isFinalAndUnstarted(entry)
                            && entry.overdueScanCount <= earliest.overdueScanCount));
            for (Entry entry : entries) {
                if (entry.round.isFinal() && !(entry.round instanceof FinalRound)) {
                    entry.round = new FinalRound(entry.round.getRoundId(), entry.round.getWindow());
                }
            }
        });
    }

    private boolean isFinalAndUnstarted(Entry entry) {
        return entry.round.isFinal() && entry.getStartMillis() > log.getEndMillis();
    }

    private void scanEntry(String peerId, Entry entry, long timeMillis) {
        if (!entry.round.countsAsReachable(peerId) || !rule.isOverdue(peerId, entry.round.getWindow(), timeMillis)) {
            entry.overdueScanCount = 0;
        } else if (++entry.overdueScanCount == rule.getMaxScanCount(peerId)) {
            rule.reportOverdue(peerId, entry.round.getRoundId(), timeMillis);
        }
    }
}
