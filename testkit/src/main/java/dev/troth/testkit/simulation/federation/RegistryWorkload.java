package dev.troth.testkit.simulation.federation;

import static dev.troth.proto.MemberState.MEMBER_STATE_ACTIVE;
import static dev.troth.testkit.simulation.Identities.ADMIN;

import dev.troth.core.validation.Limits;
import dev.troth.ledger.hash.Hashes;
import dev.troth.ledger.key.SigningKey;
import dev.troth.proto.ApiError;
import dev.troth.proto.ChangeCaRequest;
import dev.troth.proto.GetRegistryRequest;
import dev.troth.proto.LeaseMetersRequest;
import dev.troth.proto.MeterChange;
import dev.troth.proto.Registrar;
import dev.troth.proto.Registry;
import dev.troth.proto.RegistryChange;
import dev.troth.proto.RegistryMember;
import dev.troth.proto.ReleaseMetersRequest;
import dev.troth.proto.SignedChange;
import dev.troth.proto.Window;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The admins of a federation with a registrar, during the faults: they adopt it, submit valid and invalid changes, certify
 * CAs, and lease and release a few meters for which all resources compete. The history checker judges the logs.
 */
final class RegistryWorkload {
    private static final int SHARED_METER_COUNT = 3;

    /** {@code factory} runs once the earlier submissions are answered. {@code defect} is empty for a valid change. */
    private record Submission(String defect, Supplier<SignedChange> factory) {}

    private final RunContext context;
    private final Choices choices;
    private final SimulatedFederation federation;
    private final Workload workload;
    private final SimulatedOrganization registrarOrganization;
    private final List<SigningKey> keys;
    private final Registrar registrar;

    /** The changes that the registrar has accepted. */
    private final List<SignedChange> accepted = new ArrayList<>();
    /** The first one is being submitted. */
    private final Deque<Submission> submissions = new ArrayDeque<>();

    private boolean hasAdopted;
    private int pendingAdoptionCount;
    private String suspendedId = "";
    private boolean stopped;

    RegistryWorkload(RunContext context, SimulatedFederation federation, Workload workload) {
        this.context = context;
        this.choices = context.createChoices();
        this.federation = federation;
        this.workload = workload;
        registrarOrganization = choices.drawElement(federation.getOrganizations());
        keys = Stream.generate(() -> SigningKey.generate(choices.random()))
                .limit(3)
                .toList();
        Registrar.Builder builder = Registrar.newBuilder()
                .setOrganizationId(registrarOrganization.getId())
                // The probes lease no meters. The workload's rounds ask for them with registered_only.
                .setMetersRequiredFromMillis(Limits.MAX_TIME_MILLIS);
        keys.forEach(key -> builder.getGovernanceBuilder()
                .setThreshold(2)
                .addKeysBuilder()
                .setName("key-" + keys.indexOf(key))
                .setPublicKey(key.getPublicKey()));
        registrar = builder.build();
    }

    void start() {
        context.recordStep("registry.start", registrarOrganization);
        federation.getOrganizations().forEach(this::adoptRegistrar);
        repeat(200, 2_000, this::changeMembers);
        repeat(20, 300, this::changeLeases);
        repeat(1_000, 10_000, this::changeCa);
    }

    /** Admits an organization that has just started. */
    void admitOrganization(SimulatedOrganization added) {
        adoptRegistrar(added);
        queueChange(change -> change.setAdmit(added.getDescription()));
    }

    /** Ends the suspension, so that every member takes part in the probes. */
    void stop() {
        stopped = true;
        if (!suspendedId.isEmpty()) {
            toggleSuspension();
        }
    }

    /** Returns null once every member has applied every change and every other member's record. */
    @Nullable
    String describeUnfinishedWork(Duration timeout) {
        if (pendingAdoptionCount > 0 || !submissions.isEmpty()) {
            return "an adoption or a change of the registry is not accepted";
        }
        for (SimulatedOrganization organization : federation.getOrganizations()) {
            Registry registry = organization.callAndWait(
                    service -> service.getRegistry().getRegistry(ADMIN, GetRegistryRequest.getDefaultInstance()),
                    timeout);
            Map<String, RegistryMember> membersById = registry.getMembersList().stream()
                    .collect(Collectors.toMap(RegistryMember::getId, member -> member));
            RegistryMember own = Objects.requireNonNull(membersById.get(organization.getId()));
            for (SimulatedOrganization peer : federation.getOrganizations()) {
                RegistryMember member = membersById.getOrDefault(peer.getId(), RegistryMember.getDefaultInstance());
                boolean knowsReport = peer.equals(organization) || organization.equals(registrarOrganization);
                if (member.getState() != MEMBER_STATE_ACTIVE
                        || member.getAppliedRecordVersion() != own.getRecord().getVersion()
                        || (knowsReport && member.getReport().getAppliedVersion() != accepted.size())) {
                    return organization + " shows that " + peer + " lacks a change or a record";
                }
            }
        }
        return null;
    }

    private void adoptRegistrar(SimulatedOrganization organization) {
        pendingAdoptionCount++;
        context.schedule(
                choices.drawDuration(1, 2_000),
                () -> organization.callUntilAccepted(
                        service -> service.getRegistry().adoptRegistrar(ADMIN, registrar), _ -> {
                            pendingAdoptionCount--;
                            if (organization.equals(registrarOrganization)) {
                                hasAdopted = true;
                                submitFirstQueued();
                            }
                        }));
    }

