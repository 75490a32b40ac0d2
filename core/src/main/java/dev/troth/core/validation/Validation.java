package dev.troth.core.validation;

import static dev.troth.core.validation.FieldChecks.checkId;
import static dev.troth.core.validation.FieldChecks.checkName;
import static dev.troth.core.validation.FieldChecks.checkNoUnknownField;
import static dev.troth.core.validation.FieldChecks.checkOptionalName;
import static dev.troth.core.validation.FieldChecks.checkOwnId;
import static dev.troth.core.validation.FieldChecks.checkSize;
import static dev.troth.core.validation.FieldChecks.checkText;

import dev.troth.ledger.VerificationException;
import dev.troth.ledger.key.KeySets;
import dev.troth.proto.ApiError;
import dev.troth.proto.Command;
import dev.troth.proto.EffectResponse;
import dev.troth.proto.EndRoundRequest;
import dev.troth.proto.KeySet;
import dev.troth.proto.Offer;
import dev.troth.proto.OperatorAction;
import dev.troth.proto.Organization;
import dev.troth.proto.RegisterToken;
import dev.troth.proto.RegistryMessage;
import dev.troth.proto.ReportDeliveryRequest;
import dev.troth.proto.RespondToEffectRequest;
import dev.troth.proto.RetireOrganizationRequest;
import dev.troth.proto.Role;
import dev.troth.proto.RoundTerms;
import dev.troth.proto.Window;
import org.jspecify.annotations.Nullable;

/**
 * The checks of client and peer input that need no state. Each method returns null for valid input, or else an
 * {@code INVALID_ARGUMENT} or {@code TOO_LARGE} error whose message starts with the path of the JSON field.
 */
public final class Validation {
    private static final int SHA_256_BYTES = 32;

    private Validation() {}

    /** Validates a command that a client sent to {@code organizationId}. */
    public static @Nullable ApiError validateCommand(Command command, String organizationId) {
        return runCheck(() -> checkCommand(command, organizationId));
    }

    public static @Nullable ApiError validateRoundTerms(RoundTerms terms) {
        return runCheck(() -> TermsChecks.checkRound(terms));
    }

    public static @Nullable ApiError validateWindow(Window window) {
        return runCheck(() -> FieldChecks.checkWindow("window", window, Limits.MAX_WINDOW_MILLIS));
    }

    /** Validates an offer from the organization {@code senderId}, which may pledge only its own resources. */
    public static @Nullable ApiError validateOffer(Offer offer, String senderId) {
        return runCheck(() -> {
            checkNoUnknownField("offer", offer);
            TermsChecks.checkPledge(offer.getName(), offer.getTerms(), senderId);
            checkName("product", offer.getProduct());
            checkOptionalName("zone", offer.getZone());
            FieldChecks.checkNames("zones", offer.getZonesList(), Limits.MAX_ZONES_PER_RESOURCE);
        });
    }

    /** Validates a message of the registry from the organization {@code senderId}. */
    public static @Nullable ApiError validateRegistryMessage(RegistryMessage message, String senderId) {
        return runCheck(() -> RegistryChecks.checkMessage(message, senderId));
    }

    private static void checkCommand(Command command, String organizationId) throws InvalidFieldException {
        switch (command.getKindCase()) {
            case SUBMIT_PLEDGE -> {
                var request = command.getSubmitPledge();
                checkNoUnknownField("request", request);
                checkId("round_id", request.getRoundId());
                TermsChecks.checkPledge(request.getName(), request.getTerms(), organizationId);
            }
            case WITHDRAW_PLEDGE -> {
                checkNoUnknownField("request", command.getWithdrawPledge());
                checkId("round_id", command.getWithdrawPledge().getRoundId());
                checkName("name", command.getWithdrawPledge().getName());
            }
            case PUT_RESOURCE -> {
                checkNoUnknownField("request", command.getPutResource());
                checkName("name", command.getPutResource().getName());
                checkSize("meter_ids", command.getPutResource().getMeterIdsCount(), 0, "entries in a logged put");
                TermsChecks.checkResource(command.getPutResource().getTerms());
            }
            case DELETE_RESOURCE -> {
                checkNoUnknownField("request", command.getDeleteResource());
                checkName("name", command.getDeleteResource().getName());
                if (command.getDeleteResource().getIfVersion() == 0) {
                    throw new InvalidFieldException("if_version", "is required, and must be the resource's version");
                }
            }
            case OPEN_ROUND -> {
                checkNoUnknownField("request", command.getOpenRound());
                checkName("name", command.getOpenRound().getName());
                TermsChecks.checkRound(command.getOpenRound().getTerms());
            }
            case CANCEL_ROUND -> {
                checkNoUnknownField("request", command.getCancelRound());
                checkOwnId("round_id", command.getCancelRound().getRoundId(), organizationId);
            }
            case END_ROUND -> checkEnd(command.getEndRound(), organizationId);
            case RESPOND_TO_EFFECT -> checkEffectResponse(command.getRespondToEffect(), organizationId);
            case REPORT_DELIVERY -> checkDelivery(command.getReportDelivery(), organizationId);
            case REGISTER_TOKEN -> checkToken(command.getRegisterToken());
            case REVOKE_TOKEN -> {
                checkNoUnknownField("request", command.getRevokeToken());
                checkName("name", command.getRevokeToken().getName());
            }
            case CHANGE_KEY_SET -> checkKeySet("key_set", command.getChangeKeySet());
            case ADD_ORGANIZATION -> checkOrganization(command.getAddOrganization());
            case RECORD_OPERATOR_ACTION -> checkOperatorAction(command.getRecordOperatorAction());
            case RETIRE_ORGANIZATION -> checkRetirement(command.getRetireOrganization());
            case FORWARD_OUTCOME -> checkNoUnknownField("request", command.getForwardOutcome());
            case REGISTRY -> RegistryChecks.checkCommand(command.getRegistry());
            case PROPOSE_DAY -> checkOwnId("round_id", command.getProposeDay().getRoundId(), organizationId);
            case END_DAY_SEARCH ->
                checkOwnId("round_id", command.getEndDaySearch().getRoundId(), organizationId);
            case KIND_NOT_SET -> throw new InvalidFieldException("command", "is empty");
        }
    }

