package dev.troth.node.deployment;

import dev.troth.proto.Role;
import dev.troth.proto.RoleRule;
import dev.troth.proto.SingleSignOnConfig;
import dev.troth.protocol.Identifiers;
import java.nio.file.Path;
import java.time.Duration;
import java.util.regex.Pattern;

/** Checks the {@code single_sign_on} of a {@code node.json}. */
final class SingleSignOnSettings {
    private static final Pattern ISSUER =
            Pattern.compile("(https://[\\w.-]+|http://(localhost|127\\.0\\.0\\.1))(:\\d+)?(/[\\w./~%-]*)?");
    private static final long MAX_LIFETIME_MILLIS = Duration.ofDays(7).toMillis();

    private SingleSignOnSettings() {}

    static void validateConfig(Path configFile, SingleSignOnConfig config) {
        String prefix = configFile + ": single_sign_on.";
        require(ISSUER.matcher(config.getIssuer()).matches(), prefix + "issuer must be an https URL without a query");
        require(!config.getClientId().isBlank(), prefix + "client_id is missing");
        require(Identifiers.isValidName(config.getAdminTokenName()), prefix + "admin_token_name must name a token");
        require(
                config.getLifetimeMillis() >= 0 && config.getLifetimeMillis() <= MAX_LIFETIME_MILLIS,
                prefix + "lifetime must be between 0 and 7 days");
        require(config.getRolesCount() > 0, prefix + "roles is empty, so nobody could sign in");
        for (int index = 0; index < config.getRolesCount(); index++) {
            RoleRule rule = config.getRoles(index);
            String field = prefix + "roles[" + index + "]";
            require(
                    !rule.getClaim().isEmpty() && !rule.getValue().isEmpty() && rule.getRole() != Role.ROLE_UNSPECIFIED,
                    field + " needs a claim, a value and a role");
            require(
                    rule.getSubject().isEmpty()
                            ? rule.getRole() != Role.ROLE_AGENT
                            : Identifiers.isValidName(rule.getSubject()),
                    field + ".subject must be a valid name, and the role AGENT needs one");
        }
    }

    private static void require(boolean isValid, String message) {
        if (!isValid) {
            throw new DeploymentException(message);
        }
    }
}