    private void changeMembers() {
        Supplier<RegistryChange.Builder> keepGovernance =
                () -> createNextChange().setSetGovernance(registrar.getGovernance());
        switch (choices.drawInt(0, 5)) {
            case 0 -> {
                queueChange(change -> change.setSetGovernance(registrar.getGovernance()));
                queueSubmission(new Submission("replayed", accepted::getLast));
            }
            case 1 ->
                queueSubmission(new Submission(
                        "undersigned",
                        () -> sign(keepGovernance.get().build(), List.of(keys.getFirst(), keys.getFirst()))));
            case 2 ->
                queueSubmission(new Submission(
                        "out_of_order",
                        () -> sign(
                                keepGovernance
                                        .get()
                                        .setVersion(accepted.size() + 2L)
                                        .build(),
                                keys)));
            default -> toggleSuspension();
        }
    }

    private void toggleSuspension() {
        String resumedId = suspendedId;
        String nextId = resumedId.isEmpty()
                ? choices.drawElement(federation.getOrganizations()).getId()
                : "";
        suspendedId = nextId;
        queueChange(change -> {
            if (resumedId.isEmpty()) {
                change.setSuspend(nextId);
            } else {
                change.setResume(resumedId);
            }
        });
    }

    private void queueChange(Consumer<RegistryChange.Builder> action) {
        queueSubmission(new Submission("", () -> {
            RegistryChange.Builder change = createNextChange();
            action.accept(change);
            return sign(change.build(), keys.subList(choices.drawInt(0, 1), 3));
        }));
    }

    private void queueSubmission(Submission submission) {
        submissions.addLast(submission);
        if (submissions.size() == 1) {
            submitFirstQueued();
        }
    }

    /** The run continues from an invalid change that is accepted, and leaves it to the checker. */
    private void submitFirstQueued() {
        if (!hasAdopted || submissions.isEmpty()) {
            return;
        }
        String defect = submissions.getFirst().defect();
        SignedChange signed = submissions.getFirst().factory().get();
        registrarOrganization.callWithRetries(
                Integer.MAX_VALUE, service -> service.getRegistry().submitChange(ADMIN, signed), reply -> {
                    String refusal = reply instanceof Reply.Failure<Registry>(ApiError error) ? error.getMessage() : "";
                    if (refusal.isEmpty() || (defect.isEmpty() && refusal.startsWith("the change is a replay"))) {
                        context.recordStep(
                                "registry.accepted", signed.getChange().getActionCase());
                        accepted.add(signed);
                    } else if (defect.isEmpty()) {
                        throw context.createFailure("the registrar refused a valid change: " + refusal);
                    } else {
                        context.incrementCounter("registry.refused." + defect);
                    }
                    submissions.removeFirst();
                    submitFirstQueued();
                });
    }

    private RegistryChange.Builder createNextChange() {
        return RegistryChange.newBuilder()
                .setFederationId(SimulatedFederation.ID)
                .setVersion(accepted.size() + 1L)
                .setPreviousHash(Hashes.sha256(
                        accepted.isEmpty()
                                ? registrar.toByteString()
                                : accepted.getLast().getChange().toByteString()));
    }

    private static SignedChange sign(RegistryChange change, List<SigningKey> signers) {
        SignedChange.Builder signed = SignedChange.newBuilder().setChange(change);
        signers.forEach(key -> signed.addSignatures(key.signChange(change)));
        return signed.build();
    }

    /** A resource's own meter keeps most of its pledges admissible. */
    private void changeLeases() {
        SimulatedOrganization owner = choices.drawElement(federation.getOrganizations());
        String name = choices.drawElement(workload.listResourceNames());
        boolean isOwn = choices.drawChance(0.3);
        String meterId = isOwn ? owner.getId() + "." + name : "meter-" + choices.drawInt(1, SHARED_METER_COUNT);
        Window period = TermsGenerator.createWindow(choices.drawInt(0, 50), choices.drawInt(1, 50));
        Consumer<Reply<MeterChange>> countResult = reply -> context.incrementCounter("registry.meters."
                + (reply instanceof Reply.Failure<MeterChange>(ApiError error) ? error.getCode() : "changed"));
        if (choices.drawChance(isOwn ? 0.9 : 0.6)) {
            var lease = LeaseMetersRequest.newBuilder()
                    .setName(name)
                    .addMeterIds(meterId)
                    .setStartMillis(isOwn ? 0 : period.getStartMillis())
                    .setEndMillis(isOwn ? 0 : period.getEndMillis())
                    .build();
            owner.callWithRetries(2, service -> service.getRegistry().leaseMeters(ADMIN, lease), countResult);
        } else {
            var release = ReleaseMetersRequest.newBuilder()
                    .setName(name)
                    .addMeterIds(meterId)
                    .setRemainingKw(choices.drawChance(0.9) ? Limits.MAX_CAPACITY_KW : 60)
                    .setAtMillis(choices.drawChance(0.3) ? 0 : period.getStartMillis())
                    .build();
            owner.callWithRetries(2, service -> service.getRegistry().releaseMeters(ADMIN, release), countResult);
        }
    }

    /** The simulated network parses no certificate. */
    private void changeCa() {
        var request = ChangeCaRequest.newBuilder()
                .setCaCertificate(Hashes.toHex(choices.drawBytes(4)))
                .setIfVersion(choices.drawInt(1, 2))
                .build();
        choices.drawElement(federation.getOrganizations())
                .call(
                        service -> service.getRegistry().changeCa(ADMIN, request),
                        reply -> reply.ifSuccess(_ -> context.incrementCounter("registry.ca_changed")));
    }

    private void repeat(long minMillis, long maxMillis, Runnable action) {
        context.schedule(choices.drawDuration(minMillis, maxMillis), () -> {
            if (!stopped) {
                action.run();
                repeat(minMillis, maxMillis, action);
            }
        });
    }
}