    private static void checkRetirement(RetireOrganizationRequest request) throws InvalidFieldException {
        checkNoUnknownField("request", request);
        checkName("id", request.getId());
        checkText("reason", request.getReason());
        if (request.getReason().isBlank()) {
            throw new InvalidFieldException("reason", "is required");
        }
    }

    private static void checkEnd(EndRoundRequest request, String organizationId) throws InvalidFieldException {
        checkNoUnknownField("request", request);
        checkOwnId("round_id", request.getRoundId(), organizationId);
        if (request.getAtMillis() != 0) {
            FieldChecks.checkTime("at", request.getAtMillis());
        }
        checkText("reason", request.getReason());
        if (request.getReason().isBlank()) {
            throw new InvalidFieldException("reason", "is required");
        }
    }

    private static void checkEffectResponse(RespondToEffectRequest request, String organizationId)
            throws InvalidFieldException {
        checkNoUnknownField("request", request);
        checkOwnId("effect_id", request.getEffectId(), organizationId);
        if (request.getResponse() != EffectResponse.EFFECT_RESPONSE_ACKNOWLEDGED
                && request.getResponse() != EffectResponse.EFFECT_RESPONSE_DECLINED) {
            throw new InvalidFieldException("response", "must be ACKNOWLEDGED or DECLINED");
        }
        checkOptionalName("instance", request.getInstance());
        if (!request.getInstance().isEmpty() && request.getResponse() != EffectResponse.EFFECT_RESPONSE_ACKNOWLEDGED) {
            throw new InvalidFieldException("instance", "requires response=ACKNOWLEDGED");
        }
        FieldChecks.checkRange("valid_for", request.getValidForMillis(), 0, Limits.MAX_WINDOW_MILLIS);
        if (request.getValidForMillis() != 0 && request.getResponse() != EffectResponse.EFFECT_RESPONSE_ACKNOWLEDGED) {
            throw new InvalidFieldException("valid_for", "requires response=ACKNOWLEDGED");
        }
        checkText("reason", request.getReason());
    }

    private static void checkDelivery(ReportDeliveryRequest request, String organizationId)
            throws InvalidFieldException {
        checkNoUnknownField("request", request);
        checkOwnId("effect_id", request.getEffectId(), organizationId);
        if (!request.hasDeliveredKwh()) {
            throw new InvalidFieldException("delivered_kwh", "is required");
        }
        FieldChecks.checkRange("delivered_kwh", request.getDeliveredKwh(), 0, Limits.MAX_DELIVERED_KWH);
    }

    private static void checkToken(RegisterToken token) throws InvalidFieldException {
        checkName("name", token.getHolder().getTokenName());
        checkOptionalName("subject", token.getHolder().getSubject());
        FieldChecks.checkRange("expires_at", token.getExpiresAtMillis(), 0, Limits.MAX_TIME_MILLIS);
        Role role = token.getHolder().getRole();
        if (role == Role.ROLE_UNSPECIFIED || role == Role.UNRECOGNIZED) {
            throw new InvalidFieldException("role", "must be ADMIN, OPERATOR, AGENT or AUDITOR");
        }
        if (token.getSecretHash().size() != SHA_256_BYTES) {
            throw new InvalidFieldException(
                    "secret_hash",
                    "must have " + SHA_256_BYTES + " bytes, but has "
                            + token.getSecretHash().size());
        }
    }

    static void checkOrganization(Organization organization) throws InvalidFieldException {
        checkNoUnknownField("request", organization);
        checkName("id", organization.getId());
        checkSize(
                "ca_certificate",
                organization.getCaCertificate().length(),
                Limits.MAX_CERTIFICATE_LENGTH,
                "characters");
        FieldChecks.checkRange("key_set.epoch", organization.getKeySet().getEpoch(), 0, 0);
        checkKeySet("key_set", organization.getKeySet());
    }

    private static void checkKeySet(String field, KeySet keySet) throws InvalidFieldException {
        checkNoUnknownField(field, keySet);
        for (int index = 0; index < keySet.getMembersCount(); index++) {
            var member = keySet.getMembers(index);
            String memberField = field + ".members[" + index + "]";
            checkNoUnknownField(memberField, member);
            checkName(memberField + ".id", member.getId());
            checkText(memberField + ".peer_address", member.getPeerAddress());
            checkText(memberField + ".url", member.getUrl());
        }
        try {
            KeySets.validate(keySet);
        } catch (VerificationException exception) {
            throw new InvalidFieldException(field, "is invalid: " + exception.getMessage());
        }
    }

    private static void checkOperatorAction(OperatorAction action) throws InvalidFieldException {
        checkName("replica_id", action.getReplicaId());
        checkText("action", action.getAction());
        checkText("reason", action.getReason());
    }

    private static @Nullable ApiError runCheck(Check check) {
        try {
            check.run();
            return null;
        } catch (InvalidFieldException exception) {
            return exception.toApiError();
        }
    }

    @FunctionalInterface
    private interface Check {
        void run() throws InvalidFieldException;
    }
}
