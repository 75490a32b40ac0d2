package dev.troth.node.api.login;

import com.google.common.hash.Hashing;
import dev.troth.proto.CreateTokenRequest;
import dev.troth.proto.ErrorCode;
import dev.troth.proto.RoleRule;
import dev.troth.proto.SingleSignOnConfig;
import dev.troth.protocol.ApiErrors;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Derives a token's name, role and subject from the claims of a verified ID token. */
final class ClaimMapping {
    private static final Pattern FORBIDDEN_CHARACTER = Pattern.compile("[^A-Za-z0-9._-]");
    private static final int MAX_USER_LENGTH = 32;

    private ClaimMapping() {}

    /** {@code signedContent} is the ID token without its signature. The name depends on it, so it yields one token at most. */
    static CreateTokenRequest.Builder mapClaims(
            SingleSignOnConfig config, Map<String, Object> claims, String signedContent) {
        RoleRule rule = config.getRolesList().stream()
                .filter(candidate -> hasValue(findClaim(claims, candidate.getClaim()), candidate.getValue()))
                .findFirst()
                .orElseThrow(() -> ApiErrors.createException(
                        ErrorCode.ERROR_CODE_PERMISSION_DENIED,
                        "no rule of single_sign_on.roles matches the ID token, whose claims are "
                                + claims.keySet().stream().sorted().toList()));
        String userId = String.valueOf(claims.get("sub"));
        String userName = findClaim(claims, config.getNameClaim()) instanceof String name ? name : userId;
        String label = FORBIDDEN_CHARACTER.matcher(userName).replaceAll("_");
        label = label.substring(0, Math.min(label.length(), MAX_USER_LENGTH));
        // A user may choose a name, but not `sub`, so no name equals another user's subject or an agent's.
        return CreateTokenRequest.newBuilder()
                .setName(label + ".sso-" + hashText(signedContent, 24))
                .setRole(rule.getRole())
                .setSubject(rule.getSubject().isEmpty() ? label + "." + hashText(userId, 16) : rule.getSubject());
    }

    /** A claim's name may contain dots, so a path into nested objects is tried only if no claim has that name. */
    private static @Nullable Object findClaim(Map<?, ?> claims, String path) {
        int dotIndex = path.indexOf('.');
        if (claims.containsKey(path) || dotIndex < 0) {
            return claims.get(path);
        }
        return claims.get(path.substring(0, dotIndex)) instanceof Map<?, ?> nested
                ? findClaim(nested, path.substring(dotIndex + 1))
                : null;
    }

    private static boolean hasValue(@Nullable Object claim, String expected) {
        return claim instanceof List<?> values ? values.contains(expected) : expected.equals(claim);
    }

    private static String hashText(String text, int digitCount) {
        return Hashing.sha256()
                .hashString(text, StandardCharsets.UTF_8)
                .toString()
                .substring(0, digitCount);
    }
}
