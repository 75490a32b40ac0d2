package dev.troth.node.api.login;

import com.google.common.base.Suppliers;
import com.nimbusds.jose.JOSEException;
import com.nimbusds.jose.JWSAlgorithm;
import com.nimbusds.jose.jwk.source.JWKSource;
import com.nimbusds.jose.jwk.source.JWKSourceBuilder;
import com.nimbusds.jose.jwk.source.RateLimitReachedException;
import com.nimbusds.jose.proc.BadJOSEException;
import com.nimbusds.jose.proc.JWSVerificationKeySelector;
import com.nimbusds.jose.proc.SecurityContext;
import com.nimbusds.jose.util.DefaultResourceRetriever;
import com.nimbusds.jwt.SignedJWT;
import com.nimbusds.oauth2.sdk.AuthorizationCode;
import com.nimbusds.oauth2.sdk.AuthorizationCodeGrant;
import com.nimbusds.oauth2.sdk.GeneralException;
import com.nimbusds.oauth2.sdk.TokenRequest;
import com.nimbusds.oauth2.sdk.TokenResponse;
import com.nimbusds.oauth2.sdk.auth.ClientSecretBasic;
import com.nimbusds.oauth2.sdk.auth.Secret;
import com.nimbusds.oauth2.sdk.http.HTTPRequest;
import com.nimbusds.oauth2.sdk.id.ClientID;
import com.nimbusds.oauth2.sdk.id.Issuer;
import com.nimbusds.oauth2.sdk.pkce.CodeVerifier;
import com.nimbusds.openid.connect.sdk.OIDCTokenResponse;
import com.nimbusds.openid.connect.sdk.OIDCTokenResponseParser;
import com.nimbusds.openid.connect.sdk.claims.IDTokenClaimsSet;
import com.nimbusds.openid.connect.sdk.op.OIDCProviderMetadata;
import com.nimbusds.openid.connect.sdk.validators.IDTokenValidator;
import dev.troth.proto.ErrorCode;
import dev.troth.proto.LoginRequest;
import dev.troth.protocol.ApiErrors;
import dev.troth.protocol.ApiException;
import dev.troth.protocol.json.InputErrors;
import java.io.IOException;
import java.net.URI;
import java.util.function.Supplier;

/** The configured OpenID provider. Its methods block, and any thread may call them. It is first contacted when one is called. */
final class IdentityProvider {
    private static final int TIMEOUT_MILLIS = 5_000;
    private static final int MAX_KEY_SET_BYTES = 1 << 20;

    private record Discovery(OIDCProviderMetadata metadata, IDTokenValidator validator) {}

    private final Issuer issuer;
    private final ClientID clientId;
    private final String clientSecret;
    private final Supplier<Discovery> discovery = Suppliers.memoize(this::discoverProvider);

    /** {@code clientSecret} is empty for a public client. */
    IdentityProvider(String issuerUrl, String clientId, String clientSecret) {
        this.issuer = new Issuer(issuerUrl);
        this.clientId = new ClientID(clientId);
        this.clientSecret = clientSecret;
    }

    URI getAuthorizationEndpoint() {
        return discovery.get().metadata().getAuthorizationEndpointURI();
    }

    /** Returns the ID token that the provider issues for the request's code. */
    String redeemCode(LoginRequest request) {
        AuthorizationCodeGrant grant;
        try {
            grant = new AuthorizationCodeGrant(
                    new AuthorizationCode(request.getCode()),
                    URI.create(request.getRedirectUri()),
                    new CodeVerifier(request.getCodeVerifier()));
        } catch (IllegalArgumentException exception) {
            throw InputErrors.create("code, code_verifier or redirect_uri is invalid: " + exception.getMessage());
        }
        URI endpoint = discovery.get().metadata().getTokenEndpointURI();
        HTTPRequest httpRequest = (clientSecret.isEmpty()
                        ? new TokenRequest.Builder(endpoint, clientId, grant)
                        : new TokenRequest.Builder(
                                endpoint, new ClientSecretBasic(clientId, new Secret(clientSecret)), grant))
                .build()
                .toHTTPRequest();
        httpRequest.setConnectTimeout(TIMEOUT_MILLIS);
        httpRequest.setReadTimeout(TIMEOUT_MILLIS);
        try {
            TokenResponse response = OIDCTokenResponseParser.parse(httpRequest.send());
            if (!(response instanceof OIDCTokenResponse tokens)) {
                var error = response.toErrorResponse().getErrorObject();
                throw createRefusal("the provider refused the code with status=" + error.getHTTPStatusCode() + " error="
                        + error.getCode());
            } else if (tokens.getOIDCTokens().getIDTokenString() == null) {
                throw createRefusal("the provider returned no ID token; the scope must include openid");
            }
            return tokens.getOIDCTokens().getIDTokenString();
        } catch (IOException | GeneralException exception) {
            throw createUnavailableError(exception);
        }
    }

    /** Checks the signature, its algorithm, the issuer, the audience and the times. */
    IDTokenClaimsSet verifyIdToken(SignedJWT idToken) {
        if (!JWSAlgorithm.Family.SIGNATURE.contains(idToken.getHeader().getAlgorithm())) {
            throw createRefusal("the ID token's algorithm must use a public key, but is "
                    + InputErrors.quote(idToken.getHeader().getAlgorithm().getName()));
        }
        try {
            return discovery.get().validator().validate(idToken, /* expectedNonce= */ null);
        } catch (BadJOSEException exception) {
            throw createRefusal("the ID token is invalid: " + exception.getMessage());
        } catch (RateLimitReachedException _) {
            throw createRefusal("the ID token's key is not among those that the provider listed in the last 30 s");
        } catch (JOSEException exception) {
            throw createUnavailableError(exception);
        }
    }

    static ApiException createRefusal(String message) {
        return ApiErrors.createException(ErrorCode.ERROR_CODE_UNAUTHENTICATED, message);
    }

    private Discovery discoverProvider() {
        try {
            OIDCProviderMetadata metadata = OIDCProviderMetadata.resolve(issuer, TIMEOUT_MILLIS, TIMEOUT_MILLIS);
            JWKSource<SecurityContext> keys = JWKSourceBuilder.create(
                            metadata.getJWKSetURI().toURL(),
                            new DefaultResourceRetriever(TIMEOUT_MILLIS, TIMEOUT_MILLIS, MAX_KEY_SET_BYTES))
                    .refreshAheadCache(false)
                    .build();
            var keySelector = new JWSVerificationKeySelector<>(JWSAlgorithm.Family.SIGNATURE, keys);
            return new Discovery(metadata, new IDTokenValidator(issuer, clientId, keySelector, null));
        } catch (IOException | GeneralException exception) {
            throw createUnavailableError(exception);
        }
    }

    private ApiException createUnavailableError(Exception cause) {
        return ApiErrors.createException(
                ErrorCode.ERROR_CODE_UNAVAILABLE, "the provider at issuer=" + issuer + " failed: " + cause);
    }
}
