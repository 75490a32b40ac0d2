package dev.troth.core.validation;

import static dev.troth.core.validation.FieldChecks.checkName;
import static dev.troth.core.validation.FieldChecks.checkNoUnknownField;
import static dev.troth.core.validation.FieldChecks.checkRange;
import static dev.troth.core.validation.FieldChecks.checkSize;
import static dev.troth.core.validation.FieldChecks.checkText;

import com.google.protobuf.ByteString;
import dev.troth.proto.Governance;
import dev.troth.proto.GovernanceKey;
import dev.troth.proto.LeaseMetersRequest;
import dev.troth.proto.MeterRequest;
import dev.troth.proto.Registrar;
import dev.troth.proto.RegistryChange;
import dev.troth.proto.RegistryCommand;
import dev.troth.proto.RegistryMessage;
import dev.troth.proto.ReleaseMetersRequest;
import dev.troth.proto.SignedChange;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** Checks the commands and messages of the registry. */
final class RegistryChecks {
    private static final int KEY_BYTES = 32;
    private static final int HASH_BYTES = 32;
    private static final int SIGNATURE_BYTES = 64;

    private RegistryChecks() {}

    static void checkCommand(RegistryCommand command) throws InvalidFieldException {
        checkNoUnknownField("request", command);
        switch (command.getKindCase()) {
            case ADOPT -> {
                Registrar registrar = command.getAdopt();
                checkNoUnknownField("request", registrar);
                checkName("organization_id", registrar.getOrganizationId());
                checkGovernance("governance", registrar.getGovernance());
                checkOptionalTime("meters_required_from", registrar.getMetersRequiredFromMillis());
            }
            case SUBMIT_CHANGE -> checkSignedChange(command.getSubmitChange());
            case CHANGE_CA -> {
                checkNoUnknownField("request", command.getChangeCa());
                checkCertificate(command.getChangeCa().getCaCertificate());
                if (command.getChangeCa().getCaCertificate().isBlank()) {
                    throw new InvalidFieldException("ca_certificate", "is required");
                }
            }
            case LEASE_METERS -> {
                LeaseMetersRequest request = command.getLeaseMeters();
                checkNoUnknownField("request", request);
                checkName("name", request.getName());
                checkMeterIds(request.getMeterIdsList());
                checkOptionalTime("start", request.getStartMillis());
                checkOptionalTime("end", request.getEndMillis());
            }
            case RELEASE_METERS -> {
                ReleaseMetersRequest request = command.getReleaseMeters();
                checkNoUnknownField("request", request);
                checkName("name", request.getName());
                checkMeterIds(request.getMeterIdsList());
                checkRange("remaining_kw", request.getRemainingKw(), 0, Limits.MAX_CAPACITY_KW);
                checkRange("at", request.getAtMillis(), 0, Limits.MAX_TIME_MILLIS - 1);
            }
            case KIND_NOT_SET -> throw new InvalidFieldException("command", "is empty");
        }
    }

    static void checkMessage(RegistryMessage message, String senderId) throws InvalidFieldException {
        switch (message.getKindCase()) {
            case CHANGE -> checkSignedChange(message.getChange());
            case METER_ANSWER ->
                checkText("refusal", message.getMeterAnswer().getRefusal().getMessage());
            case REPORT -> {
                checkLength("head_hash", message.getReport().getHeadHash(), HASH_BYTES);
                checkText("problem", message.getReport().getProblem());
            }
            case METER_REQUEST -> {
                MeterRequest request = message.getMeterRequest();
                FieldChecks.checkOwnId("resource", request.getResource(), senderId);
                checkMeterIds(request.getMeterIdsList());
                FieldChecks.checkWindow("period", request.getPeriod(), Limits.MAX_TIME_MILLIS);
            }
            case RECORD -> {
                checkCertificate(message.getRecord().getCaCertificate());
                FieldChecks.checkOptionalName(
                        "registrar_id", message.getRecord().getRegistrarId());
                checkOptionalTime("meters_required_from", message.getRecord().getMetersRequiredFromMillis());
            }
            case APPLIED_RECORD_VERSION -> {}
            case KIND_NOT_SET -> throw new InvalidFieldException("registry", "is empty");
        }
    }

