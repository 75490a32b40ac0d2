package dev.troth.openadr.dispatch;

import dev.troth.proto.EffectResponse;
import dev.troth.proto.RespondToEffectRequest;
import dev.troth.proto.WarningReason;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** One resource's effects in its organization's log. A method that cannot reach the log throws {@code ApiException}. */
interface EffectLog {
    /** Returns the time by the majority of the organization's clocks, which no single wrong clock can move. */
    Instant readTime();

    /**
     * Returns a lower bound of the organization's time at this call, without a request. The result supplies {@link
     * Instant#MIN} until {@link #readTime} has succeeded once. Any thread may call it.
     */
    Supplier<Instant> captureTime();

    /**
     * Reflects every effect and every decline of a current effect that was certified before this call. It first declines
     * each current effect that has lost its condition, because a VEN cannot be told anything but to deliver or not.
     */
    EffectSnapshot readSnapshot(Instant now);

    /** Returns the last snapshot, plus the effects that it left out and that are declined or have ended at {@code now}. */
    EffectSnapshot getReplaySnapshot(Instant now);

    /** Updates {@link #listWithheldEffects}, and declines nothing. */
    void refreshWithheldEffects(Instant now);

    /** Returns the effects that were issued or declined after {@code position}, including the withheld ones. */
    List<CertifiedEffect> listChangedEffects(EffectSnapshot.Position position);

    /** As {@link #readSnapshot}, but also lists the expired effects that ended at {@code expiryThreshold} or later. */
    EffectSnapshot readExtendedSnapshot(Instant now, Instant expiryThreshold);

    /** Returns the effects that cannot be sent, and those of homes that an earlier federation file may have lacked. */
    Set<String> listPossiblyWithheldIds();

    /** Returns the undeclined effects that the last snapshot left out because they cannot be sent, each with the cause. */
    Map<CertifiedEffect, String> listWithheldEffects();

    /** Returns whether a response was logged, as of the last snapshot or {@link #recordResponse}. */
    boolean isAnswered(String effectId);

    boolean isDeclined(String effectId);

    /** Returns the effect's warning as of the last snapshot, or null if it has none. */
    @Nullable
    WarningReason findWarning(String effectId);

    /** Returns whether the effect was declined with {@link ResponseReasons#WITHHELD}, as of the last snapshot. */
    boolean isDeclinedUnsent(String effectId);

    /** Returns whether the effect's outcome cannot be verified. The effect may be declined. */
    boolean isUnverified(String effectId);

    /** Returns, by effect id, the VEN's answer that acknowledged the effect. Another client's is omitted. */
    Map<String, Opt> readOptIns();

    /** Returns {@code changes} in the order in which they were logged. */
    List<EffectSnapshot.Change> readLogOrder(List<EffectSnapshot.Change> changes);

    /** Returns the number of the organization's site recoveries, as of the last snapshot. */
    long getRecoveryCount();

    /**
     * Returns whether a site recovery has lost the pledge or the window of an effect from the {@link DistributionFile}.
     * Another effect may now have its id. It needs no snapshot.
     */
    boolean isLostInRecovery(CertifiedEffect effect);

    /** Returns whether the rules versions of the effect's round, home and owner let an expired acknowledgement warn. */
    boolean canExpireAcknowledgement(String effectId);

    /**
     * Makes the effect unassured until its next acknowledgement. Writes nothing unless it has an unexpired one. The
     * organization may refuse the request, and ignores it after the effect's end; {@link #hasExpiredAcknowledgement} then
     * stays false.
     */
    void expireAcknowledgement(CertifiedEffect effect);

    boolean hasExpiredAcknowledgement(String effectId);

    /**
     * Declines an effect that has ended, and returns whether it did. It does not if the acknowledgement has expired, or if a
     * site recovery has lost the effect, whose id another may now have. It reads both from the organization, because a
     * snapshot omits an old effect, and misses an expiry whose response was late or lost.
     */
    boolean declineEndedEffect(CertifiedEffect effect, String reason);

    /** Writes nothing if the last snapshot had this response already, unless it is an expired acknowledgement. */
    void recordResponse(String effectId, EffectResponse response, String reason);

    /**
     * May log responses to distinct effects concurrently, so that {@link #recordResponse}, which must follow for each, has
     * nothing to write. It leaves refusals to that method.
     */
    default void sendResponses(List<RespondToEffectRequest> requests) {}
}
