package dev.troth.cli.common;

import static dev.troth.node.deployment.ClusterMonitor.ORGANIZATION_VARIABLE;
import static dev.troth.node.deployment.ClusterMonitor.TOKEN_VARIABLE;

import dev.troth.client.TrothClient;
import dev.troth.client.TrothClientBuilder;
import dev.troth.node.deployment.Cluster;
import dev.troth.node.deployment.ConfigFiles;
import dev.troth.node.deployment.StatusClient;
import dev.troth.proto.Federation;
import dev.troth.proto.Member;
import dev.troth.proto.Organization;
import dev.troth.protocol.json.InputErrors;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** Says which organization a command talks to, and as whom. A token is never an argument, where others could read it. */
public final class ConnectionOptions extends FederationOptions {
    /**
     * A new JVM's first TLS handshake can outlast the SDK's default. The false failover would make the result of a write
     * unknown, where a mistyped round deserves a plain refusal.
     */
    private static final Duration MAX_FAILOVER_TIMEOUT = Duration.ofSeconds(3);
    /** Each process starts at the first URL, so a failover must fit well within --timeout. */
    private static final int FAILOVER_TIMEOUT_DIVISOR = 4;

    @Option(
            names = "--organization",
            paramLabel = "ID",
            defaultValue = "${env:" + ORGANIZATION_VARIABLE + "}",
            description = "The organization to ask, which issued the token. Default: $TROTH_ORGANIZATION or, with a"
                    + " cluster directory's admin tokens, the one in the command's id.")
    @Nullable
    String organizationId;

    @Option(
            names = "--url",
            paramLabel = "URL",
            split = ",",
            defaultValue = "${env:TROTH_URL}",
            description = "Its replicas. Default: $TROTH_URL, or those in the federation file.")
    @Nullable
    List<String> urls;

    @Option(names = "--token-file", paramLabel = "FILE", description = "Holds the token. Default: $TROTH_TOKEN.")
    @Nullable
    Path tokenFile;

    @Option(
            names = "--timeout",
            paramLabel = "DURATION",
            defaultValue = "30s",
            description = "How long to retry a request. Default: ${DEFAULT-VALUE}.")
    Duration timeout = Duration.ZERO;

    @Option(
            names = "--skip-membership-check",
            description = "Send the token without a majority's confirmation of the members, even to a removed replica.")
    boolean skipsMembershipCheck;

    @Option(
            names = "--allow-unwritable-state",
            description =
                    "Continue if the key history cannot be stored. A later command may then trust a removed replica.")
    boolean allowsUnwritableState;

    /** Connects to --organization or, without that option, to {@code impliedOrganizationId}. */
    public TrothClient connect(@Nullable String impliedOrganizationId) {
        return createBuilder(impliedOrganizationId).build();
    }

    /** Returns a builder with everything set, for a command that needs other URLs or timeouts. */
    public TrothClientBuilder createBuilder(@Nullable String impliedOrganizationId) {
        Federation federation = readFederation();
        Organization organization = findOrganization(federation, impliedOrganizationId);
        TrothClientBuilder builder = TrothClient.newBuilder()
                .setUrls(listUrls(organization.getId()))
                .setOrganization(organization.getId())
                .setToken(readToken(organization.getId()))
                .setFederation(federation)
                .setStateDirectory(getStateDirectory())
                .setTimeout(timeout)
                .setFailoverTimeout(computeFailoverTimeout(timeout));
        if (allowsUnwritableState) {
            builder.allowUnwritableState();
        }
        return skipsMembershipCheck ? builder.disableMembershipCheck() : builder;
    }

    public boolean skipsMembershipCheck() {
        return skipsMembershipCheck;
    }

    static Duration computeFailoverTimeout(Duration timeout) {
        return Collections.min(List.of(MAX_FAILOVER_TIMEOUT, timeout.dividedBy(FAILOVER_TIMEOUT_DIVISOR)));
    }

    public List<String> listUrls(String resolvedOrganizationId) {
        if (urls != null) {
            return urls;
        }
        Cluster cluster = openCluster();
        return cluster != null
                ? cluster.getOrganization(resolvedOrganizationId).getUrls()
                : findOrganization(readFederation(), resolvedOrganizationId).getKeySet().getMembersList().stream()
                        .map(Member::getUrl)
                        .toList();
    }

    public StatusClient createStatusClient(String resolvedOrganizationId, Set<String> formerMemberIds) {
        return new StatusClient(
                findOrganization(readFederation(), resolvedOrganizationId).getCaCertificate(), formerMemberIds);
    }

    public Duration getTimeout() {
        return timeout;
    }

    public String getOrganizationId(@Nullable String impliedOrganizationId) {
        return findOrganization(readFederation(), impliedOrganizationId).getId();
    }

    private Organization findOrganization(Federation federation, @Nullable String impliedOrganizationId) {
        String id = organizationId != null ? organizationId : impliedOrganizationId;
        List<String> ids = federation.getOrganizationsList().stream()
                .map(Organization::getId)
                .toList();
        if (id == null || !ids.contains(id)) {
            throw InputErrors.create((id == null ? "give --organization," : "organization=" + id + " is not")
                    + " one of " + String.join(", ", ids));
        }
        return federation.getOrganizations(ids.indexOf(id));
    }

    /** Only the admin tokens of a cluster directory need no named issuer. */
    public String readToken(String resolvedOrganizationId) {
        Cluster cluster = openCluster();
        String token = tokenFile != null ? ConfigFiles.read(tokenFile) : System.getenv(TOKEN_VARIABLE);
        if (token != null) {
            if (token.isBlank()) {
                throw InputErrors.create(
                        (tokenFile != null ? "--token-file=" + tokenFile : TOKEN_VARIABLE) + " is empty");
            }
            requireNamedIssuer(organizationId, tokenFile == null ? System.getenv(ORGANIZATION_VARIABLE) : null);
            return token.strip();
        }
        if (cluster == null) {
            throw InputErrors.create("give --token-file, or set " + TOKEN_VARIABLE);
        }
        return cluster.getOrganization(resolvedOrganizationId).adminToken();
    }

    /**
     * A secret does not name its issuer, and an id can name any organization, so only the user can say where a token may go.
     *
     * @param environmentIssuerId the organization that the environment names beside the token, if the token is from there
     */
    static void requireNamedIssuer(@Nullable String askedId, @Nullable String environmentIssuerId) {
        if (askedId == null) {
            throw InputErrors.create("give --organization or set " + ORGANIZATION_VARIABLE
                    + " to the organization that issued the token; the token is sent only there");
        }
        if (environmentIssuerId != null && !environmentIssuerId.isEmpty() && !environmentIssuerId.equals(askedId)) {
            throw InputErrors.create(
                    "--organization=%s would get %s, which is set beside %s=%s; give --token-file with a token of %s"
                            .formatted(askedId, TOKEN_VARIABLE, ORGANIZATION_VARIABLE, environmentIssuerId, askedId));
        }
    }
}