    private static void checkSignedChange(SignedChange signed) throws InvalidFieldException {
        RegistryChange change = signed.getChange();
        checkNoUnknownField("request", signed);
        checkNoUnknownField("change", change);
        checkName("change.federation_id", change.getFederationId());
        checkRange("change.version", change.getVersion(), 1, Integer.MAX_VALUE);
        checkLength("change.previous_hash", change.getPreviousHash(), HASH_BYTES);
        checkText("change.reason", change.getReason());
        switch (change.getActionCase()) {
            case ADMIT -> Validation.checkOrganization(change.getAdmit());
            case SUSPEND -> checkName("change.suspend", change.getSuspend());
            case RESUME -> checkName("change.resume", change.getResume());
            case RETIRE -> checkName("change.retire", change.getRetire());
            case SET_GOVERNANCE -> checkGovernance("change.set_governance", change.getSetGovernance());
            case END_LEASES -> {
                checkNoUnknownField("change.end_leases", change.getEndLeases());
                checkName(
                        "change.end_leases.organization_id",
                        change.getEndLeases().getOrganizationId());
                FieldChecks.checkTime(
                        "change.end_leases.at", change.getEndLeases().getAtMillis());
            }
            case ACTION_NOT_SET ->
                throw new InvalidFieldException(
                        "change", "must have admit, suspend, resume, retire, set_governance or end_leases");
        }
        checkSize("signatures", signed.getSignaturesCount(), Limits.MAX_GOVERNANCE_KEYS, "entries");
        for (int index = 0; index < signed.getSignaturesCount(); index++) {
            String field = "signatures[" + index + "]";
            checkNoUnknownField(field, signed.getSignatures(index));
            checkLength(field + ".public_key", signed.getSignatures(index).getPublicKey(), KEY_BYTES);
            checkLength(field + ".signature", signed.getSignatures(index).getSignature(), SIGNATURE_BYTES);
        }
    }

    private static void checkGovernance(String field, Governance governance) throws InvalidFieldException {
        checkNoUnknownField(field, governance);
        checkSize(field + ".keys", governance.getKeysCount(), Limits.MAX_GOVERNANCE_KEYS, "entries");
        if (governance.getKeysCount() == 0) {
            throw new InvalidFieldException(field + ".keys", "is required");
        }
        checkRange(field + ".threshold", governance.getThreshold(), 1, governance.getKeysCount());
        Set<String> names = new HashSet<>();
        Set<ByteString> publicKeys = new HashSet<>();
        for (int index = 0; index < governance.getKeysCount(); index++) {
            GovernanceKey key = governance.getKeys(index);
            String keyField = field + ".keys[" + index + "]";
            checkNoUnknownField(keyField, key);
            checkName(keyField + ".name", key.getName());
            checkLength(keyField + ".public_key", key.getPublicKey(), KEY_BYTES);
            if (!names.add(key.getName()) || !publicKeys.add(key.getPublicKey())) {
                throw new InvalidFieldException(keyField, "repeats the name or the public_key of an earlier key");
            }
        }
    }

    private static void checkMeterIds(List<String> meterIds) throws InvalidFieldException {
        if (meterIds.isEmpty()) {
            throw new InvalidFieldException("meter_ids", "is required");
        }
        FieldChecks.checkNames("meter_ids", meterIds, Limits.MAX_METERS_PER_REQUEST);
        Set<String> distinctIds = new HashSet<>();
        for (String meterId : meterIds) {
            if (!distinctIds.add(meterId)) {
                throw new InvalidFieldException("meter_ids", "lists " + meterId + " twice");
            }
        }
    }

    private static void checkCertificate(String pem) throws InvalidFieldException {
        checkSize("ca_certificate", pem.length(), Limits.MAX_CERTIFICATE_LENGTH, "characters");
    }

    private static void checkOptionalTime(String field, long millis) throws InvalidFieldException {
        if (millis != 0) {
            FieldChecks.checkTime(field, millis);
        }
    }

    private static void checkLength(String field, ByteString bytes, int length) throws InvalidFieldException {
        if (bytes.size() != length) {
            throw new InvalidFieldException(field, "must have " + length + " bytes, but has " + bytes.size());
        }
    }
}
