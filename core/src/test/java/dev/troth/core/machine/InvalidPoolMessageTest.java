package dev.troth.core.machine;

import static dev.troth.core.machine.Requests.DEADLINE;
import static dev.troth.core.machine.Requests.createRoundTerms;
import static dev.troth.core.machine.Requests.createShared;
import static dev.troth.proto.RoundStatus.ROUND_STATUS_CLOSING;
import static dev.troth.proto.RoundStatus.ROUND_STATUS_FINALIZED;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.troth.core.pool.Profile;
import dev.troth.core.rules.Rules;
import dev.troth.ledger.Protobufs;
import dev.troth.proto.PoolReport;
import dev.troth.proto.PoolRequest;
import dev.troth.proto.PowerLimit;
import dev.troth.proto.PowerProfile;
import dev.troth.proto.StreamMessage;
import dev.troth.proto.Window;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** A faulty peer's message about one pool is logged as invalid, and does not affect the message's other pools. */
class InvalidPoolMessageTest extends Scenario {
    private static final Window WINDOW = createRoundTerms(1).getWindow();

    record Defect<T>(String expectedReason, Consumer<T> rewrite) {}

    InvalidPoolMessageTest() {
        super(Rules.VERSION_6);
    }

    @BeforeEach
    void openRounds() {
        putResources(40, "east:battery", "east:pump");
        openRound("home:a", createRoundTerms(40));
        openRound("home:b", createRoundTerms(40));
        submitAccepted("home:a", "a", createShared("east:battery", 40));
        submitAccepted("home:b", "b", createShared("east:pump", 40));
    }

    static Stream<Defect<PoolRequest.Builder>> listRequestDefects() {
        return Stream.of(
                new Defect<>("not the receiver's", request -> request.setResource("unknown")),
                new Defect<>("releases more", request -> request.setReleased(createProfile(1))),
                new Defect<>(
                        "requested", request -> request.getRequestedBuilder().addKw(5)),
                new Defect<>(
                        "requested", request -> request.getRequestedBuilder().setKw(0, -1)));
    }

    static Stream<Defect<PoolReport.Builder>> listReportDefects() {
        return Stream.of(
                new Defect<>("granted", report -> report.getGrantedBuilder().clearBoundariesMillis()),
                new Defect<>("holder_ids", report -> report.addHolderIds("not an id")),
                new Defect<>(
                        "attainable",
                        report -> report.getAttainableBuilder().addPower(PowerLimit.getDefaultInstance())));
    }

    @ParameterizedTest
    @MethodSource("listRequestDefects")
    void ownerRejectsOnlyTheInvalidRequest(Defect<PoolRequest.Builder> defect) {
        rewriteMessages(message -> {
            if (message.getPoolRequests().getRequestsCount() == 2) {
                defect.rewrite().accept(message.getPoolRequestsBuilder().getRequestsBuilder(0));
            }
        });

        checkOnlyTheSecondRoundFinalizes("east", defect.expectedReason());
    }

    @ParameterizedTest
    @MethodSource("listReportDefects")
    void homeRejectsOnlyTheInvalidReport(Defect<PoolReport.Builder> defect) {
        rewriteMessages(message -> {
            if (message.getPoolReports().getReportsCount() == 2) {
                defect.rewrite().accept(message.getPoolReportsBuilder().getReportsBuilder(0));
            }
        });

        checkOnlyTheSecondRoundFinalizes("home", defect.expectedReason());
    }

    /** The home reads 80 kW without a limit, so it commits the battery twice. */
    @Test
    void ownerRejectsTheOutcomeThatOverdrawsAPool() {
        openRound("home:c", createRoundTerms(40));
        submitAccepted("home:c", "c", createShared("east:battery", 40));
        rewriteMessages(message -> {
            if (message.getPoolReports().getReportsCount() > 0
                    && message.getPoolReports().getReports(0).getResource().equals("battery")) {
                message.getPoolReportsBuilder()
                        .getReportsBuilder(0)
                        .clearAvailable()
                        .clearAttainable()
                        .setGranted(createProfile(80));
            }
        });

        federation.runUntil(DEADLINE + 1_000);

        assertThat(getRound("home:c").getStatus()).isEqualTo(ROUND_STATUS_FINALIZED);
        assertThat(federation.getOrganization("east").listInvalidMessageReasons())
                .anyMatch(reason -> reason.contains("beyond granted_kw=0"));
        assertThat(listEffects("east")).extracting(effect -> effect.getId()).containsExactly("east:a", "east:b");
    }

    /** The home counts the kW of an outcome that the owner has rejected, so its {@code complete} must not free them. */
    @Test
    void ownerKeepsTheGrantOfARejectedOutcome() {
        rewriteMessages(message -> {
            if (message.hasClosureEntry()) {
                message.getClosureEntryBuilder().setDispositions(ByteString.copyFrom(new byte[] {-1, -1, -1}));
            }
        });

        federation.runUntil(DEADLINE + 1_000);

        assertThat(federation.getOrganization("east").listInvalidMessageReasons())
                .isNotEmpty();
        assertThat(listEffects("east")).isEmpty();
        assertThat(getResource("east:battery").getEscrowList()).anyMatch(interval -> interval.getLockedKw() == 40);
    }

    private void checkOnlyTheSecondRoundFinalizes(String receiverId, String expectedReason) {
        federation.runUntil(DEADLINE + 1_000);

        assertThat(federation.getOrganization(receiverId).listInvalidMessageReasons())
                .anyMatch(reason -> reason.contains(expectedReason));
        assertThat(getRound("home:a").getStatus()).isEqualTo(ROUND_STATUS_CLOSING);
        assertThat(getRound("home:b").getStatus()).isEqualTo(ROUND_STATUS_FINALIZED);
    }

    private void rewriteMessages(Consumer<StreamMessage.Builder> rewrite) {
        federation.corruptBatches(batch -> batch.stream()
                .map(bytes -> {
                    StreamMessage.Builder message =
                            Protobufs.parseTrusted(StreamMessage.parser(), bytes, "message").toBuilder();
                    if (!message.hasPoolRequests() && !message.hasPoolReports() && !message.hasClosureEntry()) {
                        return bytes;
                    }
                    rewrite.accept(message);
                    return message.build().toByteString();
                })
                .toList());
    }

    private static PowerProfile createProfile(long kw) {
        return Profile.of(WINDOW, kw).toProto();
    }
}
