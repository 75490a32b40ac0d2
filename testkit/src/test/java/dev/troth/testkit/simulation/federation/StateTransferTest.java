package dev.troth.testkit.simulation.federation;

import static dev.troth.testkit.simulation.Identities.ADMIN;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import dev.troth.core.state.Table;
import dev.troth.core.store.EncodedRow;
import dev.troth.core.store.Packs;
import dev.troth.core.store.StateStore;
import dev.troth.ledger.Protobufs;
import dev.troth.ledger.hash.Hashes;
import dev.troth.node.group.GroupChannel;
import dev.troth.node.replication.LogOptions;
import dev.troth.proto.Effect;
import dev.troth.proto.EffectResponse;
import dev.troth.proto.ErrorCode;
import dev.troth.proto.Federation;
import dev.troth.proto.GetRoundRequest;
import dev.troth.proto.KeySet;
import dev.troth.proto.ListEffectsRequest;
import dev.troth.proto.Member;
import dev.troth.proto.ParticipationRow;
import dev.troth.proto.RaftEnvelope;
import dev.troth.proto.ReplicaStatus;
import dev.troth.proto.RespondToEffectRequest;
import dev.troth.proto.RetireOrganizationRequest;
import dev.troth.proto.Retirement;
import dev.troth.proto.Role;
import dev.troth.proto.Round;
import dev.troth.proto.RoundRow;
import dev.troth.proto.RoundStatus;
import dev.troth.proto.StateQuery;
import dev.troth.proto.StateRequest;
import dev.troth.proto.StateTraffic;
import dev.troth.proto.Token;
import dev.troth.proto.TokenRow;
import dev.troth.proto.TransferPurpose;
import dev.troth.proto.TransferRequest;
import dev.troth.proto.TransferTraffic;
import dev.troth.protocol.ApiException;
import dev.troth.testkit.simulation.SimulatedMachine;
import dev.troth.testkit.simulation.SimulatedStorage;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A replica without state votes after it has the live state, and ends with a verified copy of everything. */
class StateTransferTest extends ArchiveDamageScenario {
    private static final String EFFECT_ID = "org-2:old";

    private final List<List<ByteString>> lookups = new ArrayList<>();
    private SimulatedReplica receiver;
    private List<SimulatedReplica> sources;
    private boolean dropsPackRequests;
    private boolean dropsCopyFromFirstSource;
    private boolean dropsRepairRequests;
    private boolean dropsRaftMessages;
    private boolean dropsLaterChunks;
    private boolean dropsScans;
    private boolean clearsSignatures;
    private int droppedChunkCount;
    private int fetchRequestCount;
    private long maxReportedArchivedHeight;
    private long transferredBytes;
    private long transferredBlockBytes;
    private SimulatedMachine lastScannedMachine;
    private SimulatedReplica silentSource;

    @Override
    List<LogOptions> selectLogOptions(List<LogOptions> candidates) {
        return candidates.subList(0, 1);
    }

    @BeforeEach
    void createHistory() {
        openRound(ofSeconds(1));
        simulation.runFor(ofMillis(500));
        call(getReplica(0), submit("old"));
        simulation.runFor(ofSeconds(2));
        appendBlocks(30);
        appendCheckpoint();
        appendCheckpoint();
        receiver = findFollower();
        sources = participant.getReplicas().stream()
                .filter(replica -> !replica.equals(receiver))
                .toList();
        simulation
                .getNetwork()
                .setFrameInterceptor((sender, target, frame) ->
                        isDropped(sender, target, frame) ? List.of() : List.of(alterFrame(sender, target, frame)));
    }

