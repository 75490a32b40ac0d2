package dev.troth.cli.registry;

import dev.troth.core.validation.Validation;
import dev.troth.ledger.key.SigningKey;
import dev.troth.node.deployment.ConfigFiles;
import dev.troth.node.deployment.DeploymentException;
import dev.troth.proto.ApiError;
import dev.troth.proto.Command;
import dev.troth.proto.Governance;
import dev.troth.proto.GovernanceKey;
import dev.troth.proto.GovernanceSignature;
import dev.troth.proto.RegistryCommand;
import dev.troth.proto.SignedChange;
import dev.troth.protocol.ApiException;
import dev.troth.protocol.Identifiers;
import dev.troth.protocol.json.InputErrors;
import dev.troth.protocol.json.Json;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.List;

/** Governance keys on disk: NAME.pem has the private key, and NAME.json the public one. */
final class GovernanceFiles {
    private GovernanceFiles() {}

    /** Returns the public file. {@code prefix} is the path of both files without their extensions. */
    static Path generateKey(Path prefix) {
        String name = String.valueOf(prefix.getFileName());
        if (!Identifiers.isValidName(name)) {
            throw InputErrors.createMismatch("the key's name", "1 to 64 characters of [A-Za-z0-9._-]", name);
        }
        Path privateFile = prefix.resolveSibling(name + ".pem");
        Path publicFile = prefix.resolveSibling(name + ".json");
        requireAbsent(privateFile);
        requireAbsent(publicFile);
        SigningKey key = SigningKey.generate(new SecureRandom());
        ConfigFiles.writePrivate(privateFile, key.toPem());
        ConfigFiles.writePublic(
                publicFile, GovernanceKey.newBuilder().setName(name).setPublicKey(key.getPublicKey()));
        return publicFile;
    }

    static Governance readGovernance(int threshold, List<Path> publicFiles) {
        Governance.Builder governance = Governance.newBuilder().setThreshold(threshold);
        publicFiles.forEach(file -> governance.addKeys(Json.readFile(file, GovernanceKey.newBuilder())));
        return governance.build();
    }

    /** Adds a signature for each key that has not signed yet. */
    static SignedChange addSignatures(SignedChange change, List<Path> privateFiles) {
        SignedChange.Builder signed = change.toBuilder();
        for (Path file : privateFiles) {
            GovernanceSignature signature = readKey(file).signChange(change.getChange());
            if (!signed.getSignaturesList().contains(signature)) {
                signed.addSignatures(signature);
            }
        }
        return signed.build();
    }

    static void requireAbsent(Path file) {
        if (Files.exists(file)) {
            throw new DeploymentException(file + " exists; choose another path");
        }
    }

    /** Applies the checks of the replicas, so that nobody distributes or signs what they would refuse. */
    static void requireValid(RegistryCommand.Builder command) {
        ApiError error = Validation.validateCommand(
                Command.newBuilder().setRegistry(command).build(), /* organizationId= */ "");
        if (error != null) {
            throw new ApiException(error);
        }
    }

    private static SigningKey readKey(Path file) {
        try {
            return SigningKey.fromPem(ConfigFiles.read(file));
        } catch (IllegalArgumentException e) {
            throw new DeploymentException(file + ": " + e.getMessage());
        }
    }
}
