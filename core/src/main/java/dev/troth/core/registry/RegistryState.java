package dev.troth.core.registry;

import com.google.protobuf.ByteString;
import dev.troth.core.state.Table;
import dev.troth.core.store.RowSource;
import dev.troth.core.store.StateReader;
import dev.troth.ledger.InvariantViolation;
import dev.troth.ledger.hash.Hashes;
import dev.troth.proto.ChangeReport;
import dev.troth.proto.Governance;
import dev.troth.proto.MemberProgress;
import dev.troth.proto.MemberRecord;
import dev.troth.proto.MessageLocation;
import dev.troth.proto.Registrar;
import dev.troth.proto.RegistryChange;
import dev.troth.proto.RegistryEvent;
import dev.troth.proto.RegistryRow;
import dev.troth.proto.SignedChange;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The part of the organization actor's state that the events about members build. */
final class RegistryState {
    private final String organizationId;
    private final List<SignedChange> changes = new ArrayList<>();
    private final NavigableMap<String, MemberRecord> recordsById = new TreeMap<>();
    private final NavigableMap<String, MemberProgress> progressById = new TreeMap<>();
    private @Nullable Registrar registrar;
    private ChangeReport report = ChangeReport.getDefaultInstance();
    private @Nullable MessageLocation recordLocation;

    // These derive from the accepted changes.
    private Governance governance = Governance.getDefaultInstance();
    private final Map<String, Long> leaseEndsById = new HashMap<>();
    /** This derives from the applied changes. */
    private final Set<String> suspendedIds = new HashSet<>();

    private boolean hasChanged;
    private int capturedChangeCount;

    RegistryState(String organizationId, StateReader store) {
        this.organizationId = organizationId;
        RegistryRow row = Table.REGISTRY.findRow(store, RegistryRow.parser(), "");
        if (row == null) {
            return;
        }
        row.getRecordsList().forEach(entry -> recordsById.put(entry.getOrganizationId(), entry.getRecord()));
        row.getProgressList().forEach(progress -> progressById.put(progress.getOrganizationId(), progress));
        recordLocation = row.hasRecordLocation() ? row.getRecordLocation() : null;
        if (row.hasRegistrar()) {
            applyAdoption(row.getRegistrar());
            Table.REGISTRY_CHANGE.scanRows(store, SignedChange.parser(), this::addChange);
            capturedChangeCount = changes.size();
            applyReport(row.getReport());
        }
    }

    void applyEvent(RegistryEvent event) {
        switch (event.getKindCase()) {
            case ADOPTED -> applyAdoption(event.getAdopted());
            case CHANGE_ACCEPTED -> addChange(event.getChangeAccepted());
            case CHANGE_REPORTED -> applyReport(event.getChangeReported());
            case PROGRESS_CHANGED ->
                progressById.put(event.getProgressChanged().getOrganizationId(), event.getProgressChanged());
            case RECORD_CHANGED -> {
                recordsById.put(event.getOrganizationId(), event.getRecordChanged());
                recordLocation = event.hasRecordLocation() ? event.getRecordLocation() : recordLocation;
            }
            default -> throw new InvariantViolation("kind=" + event.getKindCase() + " is not an event about members");
        }
        hasChanged = true;
    }

    String getOrganizationId() {
        return organizationId;
    }

    @Nullable
    Registrar findRegistrar() {
        return registrar;
    }

    /** Returns an empty string before the adoption. */
    String getRegistrarId() {
        return registrar == null ? "" : registrar.getOrganizationId();
    }

    boolean isRegistrar() {
        return getRegistrarId().equals(organizationId);
    }

    /** Returns the keys that sign the next change. */
    Governance getGovernance() {
        return governance;
    }

    /** Returns the number of accepted changes. */
    long getVersion() {
        return changes.size();
    }

    SignedChange getChange(long version) {
        return changes.get(Math.toIntExact(version - 1));
    }

    /** Returns the hash that covers the adoption and the changes up to {@code version}. Requires the adoption. */
    ByteString getHeadHash(long version) {
        return Hashes.sha256(
                version == 0
                        ? Objects.requireNonNull(registrar).toByteString()
                        : getChange(version).getChange().toByteString());
    }

    ChangeReport getReport() {
        return report;
    }

    boolean hasRecords() {
        return !recordsById.isEmpty();
    }

    MemberRecord getRecord(String id) {
        return recordsById.getOrDefault(id, MemberRecord.getDefaultInstance());
    }

    @Nullable
    MessageLocation findRecordLocation() {
        return recordLocation;
    }

    MemberProgress getProgress(String id) {
        MemberProgress progress = progressById.get(id);
        return progress != null
                ? progress
                : MemberProgress.newBuilder().setOrganizationId(id).build();
    }

    boolean hasSuspensions() {
        return !suspendedIds.isEmpty();
    }

    boolean isSuspended(String id) {
        return hasSuspensions() && suspendedIds.contains(id);
    }

    /** Returns the time at which the governance has ended the leases of {@code id}, or {@link Long#MAX_VALUE}. */
    long getLeaseEndMillis(String id) {
        return leaseEndsById.getOrDefault(id, Long.MAX_VALUE);
    }

    void captureChanges(List<RowSource> sources) {
        if (!hasChanged) {
            return;
        }
        hasChanged = false;
        RegistryRow.Builder builder = RegistryRow.newBuilder().setReport(report).addAllProgress(progressById.values());
        recordsById.forEach((id, record) ->
                builder.addRecordsBuilder().setOrganizationId(id).setRecord(record));
        Optional.ofNullable(registrar).ifPresent(builder::setRegistrar);
        Optional.ofNullable(recordLocation).ifPresent(builder::setRecordLocation);
        RegistryRow row = builder.build();
        sources.add(output -> output.accept(Table.REGISTRY.encodeRow(row, "")));
        for (; capturedChangeCount < changes.size(); capturedChangeCount++) {
            SignedChange change = changes.get(capturedChangeCount);
            long version = capturedChangeCount + 1L;
            sources.add(output -> output.accept(Table.REGISTRY_CHANGE.encodeRow(change, "", version)));
        }
    }

    private void applyAdoption(Registrar adopted) {
        registrar = adopted;
        governance = adopted.getGovernance();
    }

    private void addChange(SignedChange signed) {
        changes.add(signed);
        RegistryChange change = signed.getChange();
        if (change.hasSetGovernance()) {
            governance = change.getSetGovernance();
        } else if (change.hasEndLeases()) {
            leaseEndsById.merge(
                    change.getEndLeases().getOrganizationId(),
                    change.getEndLeases().getAtMillis(),
                    Math::min);
        }
    }

    private void applyReport(ChangeReport next) {
        for (long version = report.getAppliedVersion() + 1; version <= next.getAppliedVersion(); version++) {
            RegistryChange change = getChange(version).getChange();
            if (change.hasSuspend()) {
                suspendedIds.add(change.getSuspend());
            } else if (change.hasResume() || change.hasRetire()) {
                suspendedIds.remove(change.hasResume() ? change.getResume() : change.getRetire());
            }
        }
        report = next;
    }
}
