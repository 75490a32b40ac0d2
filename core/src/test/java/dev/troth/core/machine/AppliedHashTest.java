package dev.troth.core.machine;

import static dev.troth.core.machine.Requests.DEADLINE;
import static dev.troth.core.machine.Requests.createFirm;
import static dev.troth.core.machine.Requests.createRoundTerms;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.troth.core.rules.Rules;
import dev.troth.ledger.Protobufs;
import dev.troth.ledger.VerificationException;
import dev.troth.ledger.hash.AppliedHasher;
import dev.troth.ledger.hash.Hashes;
import dev.troth.proto.Applied;
import dev.troth.proto.RoundEvent;
import dev.troth.proto.StreamMessage;
import java.util.List;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

/** East's pledges are called in full, called in part, retained as standby and released. The home has the fifth. */
class AppliedHashTest extends Scenario {
    AppliedHashTest() {
        super(Rules.NEWEST);
    }

    @BeforeEach
    void submitPledges() {
        putResources(1_000, "home:plant", "east:plant");
        openRound("home:r", createRoundTerms(15).setCapKw(15).setStandbyKw(10));
        submitAccepted("home:r", "full", createFirm("east:plant", 10).setPricePerMwh(1));
        submitAccepted(
                "home:r", "part", createFirm("east:plant", 10).setPricePerMwh(2).setMinKw(1));
        submitAccepted(
                "home:r",
                "standby",
                createFirm("east:plant", 10).setPricePerMwh(3).setStandby(true));
        submitAccepted("home:r", "surplus", createFirm("east:plant", 10).setPricePerMwh(4));
        submitAccepted("home:r", "own", createFirm("home:plant", 10).setPricePerMwh(5));
    }

    @Test
    void certifiesEachPledgeToAHomeThatHasStoredTheRound() throws VerificationException {
        federation.runUntil(DEADLINE);
        federation.storeCheckpoints();

        federation.runFor(1_000);

        assertThat(listApplied()).hasSize(2).last().satisfies(applied -> {
            assertThat(applied.getPledgesHash()).isEqualTo(hashPledges(5));
            assertThat(applied.getCommittedList()).isEmpty();
        });
        federation.runUntil(createRoundTerms(15).getWindow().getEndMillis());
        Promises.checkReplay(federation, federation.getOrganization("home"), "home:r");
        assertThat(Promises.checkHistory(federation, UnaryOperator.identity()).violations())
                .isEmpty();
    }

    static Stream<Arguments> listCorruptions() {
        return Stream.of(
                createCorruption("pledges_hash contradicts", applied -> applied.setPledgesHash(hashPledges(6))),
                createCorruption("pledges_hash contradicts", Applied.Builder::clearPledgesHash),
                createCorruption("outcome_hash is not", applied -> applied.setOutcomeHash(Hashes.ZERO)),
                createCorruption("lists pledges", applied -> applied.addReleased(4)),
                createCorruption("unissued has number=3", applied -> applied.addUnissued(3)),
                createCorruption(
                        "unissued has number=1",
                        applied -> applied.addUnissued(2).addUnissued(1)),
                createCorruption("not a pledge of the sender", applied -> applied.addUnissued(5)));
    }

    @ParameterizedTest
    @MethodSource("listCorruptions")
    void refusesAnAppliedThatContradictsTheOutcome(String reason, UnaryOperator<Applied.Builder> corruption) {
        federation.corruptBatches(batch -> batch.stream()
                .map(bytes -> {
                    StreamMessage message = Protobufs.parseTrusted(StreamMessage.parser(), bytes, "message");
                    return message.hasApplied()
                            ? message.toBuilder()
                                    .setApplied(corruption.apply(message.getApplied().toBuilder()))
                                    .build()
                                    .toByteString()
                            : bytes;
                })
                .toList());

        federation.runUntil(DEADLINE + 1_000);

        assertThat(federation.getOrganization("home").listInvalidMessageReasons())
                .singleElement()
                .asString()
                .contains(reason);
        assertThat(getRound("home:r").getWaitingForList()).containsExactly("east");
    }

    private static Arguments createCorruption(String reason, UnaryOperator<Applied.Builder> corruption) {
        return Arguments.of(reason, corruption);
    }

    private static ByteString hashPledges(long partialKw) {
        AppliedHasher hasher = new AppliedHasher();
        hasher.addPledge(1, 10, /* isStandby= */ false);
        hasher.addPledge(2, partialKw, /* isStandby= */ false);
        hasher.addPledge(3, 0, /* isStandby= */ true);
        hasher.addPledge(4, 0, /* isStandby= */ false);
        return hasher.finish();
    }

    private List<Applied> listApplied() {
        return federation.getOrganization("home").listRoundEvents("home:r").stream()
                .map(event -> event.getRound())
                .filter(RoundEvent::hasApplied)
                .map(RoundEvent::getApplied)
                .toList();
    }
}
