package dev.troth.checker;

import static dev.troth.checker.Check.GRANTS;

import dev.troth.checker.BlockContext.Message;
import dev.troth.proto.Event;
import dev.troth.proto.GrantReport;
import dev.troth.proto.GrantReports;
import dev.troth.proto.GrantRequest;
import dev.troth.proto.RoundEvent;
import dev.troth.proto.StreamMessage;
import dev.troth.protocol.Identifiers;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Checks that the grant requests and reports in one block's events are those in its streams. */
final class GrantMessageChecker {
    private record ClaimId(String roundId, String resourceId) {}

    private record Delivery(String sender, long sequence, String roundName, GrantReports reports) {}

    private final String organizationId;
    private final BlockContext block;
    private final Violations violations;
    private final Map<ClaimId, Deque<GrantRequest>> unsentRequests = new HashMap<>();
    private final Map<ClaimId, List<GrantReport>> loggedReports = new HashMap<>();
    private final Map<ClaimId, GrantReport> lastSentReports = new HashMap<>();
    private final Set<Delivery> undelivered = new HashSet<>();

    GrantMessageChecker(String organizationId, BlockContext block, Violations violations) {
        this.organizationId = organizationId;
        this.block = block;
        this.violations = violations;
    }

    void check(List<Event> events) {
        events.forEach(this::addEvent);
        for (Message message : block.listReceived()) {
            StreamMessage body = message.body();
            if (body.hasGrantReports()) {
                undelivered.remove(new Delivery(
                        message.peerId(), message.sequence(), body.getRoundName(), body.getGrantReports()));
            }
        }
        for (Message message : block.listSent()) {
            message.body().getGrantRequests().getRequestsList().forEach(request -> checkRequest(message, request));
            message.body().getGrantReports().getReportsList().forEach(report -> checkReport(message, report));
        }
        unsentRequests
                .keySet()
                .removeIf(claim -> block.retirements.isDisconnected(Identifiers.getOrganizationId(claim.resourceId())));
        loggedReports.keySet().removeIf(claim -> block.retirements.hasRetiredHome(claim.roundId()));
        undelivered.forEach(delivery -> report("logged reports that " + delivery.sender() + " did not send"));
        unsentRequests.forEach(
                (claim, requests) -> requests.forEach(_ -> report("did not send a request for " + claim)));
        loggedReports.forEach((claim, reports) -> {
            if (!reports.getLast().equals(lastSentReports.get(claim))) {
                report("did not send its last report for " + claim);
            }
        });
    }

    private void addEvent(Event event) {
        RoundEvent round = event.getRound();
        for (GrantRequest request : round.getGrantsRequested().getRequestsList()) {
            unsentRequests
                    .computeIfAbsent(new ClaimId(event.getActorId(), request.getResource()), _ -> new ArrayDeque<>(1))
                    .add(request);
        }
        if (round.hasGrantsReported()) {
            undelivered.add(new Delivery(
                    round.getCause().getSender(),
                    round.getCause().getSequence(),
                    Identifiers.getName(event.getActorId()),
                    round.getGrantsReported()));
        }
        if (event.getEscrow().hasGrantReported()) {
            loggedReports
                    .computeIfAbsent(
                            new ClaimId(event.getEscrow().getRoundId(), event.getActorId()), _ -> new ArrayList<>(1))
                    .add(event.getEscrow().getGrantReported().toBuilder()
                            .setResource(event.getActorId())
                            .build());
        }
    }

    private void checkRequest(Message message, GrantRequest request) {
        var claim = new ClaimId(Identifiers.join(organizationId, message.body().getRoundName()), request.getResource());
        Deque<GrantRequest> logged = unsentRequests.get(claim);
        if (logged == null
                || !request.equals(logged.poll())
                || !message.peerId().equals(Identifiers.getOrganizationId(request.getResource()))) {
            report("sent " + message.peerId() + " a request that it did not log for " + claim);
        }
    }

    private void checkReport(Message message, GrantReport report) {
        var claim =
                new ClaimId(Identifiers.join(message.peerId(), message.body().getRoundName()), report.getResource());
        lastSentReports.put(claim, report);
        if (!loggedReports.getOrDefault(claim, List.of()).contains(report)) {
            report("sent a report that it did not log for " + claim);
        }
    }

    private void report(String problem) {
        violations.add(GRANTS, "block %d of %s %s", block.getHeight(), organizationId, problem);
    }
}
