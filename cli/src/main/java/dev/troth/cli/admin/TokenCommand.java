package dev.troth.cli.admin;

import static dev.troth.client.TrothClient.await;
import static dev.troth.protocol.json.JsonLayout.formatEnum;

import dev.troth.cli.common.ClientCommand;
import dev.troth.cli.common.EmptyValues;
import dev.troth.cli.common.ExitStatus;
import dev.troth.cli.common.Reference;
import dev.troth.cli.common.Table;
import dev.troth.cli.common.TimeOptions;
import dev.troth.client.TrothClient;
import dev.troth.client.UnknownResultException;
import dev.troth.node.deployment.DeploymentException;
import dev.troth.proto.CreateTokenRequest;
import dev.troth.proto.ListTokensRequest;
import dev.troth.proto.ListTokensResponse;
import dev.troth.proto.RevokeTokenRequest;
import dev.troth.proto.Role;
import dev.troth.proto.Token;
import dev.troth.protocol.ApiException;
import dev.troth.protocol.json.Times;
import java.io.IOException;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code troth token}. */
@Command(
        name = "token",
        description = "Create, list and revoke bearer tokens.",
        subcommands = {
            TokenCommand.CreateCommand.class,
            TokenCommand.ListCommand.class,
            TokenCommand.RevokeCommand.class
        })
public final class TokenCommand {
    enum TokenRole {
        ADMIN,
        OPERATOR,
        AGENT,
        AUDITOR
    }

    abstract static class SingleTokenCommand extends ClientCommand {
        @Parameters(paramLabel = "TOKEN", description = "The token's name, such as org-02:battery-agent.")
        Reference token = Reference.UNSET;

        @Override
        protected Reference getSubject() {
            return token;
        }
    }

    @Command(
            name = "create",
            description = "Create a token and print its secret, of which the organization stores only a hash.")
    static final class CreateCommand extends SingleTokenCommand {
        @Option(
                names = "--role",
                paramLabel = "ROLE",
                required = true,
                description = "admin, operator, agent or auditor.")
        TokenRole role = TokenRole.AGENT;

        @Option(
                names = "--subject",
                converter = EmptyValues.NonEmptyNameConverter.class,
                paramLabel = "NAME",
                description = "Its holder, as resources list agents. Default: the token's name.")
        String subject = "";

        @Option(
                names = "--expires",
                paramLabel = "TIME",
                description = "When it expires, such as +90d. Default: never.")
        @Nullable
        String expiry;

        @Mixin
        TimeOptions times = new TimeOptions();

        @Override
        protected int execute(TrothClient client) throws IOException {
            CreateTokenRequest.Builder request = CreateTokenRequest.newBuilder()
                    .setName(resolveOwnName(token))
                    .setRole(Role.valueOf("ROLE_" + role))
                    .setSubject(subject);
            var pending = new PendingSecret(connection, resolveId(token));
            if (expiry != null) {
                request.setExpiresAtMillis(pending.resolveExpiryMillis(expiry, times));
            }
            try {
                pending.writeFile();
            } catch (DeploymentException e) {
                getErr().println("troth: " + e.getMessage()
                        + "; if no secret is printed, revoke this token and use another name");
            }
            Token created;
            try {
                created = await(client.createToken(
                        request.setSecret(pending.getSecret()).build()));
            } catch (ApiException e) {
                if (!(e instanceof UnknownResultException) && !pending.isRepeat()) {
                    pending.deleteFile();
                }
                throw e;
            }
            print(created, out -> out.println(created.getSecret()));
            if (!getOut().checkError()) {
                pending.deleteFile();
            }
            return ExitStatus.SUCCESS;
        }
    }

    @Command(name = "list", description = "List the tokens, without their secrets.")
    static final class ListCommand extends ClientCommand {
        @Override
        protected int execute(TrothClient client) {
            var table = new Table("TOKEN", "ROLE", "SUBJECT", "EXPIRES", "STATUS");
            String cursor = "";
            do {
                ListTokensResponse page = await(client.listTokens(
                        ListTokensRequest.newBuilder().setAfter(cursor).build()));
                for (Token token : page.getTokensList()) {
                    print(
                            token,
                            _ -> table.addRow(
                                    token.getName(),
                                    formatEnum(token.getRole()),
                                    token.getSubject(),
                                    token.getExpiresAtMillis() == 0
                                            ? "never"
                                            : Times.formatTime(token.getExpiresAtMillis()),
                                    token.getRevoked() ? "revoked" : token.getExpired() ? "expired" : "valid"));
                }
                cursor = page.getNextCursor();
            } while (!cursor.isEmpty());
            if (!json) {
                table.print(getOut());
            }
            return ExitStatus.SUCCESS;
        }
    }

    @Command(name = "revoke", description = "Revoke a token.")
    static final class RevokeCommand extends SingleTokenCommand {
        @Override
        protected int execute(TrothClient client) {
            Token revoked = await(client.revokeToken(RevokeTokenRequest.newBuilder()
                    .setName(resolveOwnName(token))
                    .build()));
            print(revoked, out -> out.println("Revoked " + resolveId(token)));
            return ExitStatus.SUCCESS;
        }
    }
}
