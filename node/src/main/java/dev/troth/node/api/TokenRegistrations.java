package dev.troth.node.api;

import dev.troth.proto.Caller;
import dev.troth.proto.Command;
import dev.troth.proto.CreateTokenRequest;
import dev.troth.proto.RegisterToken;
import dev.troth.protocol.json.InputErrors;
import java.util.regex.Pattern;

/** Turns a request for a token into the command that the log records, which holds only the secret's hash. */
final class TokenRegistrations {
    /** Auditors can read the unsalted hashes in the log, so a supplied secret must be too long to guess. */
    private static final Pattern SECRET = Pattern.compile("[A-Za-z0-9._~+/=-]{32,256}");

    private TokenRegistrations() {}

    static Command createCommand(CreateTokenRequest request, String secret) {
        Parameters.requireName("name", request.getName());
        if (Parameters.isDotSegment(request.getName())) {
            throw Parameters.createDotSegmentError(request.getName());
        }
        if (!SECRET.matcher(secret).matches()) {
            throw InputErrors.create("secret must match " + SECRET.pattern() + ", or be omitted");
        }
        if (request.hasExpiresAtMillis() && request.getExpiresAtMillis() <= 0) {
            throw InputErrors.create("expires_at must be in the future, or be omitted");
        }
        Caller holder = Caller.newBuilder()
                .setTokenName(request.getName())
                .setRoleValue(request.getRoleValue())
                .setSubject(request.getSubject().isEmpty() ? request.getName() : request.getSubject())
                .build();
        return Command.newBuilder()
                .setRegisterToken(RegisterToken.newBuilder()
                        .setHolder(holder)
                        .setExpiresAtMillis(request.getExpiresAtMillis())
                        .setSecretHash(TokenTable.hashSecret(secret)))
                .build();
    }
}
