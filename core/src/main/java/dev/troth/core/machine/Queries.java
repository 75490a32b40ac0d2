package dev.troth.core.machine;

import static dev.troth.proto.ErrorCode.ERROR_CODE_INVALID_ARGUMENT;

import dev.troth.core.escrow.Participation;
import dev.troth.core.escrow.ParticipationHost;
import dev.troth.core.escrow.ResourceViews;
import dev.troth.core.view.PledgeListing;
import dev.troth.core.view.PledgeView;
import dev.troth.core.view.RegistryQueries;
import dev.troth.core.view.ResourceView;
import dev.troth.core.view.RoundPriority;
import dev.troth.core.view.RoundView;
import dev.troth.core.view.StateQueries;
import dev.troth.proto.ApiError;
import dev.troth.proto.Caller;
import dev.troth.proto.CheckResourceResponse;
import dev.troth.proto.Command;
import dev.troth.proto.ListResourcesResponse;
import dev.troth.proto.ListRoundsResponse;
import dev.troth.proto.MessageLocation;
import dev.troth.proto.PutResourceRequest;
import dev.troth.proto.Round;
import dev.troth.proto.Window;
import dev.troth.protocol.ApiErrors;
import dev.troth.protocol.ApiException;
import dev.troth.protocol.Identifiers;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Answers reads from the actors. */
final class Queries implements StateQueries {
    private final StateMachine machine;

    Queries(StateMachine machine) {
        this.machine = machine;
    }

    @Override
    public @Nullable ResourceView getResource(String name) {
        Actors actors = machine.getActors();
        return machine.getResourceViews()
                .getOrCapture(
                        name,
                        () -> ResourceViews.captureResource(
                                actors.resources,
                                Identifiers.join(actors.organizationId, name),
                                machine.getTimeMillis(),
                                machine.getRules()));
    }

    @Override
    public CheckResourceResponse estimatePutResource(Caller caller, PutResourceRequest request) {
        Actors actors = machine.getActors();
        return actors.escrow.estimatePutResource(
                caller,
                Identifiers.join(actors.organizationId, request.getName()),
                request.getTerms(),
                machine.getRules());
    }

    @Override
    public long estimatePutWork(Caller caller, PutResourceRequest request) {
        Actors actors = machine.getActors();
        return actors.escrow.estimatePutWork(
                caller,
                Identifiers.join(actors.organizationId, request.getName()),
                request.getTerms(),
                machine.getRules());
    }

    @Override
    public @Nullable ApiError checkPutResource(Caller caller, PutResourceRequest request, long clockMillis) {
        Actors actors = machine.getActors();
        return actors.escrow.checkPutResource(
                caller,
                Identifiers.join(actors.organizationId, request.getName()),
                request,
                Math.max(machine.getTimeMillis(), clockMillis),
                machine.getRules());
    }

    @Override
    public boolean mayAddMemory(Command command) {
        Actors actors = machine.getActors();
        return switch (command.getKindCase()) {
            case SUBMIT_PLEDGE -> getPledge(command.getSubmitPledge().getName()) == null;
            case OPEN_ROUND ->
                actors.participations
                                .getTable()
                                .peek(Identifiers.join(
                                        actors.organizationId,
                                        command.getOpenRound().getName()))
                        == null;
            case PUT_RESOURCE ->
                actors.escrow.raisesCharge(
                        Identifiers.join(
                                actors.organizationId, command.getPutResource().getName()),
                        command.getPutResource().getTerms());
            case REGISTRY -> command.getRegistry().hasLeaseMeters();
            default -> false;
        };
    }

    @Override
    public RegistryQueries getRegistry() {
        return machine.getActors().registry.getQueries(machine.getTimeMillis());
    }

    @Override
    public boolean hasResource(String resourceId) {
        return ResourceViews.hasResource(machine.getActors().resources, resourceId);
    }

    @Override
    public ListResourcesResponse listResources(String after, int limit) {
        return ResourceViews.listResources(machine.getActors().resources, parseResourceCursor(after), limit);
    }

    @Override
    public ListResourcesResponse listResourcesOfAgent(String subject, String after, int limit) {
        return ResourceViews.listResourcesOfAgent(
                machine.getActors().resources, subject, parseResourceCursor(after), limit);
    }

    @Override
    public NavigableSet<String> getResourceIdsOfAgent(String subject) {
        return ResourceViews.getResourceIdsOfAgent(machine.getActors().resources, subject);
    }

    @Override
    public @Nullable RoundView getRound(String roundId, String after, int limit) {
        int firstIndex = parsePledgeCursor(after);
        Participation participation =
                machine.getActors().participations.getTable().peek(roundId);
        return participation == null ? null : new RoundSnapshot(machine.getActors(), participation, firstIndex, limit);
    }

