package dev.troth.core.registry;

import static dev.troth.proto.ErrorCode.ERROR_CODE_ID_CONFLICT;
import static dev.troth.proto.ErrorCode.ERROR_CODE_INVALID_ARGUMENT;
import static dev.troth.proto.ErrorCode.ERROR_CODE_INVALID_STATE;
import static dev.troth.proto.ErrorCode.ERROR_CODE_UNAVAILABLE;

import com.google.protobuf.ByteString;
import dev.troth.core.actor.InvalidMessageException;
import dev.troth.ledger.key.KeySets;
import dev.troth.proto.ApiError;
import dev.troth.proto.Caller;
import dev.troth.proto.ChangeReport;
import dev.troth.proto.Federation;
import dev.troth.proto.KeySet;
import dev.troth.proto.Member;
import dev.troth.proto.MemberProgress;
import dev.troth.proto.Organization;
import dev.troth.proto.Registrar;
import dev.troth.proto.RegistryChange;
import dev.troth.proto.RegistryEvent;
import dev.troth.proto.RegistryMessage;
import dev.troth.proto.SignedChange;
import dev.troth.protocol.ApiErrors;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The adoption of a registrar, and the path of a signed change from the registrar into every member's log. */
final class MemberChanges {
    /** Beyond a member's last report. It bounds the signatures that one block of a new member verifies. */
    private static final int MAX_UNREPORTED_CHANGE_COUNT = 8;

    private final RegistryContext context;
    private final RegistryState state;

    MemberChanges(RegistryContext context) {
        this.context = context;
        state = context.state();
    }

    /** Returns the refusal, or null. */
    @Nullable
    ApiError adoptRegistrar(Caller caller, Registrar registrar) {
        String id = registrar.getOrganizationId();
        if (state.findRegistrar() != null) {
            return registrar.equals(state.findRegistrar())
                    ? null
                    : ApiErrors.create(
                            ERROR_CODE_ID_CONFLICT,
                            context.getOrganizationId() + " has adopted another registrar file, with organization_id="
                                    + state.getRegistrarId() + "; an adoption is permanent");
        }
        if (!context.organization().isMember(id) || context.streams().isRetired(id)) {
            return ApiErrors.create(ERROR_CODE_INVALID_ARGUMENT, "organization_id=" + id + " is not an active member");
        }
        if (!context.supportsRegistry(id)) {
            return ApiErrors.create(
                    ERROR_CODE_INVALID_STATE,
                    "the registrar, " + id
                            + ", is not known to have rules version 6; it must be upgraded, and must have"
                            + " admitted " + context.getOrganizationId());
        }
        context.recordEvent(caller, RegistryEvent.newBuilder().setAdopted(registrar));
        reportProgress(0, "");
        return null;
    }

    /** Returns the refusal, or null. */
    @Nullable
    ApiError submitChange(Caller caller, SignedChange signed, Federation federation) {
        ApiError refusal = context.checkRegistrar();
        if (refusal == null && !state.isRegistrar()) {
            refusal = ApiErrors.create(
                    ERROR_CODE_INVALID_ARGUMENT, "send the change to the registrar, " + state.getRegistrarId());
        }
        if (refusal == null) {
            refusal = ChangeVerifier.verifyChange(state, signed, federation.getId());
        }
        if (refusal == null && getAppliedVersion() < state.getVersion()) {
            refusal = ApiErrors.create(
                    ERROR_CODE_UNAVAILABLE, "the registrar has not applied version=" + state.getVersion() + " yet");
        }
        if (refusal != null) {
            return refusal;
        }
        String problem = findProblem(signed.getChange(), federation);
        if (problem != null) {
            return ApiErrors.create(ERROR_CODE_INVALID_STATE, problem);
        }
        context.recordEvent(caller, RegistryEvent.newBuilder().setChangeAccepted(signed));
        return null;
    }

    /** The registrar's certificate is not enough: the member verifies the governance signatures. */
    void handleChange(String senderId, SignedChange signed, String federationId) throws InvalidMessageException {
        if (!senderId.equals(state.getRegistrarId())) {
            throw new InvalidMessageException("only the adopted registrar sends changes");
        }
        ApiError refusal = ChangeVerifier.verifyChange(state, signed, federationId);
        if (refusal == null) {
            context.recordEvent(null, RegistryEvent.newBuilder().setChangeAccepted(signed));
            return;
        }
        // The log keeps the first cause, because each later change is then out of order.
        if (signed.getChange().getVersion() <= state.getVersion() + 1) {
            reportProgress(getAppliedVersion(), refusal.getMessage());
        }
        throw new InvalidMessageException(refusal.getMessage());
    }

