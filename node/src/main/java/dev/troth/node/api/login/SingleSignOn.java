package dev.troth.node.api.login;

import com.nimbusds.jwt.SignedJWT;
import com.nimbusds.openid.connect.sdk.claims.IDTokenClaimsSet;
import dev.troth.proto.CreateTokenRequest;
import dev.troth.proto.ErrorCode;
import dev.troth.proto.LoginOptions;
import dev.troth.proto.LoginRequest;
import dev.troth.proto.SingleSignOnConfig;
import dev.troth.proto.Token;
import dev.troth.protocol.ApiErrors;
import dev.troth.protocol.ApiException;
import dev.troth.protocol.json.InputErrors;
import java.nio.charset.StandardCharsets;
import java.text.ParseException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Semaphore;
import java.util.function.BiFunction;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Answers {@code /v1/login}. Thread-safe, and no method blocks. */
public final class SingleSignOn {
    private static final long DEFAULT_LIFETIME_MILLIS = Duration.ofHours(8).toMillis();
    private static final String DEFAULT_SCOPE = "openid profile email";

    /** Its callers have no token, and each call can wait for the provider. */
    private static final int MAX_CALL_COUNT = 64;

    private final SingleSignOnConfig config;
    private final @Nullable IdentityProvider provider;
    private final BiFunction<String, CreateTokenRequest, CompletableFuture<Token>> tokenCreator;
    private final Semaphore callPermits = new Semaphore(MAX_CALL_COUNT);

    /**
     * @param config validated, or without an issuer if single sign-on is off
     * @param tokenCreator creates a token on behalf of the admin token with the given name
     */
    public SingleSignOn(
            SingleSignOnConfig config,
            String clientSecret,
            BiFunction<String, CreateTokenRequest, CompletableFuture<Token>> tokenCreator) {
        this.config = config;
        this.tokenCreator = tokenCreator;
        provider = config.getIssuer().isEmpty()
                ? null
                : new IdentityProvider(config.getIssuer(), config.getClientId(), clientSecret);
    }

    public CompletableFuture<LoginOptions> getOptions() {
        IdentityProvider configured = provider;
        if (configured == null) {
            return CompletableFuture.completedFuture(LoginOptions.getDefaultInstance());
        }
        return runBlockingCall(() -> LoginOptions.newBuilder()
                .setAuthorizationEndpoint(configured.getAuthorizationEndpoint().toString())
                .setClientId(config.getClientId())
                .setScope(config.getScope().isEmpty() ? DEFAULT_SCOPE : config.getScope())
                .build());
    }

    public CompletableFuture<Token> logIn(LoginRequest request) {
        return runBlockingCall(() -> {
            CreateTokenRequest tokenRequest = verifyIdentity(request);
            try {
                return tokenCreator
                        .apply(config.getAdminTokenName(), tokenRequest)
                        .join();
            } catch (CompletionException failure) {
                if (failure.getCause() instanceof ApiException refusal
                        && refusal.getError().getCode() == ErrorCode.ERROR_CODE_ID_CONFLICT) {
                    throw IdentityProvider.createRefusal("the ID token has already been exchanged; sign in again");
                }
                throw failure;
            }
        });
    }

    private CreateTokenRequest verifyIdentity(LoginRequest request) {
        if (provider == null) {
            throw ApiErrors.createException(
                    ErrorCode.ERROR_CODE_INVALID_STATE, "this replica's node.json has no single_sign_on");
        } else if (request.getIdToken().isEmpty() == request.getCode().isEmpty()) {
            throw InputErrors.create("expected either id_token, or code with code_verifier and redirect_uri");
        }
        SignedJWT idToken;
        try {
            idToken =
                    SignedJWT.parse(request.getCode().isEmpty() ? request.getIdToken() : provider.redeemCode(request));
        } catch (ParseException exception) {
            throw IdentityProvider.createRefusal("the ID token is not a signed JWT: " + exception.getMessage());
        }
        IDTokenClaimsSet claims = provider.verifyIdToken(idToken);
        long lifetimeMillis = config.getLifetimeMillis() == 0 ? DEFAULT_LIFETIME_MILLIS : config.getLifetimeMillis();
        // The provider's time bounds the expiry, so one replica's wrong clock cannot extend it.
        return ClaimMapping.mapClaims(
                        config, claims.toJSONObject(), new String(idToken.getSigningInput(), StandardCharsets.UTF_8))
                .setExpiresAtMillis(claims.getIssueTime().toInstant().toEpochMilli() + lifetimeMillis)
                .build();
    }

    private <T> CompletableFuture<T> runBlockingCall(Supplier<T> call) {
        if (!callPermits.tryAcquire()) {
            return CompletableFuture.failedFuture(ApiErrors.createException(
                    ErrorCode.ERROR_CODE_OVERLOADED, MAX_CALL_COUNT + " logins are in progress at this replica"));
        }
        return CompletableFuture.supplyAsync(call, Thread::startVirtualThread)
                .whenComplete((_, _) -> callPermits.release());
    }
}
