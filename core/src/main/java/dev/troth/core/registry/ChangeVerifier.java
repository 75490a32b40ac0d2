package dev.troth.core.registry;

import static dev.troth.proto.ErrorCode.ERROR_CODE_ID_CONFLICT;
import static dev.troth.proto.ErrorCode.ERROR_CODE_INVALID_ARGUMENT;
import static dev.troth.proto.ErrorCode.ERROR_CODE_INVALID_STATE;
import static dev.troth.proto.ErrorCode.ERROR_CODE_PERMISSION_DENIED;

import com.google.protobuf.ByteString;
import dev.troth.ledger.key.SigningKey;
import dev.troth.proto.ApiError;
import dev.troth.proto.Governance;
import dev.troth.proto.GovernanceKey;
import dev.troth.proto.GovernanceSignature;
import dev.troth.proto.RegistryChange;
import dev.troth.proto.SignedChange;
import dev.troth.protocol.ApiErrors;
import dev.troth.protocol.Mutation;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Decides whether a signed change is the registry's next one. The registrar and every member run the same test. */
final class ChangeVerifier {
    private ChangeVerifier() {}

    /** Returns why {@code signed} cannot follow the accepted changes, or null. Requires the adoption. */
    static @Nullable ApiError verifyChange(RegistryState state, SignedChange signed, String federationId) {
        RegistryChange change = signed.getChange();
        if (!change.getFederationId().equals(federationId)) {
            return ApiErrors.create(
                    ERROR_CODE_INVALID_ARGUMENT,
                    "the change has federation_id=" + change.getFederationId() + ", expected " + federationId);
        }
        boolean isReplayAccepted =
                Mutation.REGISTRY_CHANGE_REPLAYED.isActive() && change.getVersion() <= state.getVersion();
        ApiError refusal = isReplayAccepted ? null : checkOrder(state, change);
        return refusal != null ? refusal : checkSignatures(state.getGovernance(), signed);
    }

    private static @Nullable ApiError checkOrder(RegistryState state, RegistryChange change) {
        long version = change.getVersion();
        long nextVersion = state.getVersion() + 1;
        if (version < nextVersion) {
            return ApiErrors.create(
                    ERROR_CODE_ID_CONFLICT,
                    (state.getChange(version).getChange().equals(change)
                                    ? "the change is a replay: the registry has accepted it as version=" + version
                                    : "the change is out of order: another change has version=" + version)
                            + "; the next version is " + nextVersion);
        }
        if (version > nextVersion) {
            return ApiErrors.create(
                    ERROR_CODE_INVALID_STATE,
                    "the change is out of order: it has version=" + version + ", but the next version is "
                            + nextVersion);
        }
        return change.getPreviousHash().equals(state.getHeadHash(state.getVersion()))
                ? null
                : ApiErrors.create(
                        ERROR_CODE_INVALID_STATE,
                        "the change with version=" + version
                                + " has another previous_hash than the registry's head_hash,"
                                + " so it follows other changes or another registrar file");
    }

    private static @Nullable ApiError checkSignatures(Governance governance, SignedChange signed) {
        List<String> signerNames = new ArrayList<>();
        List<String> problems = new ArrayList<>();
        for (int index = 0; index < signed.getSignaturesCount(); index++) {
            GovernanceSignature signature = signed.getSignatures(index);
            String name = findKeyName(governance, signature.getPublicKey());
            if (name == null) {
                problems.add("signatures[" + index + "] is not by a governance key");
            } else if (signerNames.contains(name) && !Mutation.REGISTRY_SIGNER_COUNTED_TWICE.isActive()) {
                problems.add(name + " has signed twice");
            } else if (SigningKey.isValidChangeSignature(signed.getChange(), signature)) {
                signerNames.add(name);
            } else {
                problems.add("the signature of " + name + " is not of this change");
            }
        }
        return signerNames.size() >= governance.getThreshold()
                ? null
                : ApiErrors.create(
                        ERROR_CODE_PERMISSION_DENIED,
                        "the change has too few signatures: " + signerNames.size() + " of the "
                                + governance.getKeysCount()
                                + " governance keys signed it, and threshold=" + governance.getThreshold()
                                + (problems.isEmpty() ? "" : "; " + problems.getFirst()));
    }

    private static @Nullable String findKeyName(Governance governance, ByteString publicKey) {
        return governance.getKeysList().stream()
                .filter(key -> key.getPublicKey().equals(publicKey))
                .map(GovernanceKey::getName)
                .findFirst()
                .orElse(null);
    }
}
