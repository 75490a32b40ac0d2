package dev.troth.core.registry;

import static dev.troth.proto.MemberState.MEMBER_STATE_ACTIVE;
import static dev.troth.proto.MemberState.MEMBER_STATE_RETIRED;
import static dev.troth.proto.MemberState.MEMBER_STATE_SUSPENDED;

import dev.troth.core.view.RegistryQueries;
import dev.troth.proto.ChangeReport;
import dev.troth.proto.ListMetersResponse;
import dev.troth.proto.MemberProgress;
import dev.troth.proto.MemberState;
import dev.troth.proto.MessageLocation;
import dev.troth.proto.Meter;
import dev.troth.proto.Organization;
import dev.troth.proto.Registrar;
import dev.troth.proto.Registry;
import dev.troth.proto.RegistryMember;
import org.jspecify.annotations.Nullable;

/** Answers reads of the registry, as of the block at {@code nowMillis}. */
record RegistryReads(
        RegistryContext context, MemberChanges changes, OwnedMeters ownedMeters, MeterRegister register, long nowMillis)
        implements RegistryQueries {

    @Override
    public Registry describeRegistry() {
        RegistryState state = context.state();
        Registry.Builder registry = Registry.newBuilder().setOrganizationId(context.getOrganizationId());
        Registrar registrar = state.findRegistrar();
        if (registrar != null) {
            registry.setRegistrar(registrar)
                    .setGovernance(state.getGovernance())
                    .setVersion(state.getVersion())
                    .setHeadHash(state.getHeadHash(state.getVersion()));
        }
        context.organization().getOrganizationIds().forEach(id -> registry.addMembers(describeMember(id)));
        return registry.build();
    }

    @Override
    public @Nullable Organization findPendingAdmission() {
        return changes.findPendingAdmission();
    }

    @Override
    public @Nullable MessageLocation findCaLocation() {
        RegistryState state = context.state();
        return state.getRecord(context.getOrganizationId()).getCaCertificate().isEmpty()
                ? null
                : state.findRecordLocation();
    }

    @Override
    public Meter getMeter(String meterId) {
        return register.getMeter(meterId);
    }

    @Override
    public ListMetersResponse listMeters(String resourceName, String after, int limit) {
        return ownedMeters.listMeters(resourceName, after, limit, nowMillis);
    }

    @Override
    public int countMeters(String resourceId) {
        return ownedMeters.findCoverage(resourceId).getCount(nowMillis);
    }

    private RegistryMember.Builder describeMember(String id) {
        RegistryState state = context.state();
        RegistryMember.Builder member = RegistryMember.newBuilder().setId(id).setState(getMemberState(id));
        if (state.getRecord(id).getVersion() > 0) {
            member.setRecord(state.getRecord(id));
        }
        if (id.equals(context.getOrganizationId())) {
            member.setAppliedRecordVersion(state.getRecord(id).getVersion());
            return state.findRegistrar() == null ? member : member.setReport(state.getReport());
        }
        MemberProgress progress = state.getProgress(id);
        member.setAppliedRecordVersion(progress.getAppliedRecordVersion());
        if (!progress.hasReport()) {
            return member;
        }
        ChangeReport report = progress.getReport();
        boolean hasOtherHead =
                state.isRegistrar() && !report.getHeadHash().equals(state.getHeadHash(report.getAppliedVersion()));
        return member.setReport(
                hasOtherHead
                        ? report.toBuilder()
                                .setProblem("it has adopted another registrar file")
                                .build()
                        : report);
    }

    private MemberState getMemberState(String id) {
        if (context.streams().isRetired(id)) {
            return MEMBER_STATE_RETIRED;
        }
        return context.state().isSuspended(id) ? MEMBER_STATE_SUSPENDED : MEMBER_STATE_ACTIVE;
    }
}