    @Test
    void keepsNamesUniqueAndServesTheFeedBeforeItHasTheHistory() {
        installWithoutHistory();

        assertReceiverKeepsNamesUnique();
        simulation.runFor(ofSeconds(6));

        assertThat(call(receiver, service -> service.listEffects(ADMIN, ListEffectsRequest.getDefaultInstance()))
                        .getEffectsList())
                .extracting(Effect::getId)
                .containsExactly(EFFECT_ID, "org-2:new");
        assertCopyIsMissing();
        assertCopyCompletes();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void abandonsARoundBeforeOrDuringTheCopy(boolean retiresDuringCopy) {
        call(home.findLeader(), openRound("lost", 1, ofSeconds(500)));
        simulation.runFor(ofSeconds(2));
        call(sources.getFirst(), submit("org-1:lost", "held", "org-2:plant"));
        if (retiresDuringCopy) {
            installWithoutHistory();
        }
        var retirement = RetireOrganizationRequest.newBuilder()
                .setId(home.getId())
                .setReason("lost")
                .setForce(true)
                .build();
        call(sources.getFirst(), service -> service.retireOrganization(ADMIN, retirement));
        appendCheckpoint();
        appendCheckpoint();
        if (!retiresDuringCopy) {
            installWithoutHistory();
        }

        assertThat(receiver.getStatus().getRetirementsList())
                .extracting(Retirement::getId)
                .containsExactly(home.getId());
        assertThat(receiver.getStatus().getPeersList()).isEmpty();
        assertCopyCompletes();
        var request = GetRoundRequest.newBuilder().setRoundId("org-1:lost").build();
        Round round = call(receiver, service -> service.getRound(ADMIN, request));
        assertThat(round.getStatus()).isEqualTo(RoundStatus.ROUND_STATUS_ABANDONED);
        assertThat(round.hasReceipt()).isTrue();
    }

    @Test
    @Tag("known-issue")
    void certifiesWithOneOtherReplicaOnlyAfterItHasVerifiedTheHistory() {
        installWithoutHistory();
        Runnable restart = sources.getFirst().beginOutage(SimulatedMachine::crash);
        simulation.runFor(ofSeconds(2));

        assertReceiverKeepsNamesUniqueAfterTheCopy();
        simulation.runFor(ofSeconds(6));

        assertThat(listReceiverEffectIds()).containsExactly(EFFECT_ID, "org-2:new");
        restart.run();
        assertCopyCompletes();
    }

    @Test
    void groupReportsAMissingCopyUntilTheRowsAndTheBlocksHaveArrived() {
        installWithoutHistory();
        assertCopyIsMissing();
        dropsRepairRequests = false;
        simulation.runUntil(
                "the blocks have arrived", () -> receiver.getStatus().getDamagedBlockCount() == 0, ofSeconds(20));
        assertCopyIsMissing();

        assertCopyCompletes();
    }

    @Test
    void reportsNoSkippedBlockAsArchivedAcrossARestart() {
        installWithoutHistory();
        dropsPackRequests = false;
        appendCheckpoint();
        receiver.beginOutage(SimulatedMachine::crash).run();
        appendCheckpoint();

        assertThat(receiver.getStatus().getCertifiedHeight()).isEqualTo(participant.getCertifiedHeight());
        assertThat(maxReportedArchivedHeight).isZero();
        assertCopyIsMissing();
        assertCopyCompletes();
        assertThat(maxReportedArchivedHeight).isPositive();
    }

    @Test
    void logDiscardsWhatTheOtherReplicasHaveArchived() {
        installWithoutHistory();
        appendBlocks(100);
        int segmentCount = getStorage().openDisk("raft").listFiles().size();

        appendBlocks(300);

        assertThat(getStorage().openDisk("raft").listFiles()).hasSizeLessThanOrEqualTo(segmentCount + 1);
    }

    @Test
    void storesNoSkippedBlockWithoutValidSignatures() {
        installWithoutHistory();
        dropsPackRequests = false;
        dropsRepairRequests = false;
        clearsSignatures = true;
        simulation.runFor(ofSeconds(10));

        assertThatThrownBy(() -> receiver.getHistory().readBlock(1)).isInstanceOf(ApiException.class);
        clearsSignatures = false;
        assertCopyCompletes();
    }

    /** Receipts, the outbox and the comparison with a peer's certificate read single blocks. */
    @Test
    void fetchesASkippedBlockFirstIfAReadNeedsIt() {
        installWithoutHistory();
        int missingCount = receiver.getStatus().getDamagedBlockCount();
        assertThatThrownBy(() -> receiver.getHistory().readBlock(20)).isInstanceOf(ApiException.class);

        dropsRepairRequests = false;
        simulation.runUntil(
                "a block arrives", () -> receiver.getStatus().getDamagedBlockCount() < missingCount, ofSeconds(10));

        assertThat(receiver.getHistory().readBlock(20).hasCertificate()).isTrue();
        assertThatThrownBy(() -> receiver.getHistory().readBlock(1)).isInstanceOf(ApiException.class);
    }

    @Test
    void acceptsNoTokenThatTheDigestDoesNotCover() {
        ByteString key = ByteString.fromHex("60").concat(Hashes.sha256(ByteString.copyFromUtf8("invented")));
        Token token =
                Token.newBuilder().setName("invented").setRole(Role.ROLE_ADMIN).build();
        sources.forEach(source -> writeRow(source, new EncodedRow(key.toByteArray(), token.toByteArray())));

        installWithoutHistory();

        assertRefused(receiver, service -> service.authenticate("invented"), ErrorCode.ERROR_CODE_UNAUTHENTICATED);
    }

    @Test
    void copyDoesNotReplaceARowThatALaterBlockHasChanged() {
        receiver.setInstallationListener(
                () -> receiver.getMachine().stallThreads("state-transfer"::equals, ofSeconds(15)));
        installWithoutHistory();
        byte[] key = Table.RETIRED_PARTICIPATION.getKey(ROUND_ID);
        byte[] installedValue = sources.getFirst().getStateReader().get(key);

        acknowledgeEffect();
        appendCheckpoint();
        assertCopyCompletes();

        assertThat(installedValue).isNotNull();
        assertThat(receiver.getStateReader().get(key))
                .isNotEqualTo(installedValue)
                .isEqualTo(sources.getFirst().getStateReader().get(key));
    }

    @Test
    void powerLossAtEachDiskOperationLosesNothing() {
        for (int operationCount = 1; ; operationCount++) {
            Runnable restart = receiver.beginOutage(SimulatedMachine::crash);
            getStorage().erase();
            getStorage().schedulePowerLoss(operationCount);
            restart.run();
            simulation.runUntil(
                    "the power fails",
                    () -> !receiver.getMachine().isRunning()
                            || receiver.getStatus().getReady(),
                    ofSeconds(30));
            if (receiver.getMachine().isRunning()) {
                assertThat(countInstallations()).isGreaterThan(operationCount);
                return;
            }
            receiver.start();
            assertCopyCompletes();
        }
    }

    @Test
    void continuesAtTheOtherSourceIfOneStops() {
        installWithoutHistory();
        simulation.runFor(ofSeconds(1));
        sources.stream()
                .filter(source -> source.getMachine().equals(lastScannedMachine))
                .forEach(SimulatedReplica::decommission);

        assertCopyCompletesWithoutRestart();
    }

    @Test
    void continuesAfterEverySourceHasRestartedAndOneHasDied() {
        installWithoutHistory();
        appendCheckpoint();
        restartSources();
        sources.getLast().decommission();
        simulation.runFor(ofSeconds(40));

        assertReceiverKeepsNamesUniqueAfterTheCopy();
        assertCopyCompletesWithoutRestart();
    }

    @Test
    void restartedSourceServesTheInstalledCheckpointAndNotItsCurrentRows() {
        // The receiver executes these blocks, and copies the rows, only after the restarts.
        receiver.setInstallationListener(
                () -> receiver.getMachine().stallThreads(Set.of("state-transfer", "prepare")::contains, ofSeconds(28)));
        restartWithEmptyDisk();
        simulation.runUntil("the state is installed", () -> countInstallations() == 1, ofSeconds(3));
        acknowledgeEffect();
        call(home.findLeader(), openRound("later", 1, ofSeconds(2)));
        simulation.runFor(ofSeconds(1));
        call(sources.getFirst(), submit("org-1:later", "later", "org-2:plant"));
        appendCheckpoint();
        appendCheckpoint();
        restartSources();

        assertCopyCompletesWithoutRestart();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void continuesAfterALongPauseBesideADeadMember(boolean pausesReceiver) {
        installWithoutHistory();
        appendCheckpoint();
        appendCheckpoint();
        sources.getLast().decommission();
        SimulatedMachine paused = (pausesReceiver ? receiver : sources.getFirst()).getMachine();
        paused.pause();
        context.schedule(ofSeconds(90), paused::resume);
        simulation.runFor(ofSeconds(110));

        assertReceiverKeepsNamesUniqueAfterTheCopy();
        assertCopyCompletesWithoutRestart();
    }

    @Test
    void sourcesDeleteTheirUndoRowsAfterTheCopy() {
        installWithoutHistory();
        acknowledgeEffect();
        appendCheckpoint();
        sources.getFirst().beginOutage(SimulatedMachine::losePower).run();
        assertCopyCompletes();
        assertThat(sources).allMatch(source -> countLocalRows(source) > 1);

        expireLeases();

        assertThat(sources).allMatch(source -> countLocalRows(source) == 0);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void continuesBesideADeadMemberAfterAnAbsenceOfManyCheckpoints(boolean restartsSources) {
        installWithoutHistory();
        if (restartsSources) {
            restartSources();
        }
        receiver.getMachine().pause();
        acknowledgeEffect();
        expireLeases();
        expireLeases();
        sources.getLast().decommission();
        dropsPackRequests = false;
        receiver.getMachine().resume();

        assertCopyCompletesWithoutRestart();
        assertReceiverKeepsNamesUnique();
    }

    @ParameterizedTest
    @ValueSource(strings = {"61", "506f72672d31007fffffffffffff00", "64696e76656e746564"})
    void executesTheBlocksIfEverySourceHasAWrongFeedCountStreamIndexOrGrant(String hexKey) {
        sources.forEach(source ->
                writeRow(source, new EncodedRow(ByteString.fromHex(hexKey).toByteArray(), new byte[Long.BYTES])));
        restartWithEmptyDisk();

        assertCopyCompletes();
        assertThat(countInstallations()).isZero();
        assertThat(listReceiverEffectIds()).containsExactly(EFFECT_ID);
    }

    @Test
    void executesTheBlocksIfTheSourcesHaveDerivedDifferentFeeds() {
        SimulatedReplica source = sources.getFirst();
        writeRow(source, new EncodedRow(new byte[] {0x63, 1}, new byte[1]));
        // Without a stored sum, the next start computes one that covers the wrong row.
        ((StateStore) source.getStateReader()).write(List.of(new EncodedRow(new byte[] {0x7D}, null)));
        source.beginOutage(SimulatedMachine::crash).run();
        waitUntilReady(participant);
        appendCheckpoint();
        appendCheckpoint();
        restartWithEmptyDisk();

        assertCopyCompletes();
        assertThat(countInstallations()).isZero();
    }

    @ParameterizedTest
    @ValueSource(bytes = {0x62, 0x63, 0x65})
    void haltsIfAFeedDoesNotHaveTheAgreedSum(byte prefix) {
        sources.forEach(source -> writeRow(source, new EncodedRow(new byte[] {prefix}, new byte[1])));
        restartWithEmptyDisk();

        assertThatThrownBy(() -> waitUntilReady(participant)).rootCause().hasMessageContaining("agreed projection sum");
    }

    @Test
    void readsNoWrongHistoryRowOfItsOnlySource() {
        EncodedRow row = Table.ARCHIVED_ROUND.encodeRow(RoundRow.getDefaultInstance(), "org-2:invented");
        writeRow(sources.getFirst(), row);
        receiver.setInstallationListener(sources.getLast()::decommission);
        installWithoutHistory();
        context.schedule(ofSeconds(5), () -> dropsPackRequests = false);

        // The read ends with the process.
        assertThatThrownBy(() -> receiver.getStateReader().get(row.key())).isNotNull();
        assertThatThrownBy(() -> simulation.runFor(ofSeconds(1)))
                .rootCause()
                .hasMessageContaining("do not have the certified digest");
    }

    @Test
    void servesNoFeedRowOfOnlyOneSource() {
        byte[] key = sources.getFirst()
                .getStateReader()
                .scan(new byte[] {0x62}, new byte[] {0x63}, 1)
                .getFirst()
                .key();
        writeRow(sources.getFirst(), new EncodedRow(key, null));
        installAndCopyLaterFromLastSource();

        assertThat(receiver.getStateReader()
                        .scan(key, new byte[] {0x63}, 1)
                        .getFirst()
                        .value())
                .isEqualTo(sources.getLast().getStateReader().get(key));
        assertThat(dropsPackRequests).isFalse();
    }

    @Test
    void completesTheCopyAcrossAKeyRotationAndARestart() {
        installWithoutHistory();
        rotateKeys();
        assertReceiverKeepsNamesUnique();
        appendCheckpoint();
        appendCheckpoint();
        installWithoutHistory();
        dropsPackRequests = false;
        appendCheckpoint();
        receiver.beginOutage(SimulatedMachine::losePower).run();
        simulation.runFor(ofSeconds(3));

        assertCopyCompletes();
    }

    @Test
    void secondEmptyReplicaExecutesTheBlocksOfTheOnlySource() {
        installWithoutHistory();
        Runnable restart = sources.getLast().beginOutage(SimulatedMachine::crash);
        sources.getLast().getMachine().getStorage().erase();
        restart.run();
        simulation.runFor(ofSeconds(5));

        assertReceiverHasTwoSources();
        assertReceiverKeepsNamesUnique();
        assertCopyCompletes();
        assertThat(countInstallations()).isOne();
    }

    @Test
    void executesTheBlocksIfNoSourceHasTheCertifiedLiveState() {
        sources.forEach(source -> writeRow(source, Table.TOKEN.encodeRow(TokenRow.getDefaultInstance(), "invented")));

        restartWithEmptyDisk();

        assertCopyCompletes();
        assertThat(countInstallations()).isZero();
    }

    @Test
    @Tag("known-issue")
    void haltsIfTheHistoryDoesNotHaveTheCertifiedDigest() {
        sources.forEach(source ->
                writeRow(source, Table.ARCHIVED_ROUND.encodeRow(RoundRow.getDefaultInstance(), "org-2:invented")));

        restartWithEmptyDisk();

        assertThatThrownBy(() -> waitUntilReady(participant))
                .rootCause()
                .hasMessageContaining("do not have the certified digest");
    }

    /** The wrong row is a retired round, a chunk of the effect feed, or a pack. */
    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2})
    void copiesFromTheOtherSourceIfTheFirstCopyIsWrong(int rowIndex) {
        byte[] name = Table.PLEDGE_NAME.getKey("invented");
        EncodedRow row = List.of(
                        Table.ARCHIVED_ROUND.encodeRow(RoundRow.getDefaultInstance(), "org-2:invented"),
                        new EncodedRow(new byte[] {0x62}, new byte[1]),
                        Packs.toRow(Packs.prependKey(name, new byte[0])))
                .get(rowIndex);
        writeRow(sources.getLast(), row);
        // The copy leaves the first source after 10 s of silence, before it has sent anything.
        receiver.setInstallationListener(() -> silentSource = sources.getFirst());
        installWithoutHistory();
        simulation.runFor(ofSeconds(15));
        silentSource = null;
        acknowledgeEffect();
        appendCheckpoint();
        assertThat(lastScannedMachine).isEqualTo(sources.getLast().getMachine());

        assertCopyCompletesWithoutRestart();

        assertThat(lastScannedMachine).isEqualTo(sources.getFirst().getMachine());
        assertThat(receiver.getStateReader().get(row.key())).isNull();
        assertThat(countLocalRows(receiver)).isZero();
        assertReceiverKeepsNamesUnique();
    }

    /** In a group of five, the other sources would outvote the one that sends the copy. */
    @Test
    void readsNoRowOfTheUnverifiedCopy() {
        EncodedRow round = Table.ARCHIVED_ROUND.encodeRow(RoundRow.getDefaultInstance(), "org-2:invented");
        EncodedRow chunk = new EncodedRow(new byte[] {0x62}, new byte[1]);
        sources.forEach(source -> List.of(round, chunk).forEach(row -> writeRow(source, row)));
        installWithoutHistory();
        appendCheckpoint();
        // Only the copy keeps the wrong rows, because a restarted source serves its store.
        for (SimulatedReplica source : sources) {
            StateStore store = (StateStore) source.getStateReader();
            store.write(List.of(new EncodedRow(round.key(), null), new EncodedRow(chunk.key(), null)));
            store.sync();
        }
        restartSources();
        context.schedule(ofSeconds(5), () -> dropsPackRequests = false);

        assertThat(receiver.getStateReader().get(round.key())).isNull();
        assertThat(receiver.getStateReader()
                        .scan(chunk.key(), new byte[] {0x63}, 1)
                        .getFirst()
                        .key())
                .isNotEqualTo(chunk.key());
    }

    /** A slow source answers renewals before it has executed up to the checkpoint. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void completesTheCopyIfEverySourceLosesItsState(boolean executesSlowly) {
        installWithoutHistory();
        IntStream.range(0, 3).forEach(_ -> appendCheckpoint());

        for (SimulatedReplica source : sources) {
            Runnable restart = source.beginOutage(SimulatedMachine::crash);
            source.getMachine().getStorage().eraseStateStore();
            restart.run();
            if (executesSlowly) {
                source.getMachine().stallThreads("prepare"::equals, ofSeconds(10));
            }
            simulation.runFor(ofSeconds(5));
        }
        simulation.runFor(ofSeconds(10));

        assertReceiverHasTwoSources();
        assertReceiverKeepsNamesUnique();
        assertCopyCompletesWithoutRestart();
    }

    @Test
    void waitsForTheVerifiedCopyIfItsSourcesDisagreeOnARow() {
        writeRow(
                sources.getFirst(),
                Table.RETIRED_PARTICIPATION.encodeRow(ParticipationRow.getDefaultInstance(), "org-1:second"));
        installAndCopyLaterFromLastSource();

        assertThat(receiver.getStateReader().get(Table.RETIRED_PARTICIPATION.getKey("org-1:second")))
                .isNull();
        assertThat(dropsPackRequests).isFalse();
    }

    @Test
    void installsNoCheckpointAboveItsLog() {
        long logHeight = participant.getCertifiedHeight();
        Runnable restart = receiver.beginOutage(SimulatedMachine::crash);
        getStorage().eraseStateStore();
        appendCheckpoint();
        appendCheckpoint();
        dropsRaftMessages = true;
        restart.run();
        simulation.runFor(ofSeconds(15));

        assertThat(countInstallations()).isZero();
        assertThat(receiver.getStatus().getCertifiedHeight()).isEqualTo(logHeight);
        assertCopyCompletes();
    }

    @Test
    void installsTheStateAfterAKeyRotation() {
        rotateKeys();
        appendCheckpoint();
        appendCheckpoint();

        installWithoutHistory();

        assertThat(receiver.getHistory().getKeyHistory(participant.getId())).hasSize(1);
        assertCopyCompletes();
        long sentCount = receiver.getStatus().getPeers(0).getSentCount();
        simulation.runUntil(
                "the home has every message",
                () -> home.findLeader().getStatus().getPeers(0).getReceivedCount() >= sentCount,
                ofSeconds(10));
    }

    @ParameterizedTest
    @CsvSource({"256000, 1", "256000, 300", "2000000, 300"})
    void sendsTheStateAboutOnceOverANarrowOrDistantLink(long bitsPerSecond, long roundTripMillis) {

        for (int index = 0; index < 4; index++) {
            call(sources.getFirst(), putResource("large-" + index, createLargeTerms().toBuilder()));
        }
        // The Raft log must drop the large blocks.
        appendBlocks(40);
        appendCheckpoint();
        appendCheckpoint();
        long stateBytes =
                sources.getFirst().getStateReader().scan(new byte[] {1}, new byte[] {0x7E}, Integer.MAX_VALUE).stream()
                        .mapToLong(row -> row.key().length + row.value().length)
                        .sum();
        Runnable restart = receiver.beginOutage(SimulatedMachine::crash);
        getStorage().erase();
        simulation.getNetwork().limitBandwidth(List.of(receiver.getMachine()), bitsPerSecond);
        simulation.getNetwork().setExtraDelay(receiver.getMachine(), ofMillis(roundTripMillis));
        restart.run();

        simulation.runUntil(
                "the state is installed",
                () -> countInstallations() == 1,
                ofMillis(3 * stateBytes * Byte.SIZE * 1_000 / bitsPerSecond + 50 * roundTripMillis));

        assertThat(transferredBytes).isBetween(stateBytes * 9 / 10, stateBytes * 5 / 4);
        long archiveBytes = LongStream.rangeClosed(
                        1, sources.getFirst().getStatus().getCertifiedHeight())
                .map(height -> sources.getFirst().getHistory().readBlock(height).getSerializedSize())
                .sum();
        simulation.runUntil(
                "the replica has every block",
                () -> receiver.getStatus().getDamagedBlockCount() == 0,
                ofMillis(3 * archiveBytes * Byte.SIZE * 1_000 / bitsPerSecond + 30 * roundTripMillis));
        // The network's jitter adds up to four times the delay to the last report.
        assertCopyCompletes(ofSeconds(1).plusMillis(4 * roundTripMillis));
    }

    @Test
    @Tag("known-issue")
    void sendsOverTwiceTheInputsIfTheHistoryIsAllLiveState() {
        call(sources.getFirst(), putResource("large", createLargeTerms().toBuilder()));
        appendBlocks(40);
        appendCheckpoint();
        appendCheckpoint();
        long inputBytes = LongStream.rangeClosed(1, participant.getCertifiedHeight())
                .map(height ->
                        receiver.getHistory().readBlock(height).getBlock().size())
                .sum();

        restartWithEmptyDisk();
        assertCopyCompletes();

        assertThat(transferredBytes + transferredBlockBytes).isGreaterThan(2 * inputBytes);
    }

    /** The result of the repeated scan is shorter than the part that the receiver already has. */
    @Test
    void keepsASourceThatRestartsBetweenTwoChunksOfTheLiveState() {
        call(sources.getFirst(), putResource("large", createLargeTerms().toBuilder()));
        appendCheckpoint();
        appendCheckpoint();
        dropsLaterChunks = true;
        dropsPackRequests = true;
        restartWithEmptyDisk();
        simulation.runUntil("a page is partly received", () -> droppedChunkCount > 0, ofSeconds(5));
        SimulatedReplica source = sources.stream()
                .filter(candidate -> candidate.getMachine().equals(lastScannedMachine))
                .findFirst()
                .orElseThrow();

        source.beginOutage(SimulatedMachine::crash).run();
        dropsLaterChunks = false;

        simulation.runUntil("the state is installed", () -> countInstallations() == 1, ofSeconds(10));
        assertReceiverHasTwoSources();
        assertCopyCompletesWithoutRestart();
    }

    @Test
    void selectsNoReplacedReplicaAsASource() {
        SimulatedReplica replaced = receiver;
        Member successor = participant.createNextMember();
        receiver = participant.startReplica(successor, getFederation());
        KeySet.Builder next = participant.getKeySet().toBuilder().setEpoch(1);
        next.setMembers(participant.getReplicas().indexOf(replaced), successor);
        dropsPackRequests = true;
        silentSource = sources.getFirst();

        call(sources.getFirst(), service -> service.changeKeySet(ADMIN, next.build()));
        simulation.runUntil("the receiver has an offer", () -> transferredBytes > 0, ofSeconds(10));
        simulation.runFor(ofMillis(300));
        silentSource = null;

        simulation.runUntil("the state is installed", () -> countInstallations() == 1, ofSeconds(10));
        simulation.runFor(ofSeconds(5));
        assertReceiverHasTwoSources();
    }

    @Test
    void sourcesRetainABoundedNumberOfCheckpointsForAReceiverThatKeepsCrashing() {
        for (int count = 0; count < 15; count++) {
            installWithoutHistory();
            appendCheckpoint();
        }

        // Each undo log has one header row. Four restarts fit into the 30 s of an offer.
        assertThat(sources)
                .allSatisfy(source -> assertThat(source.getStateReader()
                                .scan(new byte[] {0x7E, 0}, new byte[] {0x7E, 1}, Integer.MAX_VALUE))
                        .hasSizeBetween(1, 5));
        assertCopyCompletes();
    }

    /** Before its installation, a receiver cannot verify the blocks of a later key epoch, as if they had no signatures. */
    @Test
    void rebuildsNoSkippedBlockThatAnotherReplicaHasSent() {
        installWithoutHistory();
        dropsPackRequests = false;
        dropsRepairRequests = false;
        clearsSignatures = true;
        simulation.runFor(ofSeconds(5));
        dropsRepairRequests = true;
        fetchRequestCount = 0;

        simulation.runFor(ofSeconds(40));

        assertThat(receiver.getStatus().getDamagedBlockCount()).isPositive();
        assertThat(fetchRequestCount).isZero();
        clearsSignatures = false;
        assertCopyCompletes();
    }

    /** Over a slow link the log commits many blocks at once. If only the lookups are slow, it commits one at a time. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void keepsUpDuringTheCopyIfBlocksArriveFasterThanOnePerRoundTrip(boolean delaysOnlyLookups) {
        call(home.findLeader(), openRound("busy", 1_000, ofSeconds(500)));
        installWithoutHistory();
        simulation.getNetwork().setExtraDelay(receiver.getMachine(), ofMillis(delaysOnlyLookups ? 0 : 100));

        // The test's thread does not run while a read of the receiver waits, so every step is scheduled.
        List<ReplicaStatus> statusesBySecond = new ArrayList<>();
        IntStream.range(0, 300)
                .forEach(index -> context.schedule(ofMillis(25L * index), () -> {
                    var _ = send(sources.getFirst(), submit("org-1:busy", "p" + index, "org-2:plant"));
                    if (delaysOnlyLookups) {
                        sources.forEach(
                                source -> source.getMachine().stallThreads("state-lookup"::equals, ofMillis(100)));
                    }
                    if (index % 40 == 0) {
                        statusesBySecond.add(receiver.getStatus());
                    }
                }));
        simulation.runFor(ofSeconds(8));

        // The small Raft log delays the commits by itself, so the execution is compared with the receiver's own log.
        assertThat(statusesBySecond.getLast().getCommittedHeight()).isGreaterThan(400);
        for (int second = 1; second < statusesBySecond.size(); second++) {
            assertThat(statusesBySecond.get(second).getCertifiedHeight())
                    .isGreaterThanOrEqualTo(statusesBySecond.get(second - 1).getCommittedHeight());
        }
        assertCopyCompletesWithoutRestart();
    }

    /** At the home of a round, its accepted pledges are chunks of 32. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void looksUpThePledgesOfAnOpenRoundInOneQuery(boolean isHome) {
        String roundId = isHome ? "org-2:large" : "org-1:large";
        call((isHome ? participant : home).findLeader(), openRound("large", 1_000, ofSeconds(500)));
        simulation.runFor(ofSeconds(1));
        int pageCount = 5;
        IntStream.range(0, pageCount * 64)
                .mapToObj(index -> send(sources.getFirst(), submit(roundId, "p" + index, "org-2:plant")))
                .toList()
                .forEach(this::await);
        appendCheckpoint();
        appendCheckpoint();
        appendCheckpoint();

        installWithoutHistory();

        call(receiver, submit(roundId, "after", "org-2:plant"));

        List<ByteString> pageKeys = Stream.concat(
                        IntStream.range(0, pageCount).mapToObj(index -> Table.PLEDGE_PAGE.getKey(roundId, index)),
                        IntStream.range(0, isHome ? 2 * pageCount : 0)
                                .mapToObj(index -> Table.ACCEPTED_PLEDGE_CHUNK.getKey(roundId, index)))
                .map(ByteString::copyFrom)
                .toList();
        ByteString statesKey = ByteString.copyFrom(Table.PLEDGE_STATE_PAGE.getKey(roundId, 1));
        assertThat(lookups)
                .filteredOn(keys -> keys.contains(statesKey) || keys.stream().anyMatch(pageKeys::contains))
                .map(keys -> keys.stream().filter(key -> !key.equals(statesKey)).toList())
                .containsOnly(pageKeys);
        assertCopyCompletesWithoutRestart();
    }

    @Test
    void executesItsBlocksWhileItCannotSkipToTheDownloadedState() {
        long logHeight = participant.getCertifiedHeight();
        Runnable restart = receiver.beginOutage(SimulatedMachine::crash);
        getStorage().eraseStateStore();
        appendCheckpoint();
        appendCheckpoint();
        dropsRaftMessages = true;
        restart.run();

        simulation.runFor(ofSeconds(2));
        assertThat(receiver.getStatus().getCertifiedHeight()).isEqualTo(logHeight);
        assertThat(countInstallations()).isZero();
        assertCopyCompletes();
    }

    /** The source falls silent before its offer, or before the live state. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void executesBlocksWhileASourceIsSilent(boolean hasOffered) {
        silentSource = hasOffered ? null : sources.getFirst();
        dropsScans = hasOffered;
        restartWithEmptyDisk();

        simulation.runFor(ofSeconds(2));

        assertThat(receiver.getStatus().getCertifiedHeight()).isEqualTo(participant.getCertifiedHeight());
        assertCopyCompletes();
        assertThat(countInstallations()).isZero();
    }

    /** With one source, the read would end only with the copy. */
    private void assertReceiverHasTwoSources() {
        context.schedule(ofSeconds(10), () -> dropsPackRequests = false);
        assertThat(receiver.getStateReader().get(Table.PLEDGE_NAME.getKey("unused")))
                .isNull();
        assertThat(dropsPackRequests).isTrue();
    }

    private Federation getFederation() {
        return sources.getFirst().getHistory().getChainState().getInboxState().getFederation();
    }

    private static ByteString clearSignatures(ByteString frame) {
        TransferTraffic.Builder traffic =
                Protobufs.parseTrusted(TransferTraffic.parser(), frame.substring(1), "frame").toBuilder();
        traffic.getResponseBuilder()
                .getBlocksBuilderList()
                .forEach(block -> block.getCertificateBuilder().clearSignatures());
        return frame.substring(0, 1).concat(traffic.build().toByteString());
    }

    private ByteString alterFrame(SimulatedMachine sender, SimulatedMachine target, ByteString frame) {
        return clearsSignatures
                        && target.equals(receiver.getMachine())
                        && sender.getOrganizationId().equals(participant.getId())
                        && frame.byteAt(0) == GroupChannel.BLOCK_TRANSFER.getCode()
                ? clearSignatures(frame)
                : frame;
    }

    private void installWithoutHistory() {
        dropsPackRequests = true;
        dropsRepairRequests = true;
        restartWithEmptyDisk();
        simulation.runUntil(
                "the replica serves",
                () -> receiver.getStatus().getWaitReason().contains("votes and serves"),
                ofSeconds(3));
    }

    /** The first source answers reads for 5 s, and no request of the copy. */
    private void installAndCopyLaterFromLastSource() {
        receiver.setInstallationListener(() -> dropsCopyFromFirstSource = true);
        installWithoutHistory();
        context.schedule(ofSeconds(5), () -> {
            sources.getFirst().decommission();
            dropsPackRequests = false;
        });
    }

    private List<String> listReceiverEffectIds() {
        return call(receiver, service -> service.listEffects(ADMIN, ListEffectsRequest.getDefaultInstance()))
                .getEffectsList()
                .stream()
                .map(Effect::getId)
                .toList();
    }

    /** With one source, a read of the history waits for the end of the copy. */
    private void assertReceiverKeepsNamesUniqueAfterTheCopy() {
        context.schedule(ofSeconds(2), () -> dropsPackRequests = false);
        assertThat(receiver.getStateReader().get(Table.PLEDGE_NAME.getKey("unused")))
                .isNull();
        assertThat(dropsPackRequests).isFalse();
        assertReceiverKeepsNamesUnique();
    }

    private void restartWithEmptyDisk() {
        Runnable restart = receiver.beginOutage(SimulatedMachine::crash);
        getStorage().erase();
        maxReportedArchivedHeight = 0;
        restart.run();
    }

    private void restartSources() {
        for (SimulatedReplica source : sources) {
            source.beginOutage(SimulatedMachine::losePower).run();
            simulation.runFor(ofSeconds(3));
        }
    }

    private void expireLeases() {
        for (int count = 0; count < 32; count++) {
            simulation.runFor(ofSeconds(7));
            call(sources.getFirst(), putResource("expiry-" + count));
        }
    }

    private static int countLocalRows(SimulatedReplica replica) {
        return replica.getStateReader()
                .scan(new byte[] {0x7E}, new byte[] {0x7F}, Integer.MAX_VALUE)
                .size();
    }

    private void assertReceiverKeepsNamesUnique() {
        call(home.findLeader(), openRound("second", 1, ofSeconds(5)));
        simulation.runFor(ofSeconds(1));
        assertRefused(receiver, submit("org-1:second", "old", "org-2:plant"), ErrorCode.ERROR_CODE_ID_CONFLICT);
        call(receiver, submit("org-1:second", "new", "org-2:plant"));
    }

    private void assertCopyCompletesWithoutRestart() {
        dropsPackRequests = false;
        dropsRepairRequests = false;
        waitUntilReady(participant);
        assertThat(countInstallations()).isOne();
        StateDigestCheck.checkStore(context, receiver);
    }

    private void acknowledgeEffect() {
        var request = RespondToEffectRequest.newBuilder()
                .setEffectId(EFFECT_ID)
                .setResponse(EffectResponse.EFFECT_RESPONSE_ACKNOWLEDGED)
                .build();
        call(sources.getFirst(), service -> service.respondToEffect(ADMIN, request));
    }

    /** Bypasses the digest, as damage with valid checksums would. */
    private void writeRow(SimulatedReplica replica, EncodedRow row) {
        ((StateStore) replica.getStateReader()).write(List.of(row));
        appendCheckpoint();
        appendCheckpoint();
    }

    private void assertCopyIsMissing() {
        simulation.runFor(ofSeconds(1));
        assertThat(receiver.getStatus().getReady()).isFalse();
        assertThat(participant.getReplicas())
                .allMatch(replica -> replica.getStatus().getCompleteCopyCount() == 2);
    }

    private void assertCopyCompletes() {
        assertCopyCompletes(ofSeconds(1));
    }

    private void assertCopyCompletes(Duration reportTimeout) {
        dropsPackRequests = false;
        dropsRepairRequests = false;
        dropsRaftMessages = false;
        waitUntilReady(participant);
        List<ByteString> headers = monitor.getHeaders(participant.getId());
        for (int height = 1; height <= receiver.getStatus().getCertifiedHeight(); height++) {
            assertThat(receiver.getHistory()
                            .readBlock(height)
                            .getCertificate()
                            .getHeader()
                            .equals(headers.get(height - 1)))
                    .isTrue();
        }
        StateDigestCheck.checkStore(context, receiver);
        simulation.runUntil(
                "every copy is complete",
                () -> sources.getFirst().getStatus().getCompleteCopyCount() == 3,
                reportTimeout);
    }

    private long countInstallations() {
        return context.getCounters().getOrDefault("replica.install_state", 0L);
    }

    private SimulatedStorage getStorage() {
        return receiver.getMachine().getStorage();
    }

    private boolean isDropped(SimulatedMachine sender, SimulatedMachine target, ByteString frame) {
        if (frame.isEmpty() || !sender.getOrganizationId().equals(target.getOrganizationId())) {
            return false;
        }
        int code = frame.byteAt(0);
        if (!sender.equals(receiver.getMachine())) {
            transferredBytes += code == GroupChannel.STATE_TRANSFER.getCode() ? frame.size() : 0;
            transferredBlockBytes += code == GroupChannel.BLOCK_TRANSFER.getCode() ? frame.size() : 0;
            return dropsRaftMessages && code == GroupChannel.RAFT.getCode() && target.equals(receiver.getMachine());
        }
        if (code == GroupChannel.RAFT.getCode()) {
            maxReportedArchivedHeight = Math.max(
                    maxReportedArchivedHeight,
                    Protobufs.parseTrusted(RaftEnvelope.parser(), frame.substring(1), "frame")
                            .getArchivedHeight());
        } else if (code == GroupChannel.STATE_TRANSFER.getCode()) {
            StateRequest request = Protobufs.parseTrusted(StateTraffic.parser(), frame.substring(1), "frame")
                    .getRequest();
            StateQuery query = request.getQuery();
            lookups.add(query.getLookup().getKeysList());
            if (dropsLaterChunks && request.getOffset() > 0) {
                droppedChunkCount++;
                return true;
            }
            if (silentSource != null && target.equals(silentSource.getMachine())) {
                return true;
            }
            if (query.getScan().getLimit() == Integer.MAX_VALUE) {
                lastScannedMachine = target;
            }
            return (dropsPackRequests && query.hasFirstPackNumber())
                    || (dropsScans && query.hasScan())
                    || (dropsCopyFromFirstSource
                            && query.getScan().getLimit() == Integer.MAX_VALUE
                            && target.equals(sources.getFirst().getMachine()));
        } else if (code == GroupChannel.BLOCK_TRANSFER.getCode()) {
            TransferRequest request = Protobufs.parseTrusted(TransferTraffic.parser(), frame.substring(1), "frame")
                    .getRequest();
            fetchRequestCount +=
                    request.getPurpose() == TransferPurpose.TRANSFER_PURPOSE_EXECUTE && request.getFirstHeight() > 0
                            ? 1
                            : 0;
            return dropsRepairRequests && request.getPurpose() == TransferPurpose.TRANSFER_PURPOSE_REPAIR;
        }
        return false;
    }
}
