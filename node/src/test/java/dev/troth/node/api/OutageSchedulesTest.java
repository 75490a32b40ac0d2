package dev.troth.node.api;

import static org.assertj.core.api.Assertions.assertThat;

import dev.troth.proto.CapacityStep;
import dev.troth.proto.EscrowInterval;
import dev.troth.proto.Resource;
import dev.troth.proto.ResourceTerms;
import dev.troth.proto.Window;
import java.util.List;
import org.junit.jupiter.api.Test;

class OutageSchedulesTest {
    @Test
    void splitsTheStepsAtTheOutageAndRestoresThoseOfTheCeiling() {
        // Such a resource is available during its steps only.
        ResourceTerms ceiling = createTerms(0, createStep(10, 30, 500), createStep(30, 50, 700));
        Resource resource = Resource.newBuilder().setTerms(ceiling).build();

        List<CapacityStep> lowered = OutageSchedules.lowerToZero(resource, createWindow(20, 40));
        Resource during = Resource.newBuilder()
                .setCeiling(ceiling)
                .setTerms(createTerms(0, lowered.toArray(CapacityStep[]::new)))
                .build();

        assertThat(lowered).containsExactly(createStep(10, 20, 500), createStep(20, 40, 0), createStep(40, 50, 700));
        assertThat(OutageSchedules.restoreCapacity(during, createWindow(0, 100)))
                .isEqualTo(ceiling.getScheduleList());
        assertThat(OutageSchedules.restoreCapacity(during, createWindow(35, 100)))
                .containsExactly(createStep(10, 20, 500), createStep(20, 35, 0), createStep(35, 50, 700));
    }

    @Test
    void leavesExactlyTheHeldCapacityFromNowOn() {
        Resource resource = Resource.newBuilder()
                .setTerms(createTerms(900))
                .addEscrow(createInterval(15, 30, 900).setCommittedKw(100).setFirmKw(20))
                .build();

        assertThat(OutageSchedules.lowerToHeld(resource, createWindow(10, 40), 15))
                .containsExactly(createStep(15, 30, 120), createStep(30, 40, 0));
    }

    @Test
    void restoresAWhollyCommittedStepButNoDerating() {
        Resource resource = Resource.newBuilder()
                .setCeiling(createTerms(900))
                .setTerms(createTerms(900, createStep(10, 20, 100), createStep(20, 30, 300)))
                .addEscrow(createInterval(10, 20, 100).setCommittedKw(100))
                .addEscrow(createInterval(20, 30, 300).setCommittedKw(100))
                .build();

        assertThat(OutageSchedules.restoreCapacity(resource, createWindow(0, 100)))
                .containsExactly(createStep(20, 30, 300));
    }

    private static EscrowInterval.Builder createInterval(long startMillis, long endMillis, long capacityKw) {
        return EscrowInterval.newBuilder()
                .setWindow(createWindow(startMillis, endMillis))
                .setCapacityKw(capacityKw);
    }

    private static ResourceTerms createTerms(long capacityKw, CapacityStep... steps) {
        return ResourceTerms.newBuilder()
                .setCapacityKw(capacityKw)
                .addAllSchedule(List.of(steps))
                .build();
    }

    private static CapacityStep createStep(long startMillis, long endMillis, long capacityKw) {
        return CapacityStep.newBuilder()
                .setWindow(createWindow(startMillis, endMillis))
                .setCapacityKw(capacityKw)
                .build();
    }

    private static Window createWindow(long startMillis, long endMillis) {
        return Window.newBuilder()
                .setStartMillis(startMillis)
                .setEndMillis(endMillis)
                .build();
    }
}
