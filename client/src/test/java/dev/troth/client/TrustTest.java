package dev.troth.client;

import static dev.troth.client.DefiniteResultTest.certifyAcceptance;
import static dev.troth.client.TrothClient.await;
import static dev.troth.client.TwoReplicaFixture.catchError;
import static dev.troth.client.TwoReplicaFixture.createPledge;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import dev.troth.ledger.key.MembershipChallenge;
import dev.troth.ledger.key.SigningKey;
import dev.troth.proto.BlockHeader;
import dev.troth.proto.Certificate;
import dev.troth.proto.Federation;
import dev.troth.proto.KeySet;
import dev.troth.proto.MembershipProof;
import dev.troth.proto.Organization;
import io.grpc.Status;
import io.netty.pkitesting.CertificateBuilder;
import io.netty.pkitesting.X509Bundle;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Epoch 0 has the replicas 0, 1 and 2. In epoch 1, replica 3 has replaced replica 0. */
@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class TrustTest {
    private final Random random = new Random(2);
    private final List<SigningKey> keys =
            Stream.generate(() -> SigningKey.generate(random)).limit(4).toList();
    private final List<FakeReplica> replicas = new ArrayList<>();
    private final ManualClock clock = new ManualClock();
    private X509Bundle authority;
    private FakeReplica removed;

    @TempDir
    private Path stateDirectory;

    @BeforeEach
    void startReplicas() throws Exception {
        authority = TwoReplicaFixture.createAuthority();
        for (int index = 0; index < keys.size(); index++) {
            replicas.add(new FakeReplica(new CertificateBuilder()
                    .subject("O=org-01, CN=replica-" + index)
                    .addSanIpAddress("127.0.0.1")
                    .buildIssuedBy(authority)));
            serveProof(index, 1, 1, 2);
        }
        removed = replicas.getFirst();
    }

    @AfterEach
    void stopReplicas() throws InterruptedException {
        for (FakeReplica replica : replicas) {
            replica.kill();
        }
    }

    @Test
    void requiresTheFederationFileAndOneOrganizationOfIt() {
        var builder =
                TrothClient.newBuilder().setUrls(List.of("https://127.0.0.1:1")).setToken("secret");

        assertThatThrownBy(builder::build).hasMessageContaining("call setFederation");
        assertThatThrownBy(builder.setFederation(createFederation())::build)
                .hasMessageContaining("call setOrganization");
        assertThatThrownBy(builder.setOrganization("org-09")::build).hasMessageContaining("organizationId=org-09");
    }

    @Test
    void rejectsAReceiptUnderKeysThatItsOnlyReplicaReports() {
        var impostor = new FakeHome();
        replicas.get(1).federationHandler = impostor::createFederation;
        replicas.get(1).pledgeHandler = request -> certifyAcceptance(impostor, request);
        try (var client = newBuilder(1).build()) {
            assertThatThrownBy(() -> await(client.submitPledge(createPledge(1))))
                    .isInstanceOf(UnknownResultException.class)
                    .hasMessageContaining("does not verify");
        }
    }

    @Test
    void sendsNoTokenToARemovedReplicaThatAttestsItsOldEpochTwice() {
        serveProof(0, 0, 0, 0);
        assertRemovalIsDetected();
    }

    @Test
    void sendsNoTokenToARemovedReplicaThatReplaysAProof() {
        removed.membershipHandler = _ -> createProof("an-earlier-nonce", 0, 0, 1, 2);
        assertRemovalIsDetected();
    }

    @Test
    void sendsNoTokenToARemovedReplicaThatRelaysTheCurrentProof() {
        assertRemovalIsDetected();
    }

    @Test
    void sendsNoTokenToARemovedReplicaThatRelabelsTheCurrentAttestations() {
        removed.membershipHandler = request -> {
            var proof = createProof(request.getNonce(), 1, 1, 2).toBuilder().clearKeyHistory();
            proof.getAttestationsBuilderList()
                    .forEach(attestation -> attestation
                            .setEpoch(0)
                            .getSignatureBuilder()
                            .setMemberIndex(attestation.getSignature().getMemberIndex() + 1));
            return proof.build();
        };
        assertRemovalIsDetected();
    }

    @Test
    void sendsNoTokenToARemovedReplicaThatClaimsAnEarlierRelease() {
        runEarlierRelease(0);
        assertRemovalIsDetected();
    }

    /** It also shows an open fault: without a majority, even a status request fails at its timeout. */
    @Test
    @Tag("known-issue")
    void sendsNoTokenWhileOnlyAMinorityAnswers() throws InterruptedException {
        serveProof(0, 0, 0);
        replicas.get(1).membershipHandler = replicas.get(2).membershipHandler = _ -> {
            throw Status.UNAVAILABLE.asRuntimeException();
        };
        try (var client = newBuilder(0).setTimeout(ManualClock.CALL_TIMEOUT).build()) {
            var status = client.getStatus();
            clock.expireCallAfterARetry();

            assertThat(catchError(status).getMessage()).contains("the token was not sent", "only 1 of the 3 members");
        }
        assertThat(removed.receivedAuthorizations).isEmpty();
    }

    @Test
    void namesTheMissingMajorityIfTheTimeoutElapsesDuringTheCheck() throws InterruptedException {
        var requests = new Semaphore(0);
        var released = new CompletableFuture<MembershipProof>();
        replicas.forEach(replica -> replica.membershipHandler = _ -> {
            requests.release();
            return released.join();
        });
        try (var client = newBuilder(0).setTimeout(ManualClock.CALL_TIMEOUT).build()) {
            var status = client.getStatus();
            requests.acquire();
            clock.callExpiry.join().run();

            assertThat(catchError(status).getMessage())
                    .contains("no majority confirms the members", removed.getUrl() + ": no answer");
        } finally {
            released.complete(MembershipProof.getDefaultInstance());
        }
    }

    @Test
    void remembersARemovalInItsNextProcess() {
        assertRemovalIsRemembered();
    }

    private void assertRemovalIsRemembered() {
        assertServedBy(1);
        serveProof(0, 0, 0, 1);

        try (var client = newBuilder(0).build()) {
            assertThatThrownBy(() -> await(client.getStatus()))
                    .hasMessageContaining("org-01:replica-0 has been removed");
        }
        assertThat(removed.receivedAuthorizations).isEmpty();
    }

    @Test
    void namesItsStoredHistoryIfTheOrganizationHasLostThatEpoch() {
        assertServedBy(1);
        IntStream.range(0, 4).forEach(index -> serveProof(index, 0, 0, 1));
        try (var client = newBuilder(1).build()) {
            assertThat(await(client.fetchMembership()).unconfirmedReason())
                    .contains("delete " + stateDirectory.resolve("key-history"));
        }
    }

    /** The lost epoch 1 had other keys than the one whose end the replicas send. */
    @Test
    void namesItsStoredHistoryIfTheOrganizationHasPassedTheLostEpoch() {
        assertServedBy(1);
        ByteString header = BlockHeader.newBuilder()
                .setFederationId("grid")
                .setOrganizationId("org-01")
                .setKeyEpoch(1)
                .build()
                .toByteString();
        replicas.forEach(replica ->
                replica.membershipHandler = request -> createProof(request.getNonce(), 2, 2, 3).toBuilder()
                        .addKeyHistory(certifyReplacement().toBuilder().setHeader(header))
                        .build());
        try (var client = newBuilder(1).build()) {
            assertThat(await(client.fetchMembership()).unconfirmedReason())
                    .contains("delete " + stateDirectory.resolve("key-history"));
        }
    }

    @Test
    void replacesADamagedStoredEpoch() throws IOException {
        assertServedBy(1);
        try (Stream<Path> files = Files.walk(stateDirectory)) {
            Files.writeString(files.filter(Files::isRegularFile).findFirst().orElseThrow(), "{");
        }

        assertRemovalIsRemembered();
    }

    @Test
    void sendsNoTokenWithoutAWritableStateDirectoryUnlessOptedOut() throws IOException {
        stateDirectory = Files.createFile(stateDirectory.resolve("regular-file"));
        IntStream.range(0, 3).forEach(index -> serveProof(index, 0, 0, 1));

        try (var client = newBuilder(1).disableReceiptVerification().build();
                PledgeStream stream = client.openPledgeStream()) {
            assertThatThrownBy(() -> await(client.submitPledge(createPledge(1))))
                    .isNotInstanceOf(UnknownResultException.class)
                    .hasMessageContainingAll("cannot store the key history", "regular-file", "allowUnwritableState");
            assertThat(stream.submit(createPledge(1)).join().error().getMessage())
                    .contains("cannot store the key history");
        }
        assertThat(replicas.get(1).receivedAuthorizations).isEmpty();
        try (var client = newBuilder(1).allowUnwritableState().build()) {
            assertThat(await(client.getStatus()).getReady()).isTrue();
        }
    }

    @Test
    void sendsNoTokenUntilAnEpochEndIsStored() throws IOException {
        assertServedBy(1);
        Path epochFile;
        try (Stream<Path> files = Files.walk(stateDirectory)) {
            epochFile = files.filter(Files::isRegularFile).findFirst().orElseThrow();
        }
        Files.delete(epochFile);
        Path obstacle = Files.createDirectories(epochFile.resolve("obstacle"));

        try (var client = newBuilder(2).build()) {
            assertThatThrownBy(() -> await(client.getStatus())).hasMessageContaining("cannot store the key history");
            assertThat(replicas.get(2).receivedAuthorizations).isEmpty();
            Files.delete(obstacle);
            Files.delete(epochFile);
            assertThat(await(client.getStatus()).getReady()).isTrue();
        }
        assertThat(epochFile).isRegularFile();
    }

    @Test
    void combinesTheAttestationsOfReplicasThatCannotReachEachOther() {
        IntStream.range(1, 4).forEach(index -> serveProof(index, 1, index));
        serveProof(0, 0, 0);
        assertServedBy(3);
    }

    @Test
    void asksTheOtherReplicasWhileTheFirstIsPaused() {
        replicas.get(1).paused = true;
        try (var client = newBuilder(1).build()) {
            assertThat(await(client.fetchMembership()).isConfirmed()).isTrue();
        }
    }

    @Test
    void failsOverWithoutAnotherProof() throws InterruptedException {
        var requestCount = new AtomicInteger();
        replicas.forEach(replica -> replica.membershipHandler = request -> {
            requestCount.addAndGet((int) request.getKnownEpoch());
            return createProof(request.getNonce(), 1, 1, 2);
        });
        try (var client = newBuilder(1, 2).build()) {
            await(client.getStatus());
            replicas.get(1).kill();

            assertThat(await(client.getStatus()).getReady()).isTrue();
        }
        assertThat(requestCount).as("requests after the first proof").hasValue(0);
    }

    @Test
    void learnsOfARemovalOnceItsConfirmationHasExpiredAndNeverForgetsIt() {
        IntStream.range(0, 4).forEach(index -> serveProof(index, 0, 0, 1));
        try (var client = newBuilder(0).build()) {
            await(client.getStatus());
            IntStream.range(0, 4).forEach(index -> serveProof(index, 1, 1, 2));
            clock.advanceTime(MembershipGuard.VALIDITY);
            assertThat(catchError(client.withToken("later").getStatus()).getMessage())
                    .contains("has been removed");

            serveProof(0, 0, 0, 1);
            clock.advanceTime(MembershipGuard.VALIDITY);
            assertThat(catchError(client.withToken("later").getStatus()).getMessage())
                    .contains("has been removed");
        }
        assertThat(removed.receivedAuthorizations).containsOnly("Bearer secret");
    }

    @Test
    void delaysNoCallForARenewal() throws InterruptedException {
        var renewals = new Semaphore(0);
        var released = new CompletableFuture<MembershipProof>();
        try (var client = newBuilder(1).build()) {
            await(client.getStatus());
            replicas.forEach(replica -> replica.membershipHandler = _ -> {
                renewals.release();
                return released.join();
            });
            clock.advanceTime(MembershipGuard.RENEWAL_AGE);

            assertThat(await(client.getStatus()).getReady()).isTrue();
            renewals.acquire();
        } finally {
            released.complete(MembershipProof.getDefaultInstance());
        }
    }

    @Test
    void countsNoReplicaThatServesNoProof() {
        IntStream.range(0, 3).forEach(this::runEarlierRelease);
        try (var client = newBuilder(0).build()) {
            assertThat(await(client.fetchMembership()).unconfirmedReason()).contains("only 0 of the 3 members");
        }
    }

    @Test
    void prefersTheLaterKeySetOfAnotherUrlToAMajorityOfAnOldEpoch() {
        serveProof(0, 0, 0, 1);
        clock.suspendsShortTimeouts = true;
        try (var client = newBuilder(0, 2, 3).build()) {
            assertThat(await(client.getStatus()).getReady()).isTrue();
        }
        assertThat(removed.receivedAuthorizations).isEmpty();
    }

    @Test
    void waitsForASilentUrlOnlyUntilATimeoutAndOnlyInTheFirstCheck() {
        replicas.get(2).paused = true;
        try (var client = newBuilder(1, 2, 3).build()) {
            assertThat(await(client.getStatus()).getReady()).isTrue();
            clock.suspendsShortTimeouts = true;
            clock.advanceTime(MembershipGuard.VALIDITY);

            assertThat(await(client.getStatus()).getReady()).isTrue();
        }
    }

    @Test
    void waitsForASilentUrlForAFractionOfAShortCallTimeout() {
        replicas.get(2).paused = true;
        // Neither the call's timeout nor a wait of 150 ms or more elapses.
        clock.suspendsShortTimeouts = true;
        try (var client = newBuilder(1, 2, 3).setTimeout(Duration.ofMillis(250)).build()) {
            assertThat(client.getStatus())
                    .succeedsWithin(Duration.ofSeconds(60))
                    .returns(true, status -> status.getReady());
        }
    }

    /** It passes only while its fault exists: the first check does not know that the pool has found a URL silent. */
    @Test
    @Tag("known-issue")
    void waitsAgainForAFirstUrlThatHasBeenSilent() throws Exception {
        clock.suspendsShortTimeouts = true;
        // It accepts no connection, so no TLS handshake ends.
        try (var silentServer = new ServerSocket(0, 1_000, InetAddress.getLoopbackAddress());
                var client = newBuilder(1)
                        .setUrls(List.of(
                                "https://127.0.0.1:" + silentServer.getLocalPort(),
                                replicas.get(1).getUrl()))
                        .setFailoverTimeout(Duration.ofMillis(500))
                        .build()) {
            var status = client.getStatus();
            clock.advanceTimeUntil(CompletableFuture.anyOf(status, clock.otherUrlsExpiry));

            assertThat(clock.otherUrlsExpiry).isCompleted();

            clock.otherUrlsExpiry.join().run();
            clock.advanceTimeUntil(status);
            assertThat(await(status).getReady()).isTrue();
        }
    }

    /** It passes only while its fault exists: this state directory lacks epoch 1, and no URL that has it answers. See journal/sdk-trust-anchors.md. */
    @Test
    @Tag("known-issue")
    void sendsItsTokenToARemovedReplicaWithAMajorityOfAnOldEpoch() {
        serveProof(0, 0, 0, 1);
        replicas.get(1).paused = replicas.get(2).paused = true;
        assertServedBy(0);
    }

    private void assertRemovalIsDetected() {
        try (var alone = newBuilder(0).build();
                var client = newBuilder(0, 1)
                        .setStateDirectory(stateDirectory.resolve("second"))
                        .build();
                var streaming = newBuilder(0, 1)
                        .setStateDirectory(stateDirectory.resolve("third"))
                        .disableReceiptVerification()
                        .build();
                PledgeStream stream = streaming.openPledgeStream()) {
            assertThatThrownBy(() -> await(alone.getStatus()))
                    .hasMessageContaining("org-01:replica-0 has been removed");
            assertThat(await(client.getStatus()).getReady()).isTrue();
            assertThat(stream.submit(createPledge(1)).join().isAccepted()).isTrue();
        }
        assertThat(removed.receivedAuthorizations).isEmpty();
        assertThat(removed.receivedPledges).isEmpty();
    }

    private void assertServedBy(int index) {
        try (var client = newBuilder(index).build()) {
            assertThat(await(client.getStatus()).getReady()).isTrue();
        }
        assertThat(replicas.get(index).receivedAuthorizations).contains("Bearer secret");
    }

    private TrothClientBuilder newBuilder(int... replicaIndexes) {
        return TrothClient.newBuilder()
                .setFederation(createFederation())
                .setOrganization("org-01")
                .setUrls(IntStream.of(replicaIndexes)
                        .mapToObj(index -> replicas.get(index).getUrl())
                        .toList())
                .setStateDirectory(stateDirectory)
                .setScheduler(clock)
                .setFailoverTimeout(Duration.ofHours(1))
                .setToken("secret");
    }

    private void serveProof(int replicaIndex, int epoch, int... signerIndexes) {
        replicas.get(replicaIndex).membershipHandler = request -> createProof(request.getNonce(), epoch, signerIndexes);
    }

    private void runEarlierRelease(int replicaIndex) {
        replicas.get(replicaIndex).membershipHandler = _ -> {
            throw Status.UNIMPLEMENTED.asRuntimeException();
        };
    }

    private MembershipProof createProof(String nonce, int epoch, int... signerIndexes) {
        var proof = MembershipProof.newBuilder();
        if (epoch == 1) {
            proof.addKeyHistory(certifyReplacement());
        }
        for (int index : signerIndexes) {
            proof.addAttestationsBuilder()
                    .setEpoch(epoch)
                    .getSignatureBuilder()
                    .setMemberIndex(index - epoch)
                    .setSignature(
                            keys.get(index).signAttestation(new MembershipChallenge("grid", "org-01", nonce), epoch));
        }
        return proof.build();
    }

    private Certificate certifyReplacement() {
        ByteString header = BlockHeader.newBuilder()
                .setFederationId("grid")
                .setOrganizationId("org-01")
                .setHeight(5)
                .setNextKeySet(createKeySet(1))
                .build()
                .toByteString();
        var certificate = Certificate.newBuilder().setHeader(header);
        IntStream.of(1, 2)
                .forEach(index -> certificate
                        .addSignaturesBuilder()
                        .setMemberIndex(index)
                        .setSignature(keys.get(index).signHeader(header)));
        return certificate.build();
    }

    private KeySet createKeySet(int epoch) {
        var keySet = KeySet.newBuilder().setEpoch(epoch);
        IntStream.range(epoch, epoch + 3)
                .forEach(index -> keySet.addMembersBuilder()
                        .setId("replica-" + index)
                        .setUrl(replicas.get(index).getUrl())
                        .setPublicKey(keys.get(index).getPublicKey()));
        return keySet.build();
    }

    private Federation createFederation() {
        return Federation.newBuilder()
                .setId("grid")
                .setRulesVersion(3)
                .addOrganizations(Organization.newBuilder()
                        .setId("org-01")
                        .setCaCertificate(authority.getCertificatePEM())
                        .setKeySet(createKeySet(0)))
                .build();
    }

    /** Its time advances only on request. Retries and hedged requests run in real time, and no timeout elapses by itself. */
    private static final class ManualClock implements Scheduler {
        static final Duration CALL_TIMEOUT = Duration.ofHours(1);
        private static final Duration OTHER_URLS_TIMEOUT = Duration.ofMillis(300);

        private final CompletableFuture<Runnable> callExpiry = new CompletableFuture<>();
        private final CompletableFuture<Runnable> otherUrlsExpiry = new CompletableFuture<>();
        private final Semaphore retries = new Semaphore(0);
        private long nowNanos;

        /** Keeps a membership check from hedging, and from ending its wait for the other URLs. */
        volatile boolean suspendsShortTimeouts;

        @Override
        public synchronized long getNanos() {
            return nowNanos;
        }

        synchronized void advanceTime(Duration duration) {
            nowNanos += duration.toNanos();
        }

        void advanceTimeUntil(Future<?> future) throws InterruptedException {
            while (!future.isDone()) {
                Thread.sleep(25);
                advanceTime(Duration.ofMillis(25));
            }
        }

        void expireCallAfterARetry() throws InterruptedException {
            retries.acquire();
            callExpiry.join().run();
        }

        @Override
        public Future<?> scheduleTask(Runnable task, Duration delay) {
            if (delay.equals(CALL_TIMEOUT)) {
                callExpiry.complete(task);
            } else if (delay.equals(OTHER_URLS_TIMEOUT)) {
                otherUrlsExpiry.complete(task);
            } else if (delay.toMillis() < 50) {
                // Only a first backoff is shorter than the pool's check interval.
                retries.release();
            }
            return delay.toMillis() < (suspendsShortTimeouts ? 150 : 1_000)
                    ? SYSTEM.scheduleTask(task, delay)
                    : new CompletableFuture<>();
        }
    }
}
