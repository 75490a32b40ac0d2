package dev.troth.core.organization;

import static dev.troth.proto.ErrorCode.ERROR_CODE_ID_CONFLICT;
import static dev.troth.proto.ErrorCode.ERROR_CODE_INVALID_ARGUMENT;
import static dev.troth.proto.ErrorCode.ERROR_CODE_INVALID_STATE;
import static dev.troth.proto.ErrorCode.ERROR_CODE_NOT_FOUND;
import static dev.troth.proto.ErrorCode.ERROR_CODE_UNAUTHENTICATED;
import static dev.troth.proto.Role.ROLE_ADMIN;

import dev.troth.core.actor.Refusals;
import dev.troth.core.rules.Feature;
import dev.troth.core.rules.Rules;
import dev.troth.core.store.StateReader;
import dev.troth.proto.ApiError;
import dev.troth.proto.Caller;
import dev.troth.proto.Command;
import dev.troth.proto.RegisterToken;
import dev.troth.proto.Token;
import dev.troth.proto.TokenRow;
import dev.troth.protocol.ApiErrors;
import java.time.Instant;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * An organization's tokens, and the rules for changing them. The stage that verifies blocks has its own instance, because
 * it admits organizations ahead of the fold.
 */
public final class Tokens {
    private final TokenRows rows;
    private int permanentAdminCount;

    public Tokens(StateReader store) {
        rows = new TokenRows(store, row -> permanentAdminCount += isPermanentAdmin(row) ? 1 : 0);
    }

    public static boolean isExpired(long expiresAtMillis, long timeMillis) {
        return expiresAtMillis != 0 && expiresAtMillis <= timeMillis;
    }

    public static Token.Builder describeRegistration(RegisterToken registration) {
        Caller holder = registration.getHolder();
        return Token.newBuilder()
                .setName(holder.getTokenName())
                .setRole(holder.getRole())
                .setSubject(holder.getSubject())
                .setExpiresAtMillis(registration.getExpiresAtMillis());
    }

    /** Returns why the caller's commands are refused at {@code timeMillis}, or null if its token is valid. */
    public @Nullable ApiError checkCaller(Caller caller, long timeMillis) {
        TokenRow token = findToken(caller.getTokenName());
        if (token == null) {
            return null;
        }
        if (token.getRevoked()) {
            return ApiErrors.create(ERROR_CODE_UNAUTHENTICATED, "token name=" + caller.getTokenName() + " is revoked");
        }
        long expiresAtMillis = token.getRegistration().getExpiresAtMillis();
        return isExpired(expiresAtMillis, timeMillis)
                ? createExpiredError(caller.getTokenName(), expiresAtMillis)
                : null;
    }

    public static ApiError createExpiredError(String name, long expiresAtMillis) {
        return ApiErrors.create(
                ERROR_CODE_UNAUTHENTICATED,
                "token name=" + name + " expired at " + Instant.ofEpochMilli(expiresAtMillis));
    }

    /** Makes the change that the fold makes for a valid command. */
    public void applyCommand(Caller caller, Command command, long timeMillis, Rules rules) {
        if (checkCaller(caller, timeMillis) != null) {
            return;
        }
        if (command.hasRegisterToken() && checkRegistration(caller, command.getRegisterToken(), timeMillis) == null) {
            registerToken(command.getRegisterToken(), rules.has(Feature.TOKEN_SECRET_ROWS));
        } else if (command.hasRevokeToken()
                && checkRevocation(caller, command.getRevokeToken().getName()) == null) {
            revokeToken(command.getRevokeToken().getName());
        }
    }

    /** Changes nothing if the name exists. */
    public void registerToken(RegisterToken registration, boolean hasSecretRow) {
        if (findToken(registration.getHolder().getTokenName()) == null) {
            TokenRow token = TokenRow.newBuilder()
                    .setRegistration(registration)
                    .setHasSecretRow(hasSecretRow)
                    .build();
            permanentAdminCount += isPermanentAdmin(token) ? 1 : 0;
            rows.putRow(token);
        }
    }

    void revokeToken(String name) {
        TokenRow token = getToken(name);
        permanentAdminCount -= isPermanentAdmin(token) ? 1 : 0;
        rows.putRow(token.toBuilder().setRevoked(true).build());
    }

    @Nullable
    TokenRow findToken(String name) {
        return rows.findRow(name);
    }

    TokenRow getToken(String name) {
        return Objects.requireNonNull(findToken(name));
    }

    /** Returns why the registration is refused, or null if it is new or a repeat. */
    @Nullable
    ApiError checkRegistration(Caller caller, RegisterToken registration, long timeMillis) {
        if (caller.getRole() != ROLE_ADMIN) {
            return Refusals.createPermissionError(caller, "create a token");
        }
        String name = registration.getHolder().getTokenName();
        TokenRow existing = findToken(name);
        if (existing != null) {
            return existing.getRegistration().equals(registration)
                    ? null
                    : ApiErrors.create(
                            ERROR_CODE_ID_CONFLICT,
                            "token name=" + name + " exists with "
                                    + describeConflict(existing.getRegistration(), registration));
        }
        if (isExpired(registration.getExpiresAtMillis(), timeMillis)) {
            return ApiErrors.create(
                    ERROR_CODE_INVALID_ARGUMENT,
                    "expires_at=" + Instant.ofEpochMilli(registration.getExpiresAtMillis())
                            + " must be after the current time, " + Instant.ofEpochMilli(timeMillis));
        }
        return rows.containsSecret(registration.getSecretHash()) ? createReusedSecretError(name) : null;
    }

    public static ApiError createReusedSecretError(String name) {
        return ApiErrors.create(
                ERROR_CODE_ID_CONFLICT, "secret of token name=" + name + " was already used for another token");
    }

    /** Returns why the revocation is refused, or null if it is allowed or a repeat. */
    @Nullable
    ApiError checkRevocation(Caller caller, String name) {
        if (caller.getRole() != ROLE_ADMIN) {
            return Refusals.createPermissionError(caller, "revoke a token");
        }
        TokenRow token = findToken(name);
        if (token == null) {
            return ApiErrors.create(ERROR_CODE_NOT_FOUND, "token name=" + name + " does not exist");
        }
        TokenRow callerToken = findToken(caller.getTokenName());
        if (isPermanentAdmin(token)
                && callerToken != null
                && callerToken.getRegistration().getExpiresAtMillis() != 0) {
            return ApiErrors.create(
                    ERROR_CODE_INVALID_STATE,
                    "token name=" + name + " is an admin token without expires_at; revoke it with another such token");
        }
        return isPermanentAdmin(token) && permanentAdminCount == 1
                ? ApiErrors.create(
                        ERROR_CODE_INVALID_STATE,
                        "token name=" + name + " is the last admin token; create another first")
                : null;
    }

    private static boolean isPermanentAdmin(TokenRow token) {
        return !token.getRevoked()
                && token.getRegistration().getHolder().getRole() == ROLE_ADMIN
                && token.getRegistration().getExpiresAtMillis() == 0;
    }

    private static String describeConflict(RegisterToken existing, RegisterToken requested) {
        long expiresAtMillis = existing.getExpiresAtMillis();
        if (expiresAtMillis == requested.getExpiresAtMillis()) {
            return "another role, subject or secret";
        }
        return expiresAtMillis == 0 ? "no expires_at" : "expires_at=" + Instant.ofEpochMilli(expiresAtMillis);
    }
}
