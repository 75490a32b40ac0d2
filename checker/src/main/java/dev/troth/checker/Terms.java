package dev.troth.checker;

import static dev.troth.proto.EffectResponse.EFFECT_RESPONSE_DECLINED;
import static dev.troth.proto.EffectResponse.EFFECT_RESPONSE_EXPIRED;

import dev.troth.proto.EffectResponse;
import dev.troth.proto.Escrow;
import dev.troth.proto.OutcomeSummary;
import dev.troth.proto.PledgeTerms;
import dev.troth.proto.RoundTerms;
import dev.troth.protocol.json.Json;
import java.util.Objects;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** Reads terms as the API documents them, whether or not their defaults are filled in. */
final class Terms {
    private static final long DEFAULT_GRACE_MILLIS = 3_000;
    private static final long DEFAULT_DAY_GRACE_MILLIS = 60_000;
    private static final long HASH_MULTIPLIER = 0x9E3779B97F4A7C15L;

    private Terms() {}

    static boolean isShared(PledgeTerms terms) {
        return terms.getEscrow() == Escrow.ESCROW_SHARED;
    }

    static boolean isCancelling(EffectResponse response) {
        return response == EFFECT_RESPONSE_DECLINED || response == EFFECT_RESPONSE_EXPIRED;
    }

    static boolean needsSolver(RoundTerms terms) {
        return terms.hasIntervals() || terms.getZoneLimitsCount() > 0;
    }

    static long getMinKw(PledgeTerms terms) {
        return terms.getMinKw() == 0 ? terms.getKw() : terms.getMinKw();
    }

    static String getProduct(String product) {
        return product.isEmpty() ? "shed" : product;
    }

    static long getGraceMillis(RoundTerms terms) {
        long defaultMillis = terms.hasIntervals() ? DEFAULT_DAY_GRACE_MILLIS : DEFAULT_GRACE_MILLIS;
        return terms.getGraceMillis() == 0 ? defaultMillis : terms.getGraceMillis();
    }

    static boolean confirmsFirmPledges(RoundTerms terms) {
        return !terms.hasConfirmFirmPledges() || terms.getConfirmFirmPledges();
    }

    /** Compares everything but the audience, which the home resolves. */
    static boolean areEquivalent(RoundTerms first, RoundTerms second) {
        return normalize(first).equals(normalize(second));
    }

    /** A hash of all terms. Comparing hashes spares the checker from keeping three copies of every pledge. */
    static long getFingerprint(PledgeTerms terms) {
        long hash = terms.getResource().hashCode();
        hash = hash * HASH_MULTIPLIER + terms.getKw();
        hash = hash * HASH_MULTIPLIER + getMinKw(terms);
        hash = hash * HASH_MULTIPLIER + terms.getPricePerMwh();
        hash = hash * HASH_MULTIPLIER + terms.getReplaces().hashCode();
        hash = hash * HASH_MULTIPLIER
                + (terms.hasCondition() ? terms.getCondition().hashCode() : 0);
        if (terms.hasWindow() || terms.hasGroup()) {
            hash = hash * HASH_MULTIPLIER + Objects.hash(terms.getWindow(), terms.getGroup());
        }
        return hash * HASH_MULTIPLIER + (isShared(terms) ? 1 : 0) + (terms.getStandby() ? 2 : 0);
    }

    static String describe(@Nullable OutcomeSummary outcome) {
        return outcome == null ? "no outcome" : Json.print(outcome);
    }

    private static RoundTerms normalize(RoundTerms terms) {
        return terms.toBuilder()
                .setTargetKw(terms.getIntervals().getTargetKwList().stream().reduce(terms.getTargetKw(), Math::max))
                .clearAudience()
                .clearZones()
                .addAllZones(new TreeSet<>(terms.getZonesList()))
                .setCapKw(terms.getCapKw() == 0 ? terms.getMaxKw() : terms.getCapKw())
                .setProduct(getProduct(terms.getProduct()))
                .setGraceMillis(getGraceMillis(terms))
                .setConfirmFirmPledges(confirmsFirmPledges(terms))
                .build();
    }
}
