package dev.troth.checker;

import static dev.troth.checker.Check.REGISTRY;

import com.google.protobuf.ByteString;
import dev.troth.ledger.hash.Hashes;
import dev.troth.ledger.key.SigningKey;
import dev.troth.proto.EndLeases;
import dev.troth.proto.Event;
import dev.troth.proto.Governance;
import dev.troth.proto.MemberRecord;
import dev.troth.proto.OrganizationEvent;
import dev.troth.proto.Registrar;
import dev.troth.proto.RegistryChange;
import dev.troth.proto.RegistryEvent;
import dev.troth.proto.RoundTerms;
import dev.troth.proto.SignedChange;
import dev.troth.protocol.Identifiers;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Follows the registry's changes in one organization's log. */
final class RegistryModel {
    private final String organizationId;
    private final Violations violations;
    private final List<RegistryChange> changes = new ArrayList<>();
    private final Set<String> memberIds = new HashSet<>();
    private final Set<String> retiredIds = new HashSet<>();
    private final Set<String> suspendedIds = new HashSet<>();
    private final Map<String, MemberRecord> recordsById = new HashMap<>();
    private @Nullable Registrar registrar;
    private Governance governance = Governance.getDefaultInstance();
    private ByteString headHash = ByteString.EMPTY;
    private int appliedCount;

    RegistryModel(String organizationId, Violations violations) {
        this.organizationId = organizationId;
        this.violations = violations;
    }

    /** The changes of each member are a prefix of its registrar's. */
    static void compareMembers(Map<String, OrganizationModel> models, Violations violations) {
        for (OrganizationModel member : models.values()) {
            OrganizationModel source = models.get(member.registry.getRegistrarId());
            List<RegistryChange> own = member.registry.changes;
            if (source != null
                    && !own.equals(
                            source.registry.changes.stream().limit(own.size()).toList())) {
                violations.add(REGISTRY, "%s accepted changes that %s does not have", member.id, source.id);
            }
        }
    }

    String getRegistrarId() {
        return registrar == null ? "" : registrar.getOrganizationId();
    }

    /** Returns whether a pledge to a round of {@code homeId} with {@code terms} needs leased meters. */
    boolean requiresMeters(String homeId, RoundTerms terms) {
        MemberRecord home = recordsById.getOrDefault(homeId, MemberRecord.getDefaultInstance());
        return terms.hasRegisteredOnly()
                ? terms.getRegisteredOnly()
                : !home.getRegistrarId().isEmpty()
                        && home.getMetersRequiredFromMillis()
                                <= terms.getWindow().getStartMillis();
    }

    /** Returns the time at which a change has ended the leases of {@code id}, or {@link Long#MAX_VALUE}. */
    long getLeaseEndMillis(String id) {
        return changes.stream()
                .map(RegistryChange::getEndLeases)
                .filter(end -> end.getOrganizationId().equals(id))
                .mapToLong(EndLeases::getAtMillis)
                .min()
                .orElse(Long.MAX_VALUE);
    }

    void applyEvent(Event event) {
        if (event.hasOrganization()) {
            applyOrganizationEvent(event.getOrganization());
        } else if (!suspendedIds.isEmpty()) {
            checkSuspensions(event);
        }
    }

    private void applyOrganizationEvent(OrganizationEvent event) {
        event.getGenesis().getFederation().getOrganizationsList().forEach(member -> memberIds.add(member.getId()));
        RegistryEvent registry = event.getRegistry();
        if (event.hasOrganizationAdded()) {
            memberIds.add(event.getOrganizationAdded().getId());
        } else if (event.hasRetirementChanged()) {
            retiredIds.add(event.getRetirementChanged().getId());
        } else if (registry.hasAdopted()) {
            if (registrar != null) {
                violations.add(REGISTRY, "%s adopted a second registrar", organizationId);
            }
            registrar = registry.getAdopted();
            governance = registry.getAdopted().getGovernance();
            headHash = Hashes.sha256(registry.getAdopted().toByteString());
        } else if (registry.hasChangeAccepted()) {
            acceptChange(registry.getChangeAccepted());
        } else if (registry.hasChangeReported()) {
            while (appliedCount
                    < Math.min(changes.size(), registry.getChangeReported().getAppliedVersion())) {
                applyChange(changes.get(appliedCount++));
            }
        } else if (registry.hasRecordChanged()) {
            recordsById.put(registry.getOrganizationId(), registry.getRecordChanged());
        }
    }

    private void acceptChange(SignedChange signed) {
        RegistryChange change = signed.getChange();
        if (change.getVersion() != changes.size() + 1
                || !change.getPreviousHash().equals(headHash)) {
            violations.add(
                    REGISTRY,
                    "%s accepted version %d after version %d",
                    organizationId,
                    change.getVersion(),
                    changes.size());
        }
        long signerCount = governance.getKeysList().stream()
                .filter(key -> signed.getSignaturesList().stream()
                        .anyMatch(signature -> signature.getPublicKey().equals(key.getPublicKey())
                                && SigningKey.isValidChangeSignature(change, signature)))
                .count();
        if (signerCount < Math.max(1, governance.getThreshold())) {
            violations.add(
                    REGISTRY,
                    "%s accepted version %d with %d signers",
                    organizationId,
                    change.getVersion(),
                    signerCount);
        }
        changes.add(change);
        headHash = Hashes.sha256(change.toByteString());
        governance = change.hasSetGovernance() ? change.getSetGovernance() : governance;
    }

    private void applyChange(RegistryChange change) {
        if (change.hasSuspend()) {
            suspendedIds.add(change.getSuspend());
        }
        suspendedIds.remove(change.getResume());
        suspendedIds.remove(change.getRetire());
        if ((change.hasAdmit() && !memberIds.contains(change.getAdmit().getId()))
                || (memberIds.contains(change.getRetire()) && !retiredIds.contains(change.getRetire()))) {
            violations.add(
                    REGISTRY, "%s reported version %d without carrying it out", organizationId, change.getVersion());
        }
    }

    private void checkSuspensions(Event event) {
        List<String> involvedIds = List.of();
        if (event.getEscrow().hasRecorded()) {
            involvedIds = List.of(
                    organizationId,
                    Identifiers.getOrganizationId(event.getEscrow().getRoundId()));
        } else if (event.getRound().hasOpened()) {
            involvedIds = event.getRound().getOpened().getAudienceList();
        } else if (event.getRound().hasOfferAnswered()
                && !event.getRound().getOfferAnswered().hasRefusal()) {
            involvedIds = List.of(event.getRound().getCause().getSender());
        }
        involvedIds.stream()
                .filter(suspendedIds::contains)
                .forEach(id -> violations.add(
                        REGISTRY, "%s let the suspended %s take part in %s", organizationId, id, event.getActorId()));
    }
}
