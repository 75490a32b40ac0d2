package dev.troth.core.home.closing;

import static dev.troth.proto.Disposition.DISPOSITION_COMMITTED_VALUE;
import static dev.troth.proto.Disposition.DISPOSITION_STANDBY_VALUE;

import dev.troth.core.closing.ClosingPledges;
import dev.troth.proto.ConditionInputs;
import dev.troth.proto.DispositionDetail;
import dev.troth.proto.Dispositions;
import dev.troth.proto.OwnerConditionInputs;
import dev.troth.proto.RoundDecided;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.ToIntFunction;
import org.jspecify.annotations.Nullable;

/** A round's decision, split by the owners of its pledges. A member is identified by its index in the audience. */
public final class OwnerDecisions {
    /** One owner's pledges, ascending by number. */
    public static final class Part {
        private final int[] indexes;
        private final byte[] dispositions;
        private final List<DispositionDetail> details = new ArrayList<>();
        private @Nullable ConditionInputs conditionInputs;
        private int count;
        private boolean hasEffect;

        private Part(int pledgeCount) {
            indexes = new int[pledgeCount];
            dispositions = new byte[pledgeCount];
        }

        /** Returns each pledge's number minus 1. The caller must not change the array. */
        public int[] getIndexes() {
            return indexes;
        }

        /** Returns the value of each pledge's {@code Disposition}. The caller must not change the array. */
        public byte[] getDispositions() {
            return dispositions;
        }

        public List<DispositionDetail> getDetails() {
            return details;
        }

        public @Nullable ConditionInputs findConditionInputs() {
            return conditionInputs;
        }

        /** Returns whether a pledge is committed or on standby. */
        public boolean hasEffect() {
            return hasEffect;
        }
    }

    private final @Nullable Part[] parts;
    private long conditionalKw;

    /** @param findMemberIndex returns the index in the audience of an organization id */
    public OwnerDecisions(ClosingPledges pledges, ToIntFunction<String> findMemberIndex, RoundDecided decision) {
        int[] counts = pledges.countByOwner();
        parts = new Part[counts.length];
        Arrays.setAll(parts, memberIndex -> counts[memberIndex] == 0 ? null : new Part(counts[memberIndex]));
        Dispositions all = decision.getDispositions();
        boolean hasConditions = pledges.hasConditions();
        for (int index = 0; index < pledges.size(); index++) {
            Part part = getPart(pledges.getOwnerIndex(index));
            int disposition = all.getDispositionsValue(index);
            part.indexes[part.count] = index;
            part.dispositions[part.count++] = (byte) disposition;
            part.hasEffect |= disposition == DISPOSITION_COMMITTED_VALUE || disposition == DISPOSITION_STANDBY_VALUE;
            if (hasConditions && disposition == DISPOSITION_COMMITTED_VALUE && pledges.isConditional(index)) {
                conditionalKw += pledges.getCountedKw(index);
            }
        }
        for (DispositionDetail detail : all.getDetailsList()) {
            int index = detail.getNumber() - 1;
            getPart(pledges.getOwnerIndex(index)).details.add(detail);
            if (detail.getCommittedKw() != 0 && pledges.isConditional(index) && pledges.getCountedKw(index) > 0) {
                conditionalKw -= pledges.getKw(index) - detail.getCommittedKw();
            }
        }
        for (OwnerConditionInputs inputs : decision.getConditionInputsList()) {
            getPart(findMemberIndex.applyAsInt(inputs.getOrganizationId())).conditionInputs = inputs.getInputs();
        }
    }

    public int getMemberCount() {
        return parts.length;
    }

    /** Returns null for a member without accepted pledges. */
    public @Nullable Part findPart(int memberIndex) {
        return parts[memberIndex];
    }

    /** Returns the committed kW that have a condition. */
    public long getConditionalKw() {
        return conditionalKw;
    }

    private Part getPart(int memberIndex) {
        return Objects.requireNonNull(parts[memberIndex]);
    }
}
