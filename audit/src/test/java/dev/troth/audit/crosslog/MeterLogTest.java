package dev.troth.audit.crosslog;

import static org.assertj.core.api.Assertions.assertThat;

import dev.troth.core.validation.Limits;
import dev.troth.proto.Event;
import dev.troth.proto.MeterRequest;
import dev.troth.proto.PledgeResolved;
import dev.troth.proto.PledgeTerms;
import dev.troth.proto.Window;
import dev.troth.protocol.Identifiers;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Two owners' logs, in which one meter is leased to a:plant and to b:plant. */
final class MeterLogTest {
    private final OrganizationLog first = createLog("a");
    private final OrganizationLog second = createLog("b");

    @Test
    void reportsAMeterThatTwoCommitmentsUseAtOnce() {
        leaseMeter(first, 0, 100);
        leaseMeter(second, 50, 100);
        commitPledge(first, "early", 0, 50);
        commitPledge(second, "p", 50, 70);
        assertThat(listViolations()).isEmpty();

        commitPledge(first, "late", 60, 80);

        assertThat(listViolations())
                .containsExactly("meter m counts twice at 1970-01-01T00:00:00.060Z: for pledge b:p of b:plant,"
                        + " and for pledge a:late of a:plant");
    }

    @Test
    void releaseFreesAMeterOnlyForLaterPledges() {
        leaseMeter(first, 0, 100);
        commitPledge(first, "before", 40, 60);
        requestMeter(first, MeterRequest.newBuilder().setIsRelease(true), 50, Limits.MAX_TIME_MILLIS);
        commitPledge(first, "with-other-meters", 70, 90);
        leaseMeter(second, 50, 100);
        commitPledge(second, "p", 70, 90);
        assertThat(listViolations()).isEmpty();

        commitPledge(second, "q", 50, 60);

        assertThat(listViolations()).singleElement().asString().contains("a:before", "b:q");
    }

    private List<String> listViolations() {
        List<Violation> violations = new ArrayList<>();
        MeterLog.checkMeters(List.of(first, second), violations);
        return violations.stream().map(Violation::description).toList();
    }

    private static OrganizationLog createLog(String organizationId) {
        var log = new OrganizationLog();
        log.organizationId = organizationId;
        return log;
    }

    private static void leaseMeter(OrganizationLog log, long startMillis, long endMillis) {
        requestMeter(log, MeterRequest.newBuilder(), startMillis, endMillis);
        Event.Builder answer = Event.newBuilder();
        answer.getOrganizationBuilder().getRegistryBuilder().getMetersAnsweredBuilder();
        log.meters.addEvent(answer.build());
    }

    private static void requestMeter(
            OrganizationLog log, MeterRequest.Builder request, long startMillis, long endMillis) {
        Event.Builder event = Event.newBuilder();
        event.getOrganizationBuilder()
                .getRegistryBuilder()
                .setMetersRequested(request.setResource(log.organizationId + ":plant")
                        .addMeterIds("m")
                        .setPeriod(createWindow(startMillis, endMillis)));
        log.meters.addEvent(event.build());
    }

    private static void commitPledge(OrganizationLog log, String name, long startMillis, long endMillis) {
        Event.Builder event = Event.newBuilder().setActorId(log.organizationId + ":plant");
        event.getEscrowBuilder().setPledgeName(name).getRecordedBuilder();
        log.meters.addEvent(event.build());
        var pledge = new OrganizationLog.LocalPledge(
                "c:round", createWindow(startMillis, endMillis), PledgeTerms.getDefaultInstance());
        pledge.resolution = PledgeResolved.newBuilder().setCommittedKw(1).build();
        log.pledges.put(Identifiers.join(log.organizationId, name), pledge);
    }

    private static Window createWindow(long startMillis, long endMillis) {
        return Window.newBuilder()
                .setStartMillis(startMillis)
                .setEndMillis(endMillis)
                .build();
    }
}
