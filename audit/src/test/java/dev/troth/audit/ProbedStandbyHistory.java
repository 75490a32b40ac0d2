package dev.troth.audit;

import dev.troth.core.rules.Rules;
import dev.troth.proto.Command;

/** A plant trips long after the decision, so the home probes the standby's owner before the call and the notice. */
public final class ProbedStandbyHistory extends ScriptedHistory {
    /** The standby of the round. */
    public enum Variant {
        SINGLE,
        /** A second pledge stays callable until the history ends. */
        SPARE,
        /** The round has rules version 5 and no {@code max_kw}, and the pledge has a condition. */
        CONDITIONAL,
        /** As {@link #CONDITIONAL} with a spare pledge, in blocks of version 4, which call without a probe. */
        CONDITIONAL_VERSION_4,
        /** The pledge does not fit {@code max_kw} beside a second plant, so it is not called and no probe is sent. */
        OVERSIZED,
        /** As {@link #SPARE} in version 5, but the cheaper pledge's owner is unreachable from the decline on. */
        UNREACHABLE
    }

    public ProbedStandbyHistory() {
        this(Variant.SINGLE);
    }

    public ProbedStandbyHistory(Variant variant) {
        super(
                variant == Variant.CONDITIONAL || variant == Variant.UNREACHABLE ? Rules.NEWEST : Rules.VERSION_4,
                _ -> {});
        boolean hasSpareStandby =
                variant == Variant.SPARE || variant == Variant.CONDITIONAL_VERSION_4 || variant == Variant.UNREACHABLE;
        boolean isConditional = variant == Variant.CONDITIONAL || variant == Variant.CONDITIONAL_VERSION_4;
        for (ScriptedOrganization organization : organizations) {
            organization.start(getFederation(), timeMillis);
            execute(organization, createResource("plant"));
        }
        Command.Builder round = createRound("a:peak", 40, 10_000);
        round.getOpenRoundBuilder()
                .getTermsBuilder()
                .setCapKw(50)
                .setMaxKw(isConditional ? 0 : 50)
                .setStandbyKw(hasSpareStandby ? 80 : 40);
        execute(a, round);
        deliverMessages();
        execute(b, createPledge("a:peak", "tripped", createTerms("b:plant", variant == Variant.OVERSIZED ? 20 : 40)));
        if (variant == Variant.OVERSIZED) {
            execute(b, createPledge("a:peak", "running", createTerms("b:plant", 20)));
        }
        var standby = createTerms("c:plant", 40).setPricePerMwh(9).setStandby(true);
        if (isConditional) {
            standby.getConditionBuilder().setTotalAtLeastKw(40);
        }
        execute(c, createPledge("a:peak", "standby", standby));
        if (hasSpareStandby) {
            ScriptedOrganization owner = isConditional ? c : a;
            execute(
                    owner,
                    createPledge(
                            "a:peak",
                            "spare",
                            createTerms(owner.getId() + ":plant", variant == Variant.UNREACHABLE ? 30 : 40)
                                    .setPricePerMwh(20)
                                    .setStandby(true)));
        }
        deliverMessages();
        skipTo(10_000);
        skipTo(16_000);
        if (variant == Variant.UNREACHABLE) {
            isolated.add(c);
        }
        execute(b, DeliveryHistory.createDecline("b:tripped"));
        deliverMessages();
        // The home waits 15 s for the overdue owner, whose pledge alone restores the target.
        for (long offsetMillis = 17_000; !isolated.isEmpty() && offsetMillis <= 33_000; offsetMillis += 2_000) {
            skipTo(offsetMillis);
        }
    }
}