    @Override
    public @Nullable RoundView getPendingPledges(String roundId, String after, int limit) {
        int firstIndex = parsePledgeCursor(after);
        Participation participation =
                machine.getActors().participations.getTable().peek(roundId);
        return participation == null
                ? null
                : RoundSnapshot.capturePending(machine.getActors(), participation, firstIndex, limit);
    }

    @Override
    public int countVisitedPledges(String roundId, String after, int limit) {
        int firstIndex = parsePledgeCursor(after);
        Participation participation =
                machine.getActors().participations.getTable().peek(roundId);
        return participation == null
                ? 0
                : RoundSnapshot.countVisitedPledges(machine.getActors(), participation, firstIndex, limit);
    }

    @Override
    public @Nullable RoundView getRoundSummary(String roundId) {
        Participation participation =
                machine.getActors().participations.getTable().peek(roundId);
        return participation == null ? null : RoundSnapshot.summarize(machine.getActors(), participation);
    }

    @Override
    public ListRoundsResponse listRounds(boolean decided, String after, int limit) {
        return decided ? listDecidedRounds(after, limit) : listUndecidedRounds(after, limit);
    }

    @Override
    public PledgeListing listOwnPledges(String after, boolean includesDecided) {
        return new PledgeListingCapture(machine.getActors()).captureListing(after, includesDecided);
    }

    @Override
    public @Nullable PledgeView getPledge(String name) {
        return machine.getActors().escrow.peekPledge(name);
    }

    @Override
    public Map<String, String> listUnissuedPledges(String resourceId, Window window) {
        return machine.getActors().escrow.listUnissuedPledges(resourceId, window);
    }

    @Override
    public long getOldestHoldDeadlineMillis(long beforeMillis) {
        return machine.getActors().participations.getUndecided().stream()
                .takeWhile(round -> round.getDeadlineMillis() < beforeMillis)
                .filter(Participation::hasLivePledge)
                .mapToLong(Participation::getDeadlineMillis)
                .findFirst()
                .orElse(Long.MAX_VALUE);
    }

    @Override
    public @Nullable MessageLocation findAdmission(String organizationId) {
        return machine.getActors().organization.findAdmission(organizationId);
    }

    /** The cursor is the position of the next round to list. */
    private ListRoundsResponse listDecidedRounds(String after, int limit) {
        ParticipationHost participations = machine.getActors().participations;
        long position = Math.min(
                participations.getDecidedCount(),
                after.isEmpty() ? Long.MAX_VALUE : parseCursor(after, Long.MAX_VALUE));
        ListRoundsResponse.Builder page = ListRoundsResponse.newBuilder();
        for (; position > 0 && page.getRoundsCount() < limit; position--) {
            page.addRounds(summarize(participations.peekDecided(position)));
        }
        return page.setNextCursor(position > 0 ? Long.toString(position) : "").build();
    }

    /** The cursor is that of the last round listed. */
    private ListRoundsResponse listUndecidedRounds(String after, int limit) {
        ParticipationHost participations = machine.getActors().participations;
        Set<Participation> rounds = participations.getUndecided();
        if (!after.isEmpty()) {
            RoundPriority last = RoundPriority.parseCursor(after);
            if (last == null) {
                throw createCursorException();
            }
            rounds = participations.getUndecidedAfter(last.deadlineMillis(), last.roundId());
        }
        ListRoundsResponse.Builder page = ListRoundsResponse.newBuilder();
        String cursor = after;
        for (Participation round : rounds) {
            if (page.getRoundsCount() >= limit) {
                return page.setNextCursor(cursor).build();
            }
            page.addRounds(summarize(round));
            cursor = new RoundPriority(round.getDeadlineMillis(), round.getId()).toCursor();
        }
        return page.build();
    }

    private Round summarize(Participation participation) {
        return RoundSnapshot.summarize(machine.getActors(), participation).toProto();
    }

    /** Returns the id after which the page starts. */
    private String parseResourceCursor(String after) {
        if (!after.isEmpty() && !Identifiers.isValidName(after)) {
            throw createCursorException();
        }
        return Identifiers.join(machine.getActors().organizationId, after);
    }

    private static int parsePledgeCursor(String after) {
        return after.isEmpty() ? 0 : (int) parseCursor(after, Integer.MAX_VALUE);
    }

    static long parseCursor(String text, long maximum) {
        long value;
        try {
            value = Long.parseLong(text);
        } catch (NumberFormatException _) {
            throw createCursorException();
        }
        if (value < 0 || value > maximum) {
            throw createCursorException();
        }
        return value;
    }

    static ApiException createCursorException() {
        return ApiErrors.createException(
                ERROR_CODE_INVALID_ARGUMENT, "after must be the next_cursor of an earlier page of this listing");
    }
}
