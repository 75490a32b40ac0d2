package dev.troth.core.escrow;

import static org.assertj.core.api.Assertions.assertThat;

import dev.troth.core.owner.resource.GroupEscrow;
import dev.troth.core.owner.resource.GroupEscrow.Member;
import dev.troth.proto.CapacityStep;
import dev.troth.proto.PledgeGroup;
import dev.troth.proto.Window;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class GroupEscrowTest {
    private static final long HOUR = 3_600_000;

    private static Window createHours(int start, int end) {
        return Windows.create(start * HOUR, end * HOUR);
    }

    private static PledgeGroup createGroup(int maxCount, long maxKwh) {
        return PledgeGroup.newBuilder().setMaxCount(maxCount).setMaxKwh(maxKwh).build();
    }

    /** Adds half of the members one at a time, as an owner does. */
    private static GroupEscrow createEscrow(PledgeGroup group, List<Member> members) {
        var escrow = new GroupEscrow(group, members.subList(0, members.size() / 2));
        for (Member member : members.subList(members.size() / 2, members.size())) {
            escrow = escrow.withMember(member);
        }
        return escrow;
    }

    @Test
    void batteryOffersEveryHourAndHoldsItsRatingOnce() {
        List<Member> members = IntStream.range(0, 24)
                .mapToObj(hour -> new Member(createHours(hour, hour + 1), 10_000))
                .toList();
        Window day = createHours(0, 24);
        assertThat(createEscrow(createGroup(0, 0), members).getPower())
                .containsExactly(CapacityStep.newBuilder()
                        .setWindow(day)
                        .setCapacityKw(10_000)
                        .build());
        assertThat(createEscrow(createGroup(0, 20_000), members).computeEnergyKwMillis(day))
                .isEqualTo(20_000 * HOUR);
        assertThat(createEscrow(createGroup(3, 0), members).computeEnergyKwMillis(day))
                .isEqualTo(30_000 * HOUR);
        assertThat(createEscrow(createGroup(3, 0), members).computeEnergyKwMillis(createHours(23, 48)))
                .isEqualTo(10_000 * HOUR);
    }

    @Test
    void energyDoesNotOverflowAtTheLimits() {
        Window month = createHours(0, 31 * 24);
        List<Member> members = Stream.generate(() -> new Member(month, 1_000_000_000))
                .limit(100)
                .toList();
        assertThat(createEscrow(createGroup(0, 0), members).computeEnergyKwMillis(month))
                .isEqualTo(1_000_000_000 * month.getEndMillis());
    }

    @Test
    void coversEverySelectionOfRandomGroups() {
        var random = new SplittableRandom(1);
        for (int trial = 0; trial < 2_000; trial++) {
            List<Member> members = random.ints(6, 0, 8)
                    .mapToObj(start ->
                            new Member(createHours(start, start + random.nextInt(1, 4)), random.nextInt(1, 5)))
                    .toList();
            PledgeGroup group = createGroup(random.nextInt(4), random.nextBoolean() ? 0 : random.nextInt(1, 20));
            Window period = createHours(random.nextInt(4), random.nextInt(4, 11));
            assertThat(createEscrow(group, members).computeEnergyKwMillis(period))
                    .isGreaterThanOrEqualTo(findWorstEnergy(group, members, period));
            List<CapacityStep> steps = createEscrow(createGroup(0, 0), members).getPower();
            for (int hour = 0; hour < 11; hour++) {
                Window instant = createHours(hour, hour + 1);
                assertThat(steps.stream()
                                .filter(step -> Windows.overlap(step.getWindow(), instant))
                                .mapToLong(CapacityStep::getCapacityKw)
                                .sum())
                        .isEqualTo(members.stream()
                                .filter(member -> Windows.overlap(member.window(), instant))
                                .mapToLong(Member::kw)
                                .max()
                                .orElse(0));
            }
        }
    }

    /** Treats every member as divisible. */
    private static long findWorstEnergy(PledgeGroup group, List<Member> members, Window period) {
        long worst = 0;
        for (int mask = 0; mask < 1 << members.size(); mask++) {
            boolean isValid = group.getMaxCount() == 0 || Integer.bitCount(mask) <= group.getMaxCount();
            long energy = 0;
            for (int index = 0; index < members.size(); index++) {
                if ((mask >> index & 1) == 1) {
                    Window window = members.get(index).window();
                    energy += members.get(index).kw() * Windows.getOverlapMillis(window, period);
                    for (int other = 0; other < index; other++) {
                        isValid &= (mask >> other & 1) == 0
                                || !Windows.overlap(window, members.get(other).window());
                    }
                }
            }
            worst = isValid ? Math.max(worst, energy) : worst;
        }
        return group.getMaxKwh() == 0 ? worst : Math.min(worst, group.getMaxKwh() * HOUR);
    }
}
