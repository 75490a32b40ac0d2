package dev.troth.client;

import com.google.protobuf.Message;
import dev.troth.proto.ErrorCode;
import dev.troth.proto.MemberStatus;
import dev.troth.proto.ReplicaStatus;
import dev.troth.protocol.ApiErrors;
import dev.troth.protocol.RequestFields;
import dev.troth.protocol.RequestFields.Requirement;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Keeps a request from replicas that would ignore one of its fields, as those up to release 0.4.0 do in a request that is
 * not a command. Any member may receive the request, so one replica's release proves nothing. Thread-safe.
 */
final class FieldSupport {
    /** Release 0.N introduced rules version N. */
    private static final Pattern RELEASE = Pattern.compile("0\\.([0-9]{1,6})\\..*");

    /** An activation is permanent. The members' releases are not cached, because a rollback can lower them. */
    private final AtomicInteger activeRulesVersion = new AtomicInteger();

    /** Returns the result of {@code send}, or fails with INVALID_STATE without calling it. */
    <R> CompletableFuture<R> sendIfSupported(
            Message request,
            Supplier<CompletableFuture<ReplicaStatus>> readStatus,
            Supplier<CompletableFuture<R>> send) {
        Optional<Requirement> requirement = RequestFields.isCommand(request.getDescriptorForType())
                ? Optional.empty()
                : RequestFields.findRequirement(request);
        if (requirement.isEmpty() || requirement.get().rulesVersion() <= activeRulesVersion.get()) {
            return send.get();
        }
        return readStatus.get().thenCompose(status -> {
            requireSupport(requirement.get(), status);
            return send.get();
        });
    }

    private void requireSupport(Requirement requirement, ReplicaStatus status) {
        int version = requirement.rulesVersion();
        if (activeRulesVersion.accumulateAndGet(status.getRulesVersion(), Math::max) < version
                && (status.getMembersCount() == 0
                        || !status.getMembersList().stream().allMatch(member -> knowsRules(member, version)))) {
            throw ApiErrors.createException(
                    ErrorCode.ERROR_CODE_INVALID_STATE,
                    "field " + requirement.fieldName() + " needs rules version " + version + ", or release 0." + version
                            + ".0 or later on every replica, but " + status.getOrganizationId() + " runs version "
                            + Math.max(1, status.getRulesVersion()) + "; the request was not sent");
        }
    }

    private static boolean knowsRules(MemberStatus member, int rulesVersion) {
        Matcher release = RELEASE.matcher(member.getRelease());
        return release.matches() && Integer.parseInt(release.group(1)) >= rulesVersion;
    }
}
