package dev.troth.node.api.feed;

import com.google.protobuf.InvalidProtocolBufferException;
import dev.troth.core.view.IssuedEffect;
import dev.troth.core.view.IssuedWarning;
import dev.troth.core.wire.WireWriter;
import dev.troth.proto.EffectNotice;
import dev.troth.proto.EffectWarning;
import dev.troth.proto.StoredEffect;
import dev.troth.proto.StoredEffects;
import dev.troth.proto.Window;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.LongStream;

/** Consecutive entries, serialized as {@code StoredEffects}. The same bytes serve in memory and as a row's value. */
final class EffectChunk {
    static final int MAX_ENTRY_COUNT = 64;

    private final long lastSequence;
    private final byte[] bytes;

    EffectChunk(long lastSequence, byte[] bytes) {
        this.lastSequence = lastSequence;
        this.bytes = bytes;
    }

    long getLastSequence() {
        return lastSequence;
    }

    /** The caller must not change the array. */
    byte[] getBytes() {
        return bytes;
    }

    List<FeedEntry> decodeEntries() {
        List<FeedEntry> entries = new ArrayList<>(MAX_ENTRY_COUNT);
        StoredEffect round = StoredEffect.getDefaultInstance();
        EffectWarning warning = EffectWarning.getDefaultInstance();
        for (StoredEffect stored : parseEffects()) {
            round = stored.hasWindow() ? stored : round;
            if (stored.hasNotice()) {
                entries.add(new FeedEntry.OfNotice(stored.getNotice()));
            } else if (stored.hasWarning()) {
                warning = stored.getWarning().getSerializedSize() > 0 ? stored.getWarning() : warning;
                entries.add(new FeedEntry.OfWarning(
                        new IssuedWarning(warning, stored.getResourceId(), stored.getPledgeName(), stored.getKw())
                                .toProto()));
            } else {
                entries.add(new FeedEntry.OfEffect(new IssuedEffect(
                        round.getRoundId(),
                        stored.getResourceId(),
                        stored.getPledgeName(),
                        stored.getKw(),
                        round.getWindow(),
                        stored.getLate(),
                        stored.getPricePerMwh())));
            }
        }
        return entries;
    }

    LongStream streamWindowEnds() {
        return decodeEntries().stream().mapToLong(FeedEntry::getWindowEndMillis);
    }

    private List<StoredEffect> parseEffects() {
        try {
            return StoredEffects.parseFrom(bytes).getEffectsList();
        } catch (InvalidProtocolBufferException e) {
            throw new UncheckedIOException("the effect chunk that ends at " + lastSequence + " is corrupt", e);
        }
    }

    /** Serializes effects without a message object, because every replica does so for every effect. */
    static final class Writer {
        private final WireWriter output = new WireWriter();
        private String lastRoundId = "";
        private Window lastWindow = Window.getDefaultInstance();
        private EffectWarning lastWarning = EffectWarning.getDefaultInstance();

        void add(IssuedEffect effect) {
            int mark = output.beginMessage(StoredEffects.EFFECTS_FIELD_NUMBER);
            if (!effect.roundId().equals(lastRoundId) || !effect.window().equals(lastWindow)) {
                lastRoundId = effect.roundId();
                lastWindow = effect.window();
                output.writeString(StoredEffect.ROUND_ID_FIELD_NUMBER, effect.roundId());
                output.writeMessage(StoredEffect.WINDOW_FIELD_NUMBER, effect.window());
            }
            writePledge(effect.resourceId(), effect.pledgeName(), effect.kw());
            output.writeLong(StoredEffect.LATE_FIELD_NUMBER, effect.late() ? 1 : 0);
            output.writeLong(StoredEffect.PRICE_PER_MWH_FIELD_NUMBER, effect.pricePerMwh());
            output.endMessage(mark);
        }

        void add(EffectNotice notice) {
            int mark = output.beginMessage(StoredEffects.EFFECTS_FIELD_NUMBER);
            output.writeMessage(StoredEffect.NOTICE_FIELD_NUMBER, notice);
            output.endMessage(mark);
        }

        void add(IssuedWarning warning) {
            int mark = output.beginMessage(StoredEffects.EFFECTS_FIELD_NUMBER);
            output.writeMessage(
                    StoredEffect.WARNING_FIELD_NUMBER,
                    warning.shared().equals(lastWarning) ? EffectWarning.getDefaultInstance() : warning.shared());
            lastWarning = warning.shared();
            writePledge(warning.resourceId(), warning.pledgeName(), warning.kw());
            output.endMessage(mark);
        }

        private void writePledge(String resourceId, String pledgeName, long kw) {
            output.writeIdentifier(StoredEffect.RESOURCE_ID_FIELD_NUMBER, resourceId);
            output.writeIdentifier(StoredEffect.PLEDGE_NAME_FIELD_NUMBER, pledgeName);
            output.writeLong(StoredEffect.KW_FIELD_NUMBER, kw);
        }

        /** Returns a copy of the entries added since {@link #clear}. */
        EffectChunk toChunk(long lastSequence) {
            return new EffectChunk(lastSequence, Arrays.copyOf(output.getBuffer(), output.getSize()));
        }

        void clear() {
            output.clear();
            lastRoundId = "";
            lastWarning = EffectWarning.getDefaultInstance();
        }
    }
}