    /** A report can precede the registrar's own adoption. */
    void handleReport(String senderId, ChangeReport report) throws InvalidMessageException {
        MemberProgress progress = state.getProgress(senderId);
        if (Long.compareUnsigned(report.getAppliedVersion(), progress.getSentVersion()) > 0) {
            throw new InvalidMessageException(
                    "applied_version exceeds the last sent version, " + progress.getSentVersion());
        }
        context.recordProgress(progress.toBuilder().setReport(report));
    }

    /** The registrar sends a change before it applies that, so a member learns of its own retirement. */
    void runPendingSteps(Federation federation) {
        if (state.isRegistrar()) {
            context.organization().getRetirements().listActivePeers().forEach(this::sendChanges);
        }
        long version = getAppliedVersion();
        String problem = state.getReport().getProblem();
        while (version < state.getVersion() && findAdmission(version + 1) == null) {
            RegistryChange change = state.getChange(++version).getChange();
            if (change.hasRetire() && context.organization().isMember(change.getRetire())) {
                context.organization().getRetirements().applyRegistryChange(change.getRetire(), change.getReason());
            } else if (change.hasAdmit() && hasOtherKeys(change.getAdmit(), federation)) {
                problem = "version=" + version + " admits " + change.getAdmit().getId()
                        + ", which is a member with other keys";
            }
        }
        if (version > getAppliedVersion()) {
            reportProgress(version, problem);
        }
    }

    /**
     * The stage that verifies blocks runs ahead of the fold, and learns a member's keys from the command that admits it.
     * So the replicas submit that command, and the later changes wait for it.
     */
    @Nullable
    Organization findPendingAdmission() {
        return getAppliedVersion() < state.getVersion() ? findAdmission(getAppliedVersion() + 1) : null;
    }

    private @Nullable Organization findAdmission(long version) {
        RegistryChange change = state.getChange(version).getChange();
        return change.hasAdmit()
                        && !context.organization().isMember(change.getAdmit().getId())
                ? change.getAdmit()
                : null;
    }

    private void sendChanges(String memberId) {
        MemberProgress progress = state.getProgress(memberId);
        long lastVersion =
                Math.min(state.getVersion(), progress.getReport().getAppliedVersion() + MAX_UNREPORTED_CHANGE_COUNT);
        if (progress.hasReport() && lastVersion > progress.getSentVersion()) {
            context.recordProgress(progress.toBuilder().setSentVersion(lastVersion));
            for (long version = progress.getSentVersion() + 1; version <= lastVersion; version++) {
                context.sendMessage(memberId, RegistryMessage.newBuilder().setChange(state.getChange(version)));
            }
        }
    }

    private void reportProgress(long appliedVersion, String problem) {
        ChangeReport report = ChangeReport.newBuilder()
                .setAppliedVersion(appliedVersion)
                .setHeadHash(state.getHeadHash(appliedVersion))
                .setProblem(problem)
                .build();
        context.recordEvent(null, RegistryEvent.newBuilder().setChangeReported(report));
        if (!state.isRegistrar()) {
            context.sendMessage(
                    state.getRegistrarId(), RegistryMessage.newBuilder().setReport(report));
        }
    }

    /** Returns why the registrar would not carry out a verified change, or null. */
    private @Nullable String findProblem(RegistryChange change, Federation federation) {
        return switch (change.getActionCase()) {
            case ADMIT -> {
                String id = change.getAdmit().getId();
                if (context.streams().isRetired(id)) {
                    yield id + " is retired, which is permanent; it can join again only under a new id";
                }
                yield hasOtherKeys(change.getAdmit(), federation) ? id + " is a member with other keys" : null;
            }
            case SUSPEND ->
                state.isSuspended(change.getSuspend())
                        ? change.getSuspend() + " is suspended already"
                        : checkMember(change.getSuspend());
            case RESUME -> state.isSuspended(change.getResume()) ? null : change.getResume() + " is not suspended";
            case RETIRE ->
                change.getRetire().equals(context.getOrganizationId())
                        ? "the registrar cannot be retired by a change, because it delivers the changes"
                        : checkMember(change.getRetire());
            case END_LEASES -> {
                String id = change.getEndLeases().getOrganizationId();
                yield context.streams().isRetired(id) ? null : id + " is not retired, so it releases its meters itself";
            }
            case SET_GOVERNANCE, ACTION_NOT_SET -> null;
        };
    }

    private @Nullable String checkMember(String id) {
        return context.organization().isMember(id) ? null : id + " is not a member";
    }

    /** Addresses and CAs may differ, because an operator can correct them in the federation file. */
    private static boolean hasOtherKeys(Organization organization, Federation federation) {
        KeySet known = KeySets.findInitialKeySet(federation, organization.getId());
        return known != null && !listPublicKeys(known).equals(listPublicKeys(organization.getKeySet()));
    }

    private static List<ByteString> listPublicKeys(KeySet keySet) {
        return keySet.getMembersList().stream().map(Member::getPublicKey).toList();
    }

    private long getAppliedVersion() {
        return state.getReport().getAppliedVersion();
    }
}
