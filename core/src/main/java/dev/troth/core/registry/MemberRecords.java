package dev.troth.core.registry;

import static dev.troth.proto.ErrorCode.ERROR_CODE_INVALID_STATE;

import dev.troth.core.actor.InvalidMessageException;
import dev.troth.proto.ApiError;
import dev.troth.proto.Caller;
import dev.troth.proto.ChangeCaRequest;
import dev.troth.proto.MemberProgress;
import dev.troth.proto.MemberRecord;
import dev.troth.proto.MessageLocation;
import dev.troth.proto.Registrar;
import dev.troth.proto.RegistryEvent;
import dev.troth.proto.RegistryMessage;
import dev.troth.protocol.ApiErrors;
import org.jspecify.annotations.Nullable;

/**
 * What an organization certifies about itself: its CAs and its registrar. A CA authenticates the traffic inside a group,
 * so neither the registrar nor the governance can set it.
 */
final class MemberRecords {
    private final RegistryContext context;
    private final RegistryState state;

    MemberRecords(RegistryContext context) {
        this.context = context;
        state = context.state();
    }

    /** Returns the refusal, or null. */
    @Nullable
    ApiError changeCa(Caller caller, ChangeCaRequest request) {
        MemberRecord record = getOwnRecord();
        if (record.getCaCertificate().equals(request.getCaCertificate())) {
            return null;
        }
        if (request.getIfVersion() != record.getVersion()) {
            return ApiErrors.create(
                    ERROR_CODE_INVALID_STATE,
                    "if_version=" + Long.toUnsignedString(request.getIfVersion()) + ", but the record of "
                            + context.getOrganizationId() + " has version " + record.getVersion());
        }
        changeRecord(caller, record.toBuilder().setCaCertificate(request.getCaCertificate()));
        return null;
    }

    /** Call it after an adoption, which may be a repeated one. */
    void recordRegistrar(Caller caller, Registrar registrar) {
        if (getOwnRecord().getRegistrarId().isEmpty()) {
            changeRecord(
                    caller,
                    getOwnRecord().toBuilder()
                            .setRegistrarId(registrar.getOrganizationId())
                            .setMetersRequiredFromMillis(registrar.getMetersRequiredFromMillis()));
        }
    }

    void handleRecord(String senderId, MemberRecord record) throws InvalidMessageException {
        if (senderId.equals(context.getOrganizationId())) {
            return;
        }
        if (record.getVersion() <= state.getRecord(senderId).getVersion()) {
            throw new InvalidMessageException("the record's version does not rise");
        }
        context.recordEvent(
                null, RegistryEvent.newBuilder().setOrganizationId(senderId).setRecordChanged(record));
        context.sendMessage(senderId, RegistryMessage.newBuilder().setAppliedRecordVersion(record.getVersion()));
    }

    void handleAcknowledgement(String senderId, long version) throws InvalidMessageException {
        MemberProgress progress = state.getProgress(senderId);
        if (version <= progress.getAppliedRecordVersion() || version > progress.getSentRecordVersion()) {
            throw new InvalidMessageException("applied_record_version is not that of an unacknowledged record");
        }
        context.recordProgress(progress.toBuilder().setAppliedRecordVersion(version));
    }

    /** Sends the record to each peer that lacks it, including one that this block has admitted or learned to be upgraded. */
    void sendRecord() {
        MemberRecord record = getOwnRecord();
        if (record.getVersion() == 0) {
            return;
        }
        for (String peerId : context.organization().getRetirements().listActivePeers()) {
            MemberProgress progress = state.getProgress(peerId);
            if (progress.getSentRecordVersion() < record.getVersion() && context.supportsRegistry(peerId)) {
                context.recordProgress(progress.toBuilder().setSentRecordVersion(record.getVersion()));
                context.sendMessage(peerId, RegistryMessage.newBuilder().setRecord(record));
            }
        }
    }

    private void changeRecord(Caller caller, MemberRecord.Builder record) {
        String ownId = context.getOrganizationId();
        record.setVersion(record.getVersion() + 1);
        context.recordEvent(
                caller,
                RegistryEvent.newBuilder()
                        .setOrganizationId(ownId)
                        .setRecordChanged(record)
                        .setRecordLocation(MessageLocation.newBuilder()
                                .setSender(ownId)
                                .setSequence(context.streams().getSentCount(ownId))
                                .setHeight(context.log().getHeight())));
        context.sendMessage(ownId, RegistryMessage.newBuilder().setRecord(record));
    }

    private MemberRecord getOwnRecord() {
        return state.getRecord(context.getOrganizationId());
    }
}
