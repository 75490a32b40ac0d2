package dev.troth.core.machine;

import static dev.troth.core.machine.Requests.ADMIN;
import static dev.troth.core.machine.Requests.AGENT;
import static dev.troth.core.machine.Requests.DEADLINE;
import static dev.troth.core.machine.Requests.createFirm;
import static dev.troth.core.machine.Requests.createPut;
import static dev.troth.core.machine.Requests.createResourceTerms;
import static dev.troth.core.machine.Requests.createResponse;
import static dev.troth.core.machine.Requests.createRoundTerms;
import static dev.troth.core.machine.Requests.createSubmit;
import static dev.troth.core.machine.Requests.requirePledge;
import static dev.troth.proto.EffectResponse.EFFECT_RESPONSE_DECLINED;
import static dev.troth.proto.NoticeReason.NOTICE_REASON_CONDITION_LOST;
import static dev.troth.proto.NoticeReason.NOTICE_REASON_DECLINED;
import static dev.troth.proto.NoticeReason.NOTICE_REASON_TARGET_LOST;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.troth.core.rules.Rules;
import dev.troth.ledger.VerificationException;
import dev.troth.proto.Condition;
import dev.troth.proto.Effect;
import dev.troth.proto.EffectNotice;
import dev.troth.proto.NoticeReason;
import dev.troth.proto.Pledge;
import dev.troth.proto.PledgeTerms;
import dev.troth.proto.ResourceTerms;
import dev.troth.protocol.Identifiers;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** West evaluates its own conditions after its declines, while it cannot reach the home. */
class RandomOwnDeclineTest {
    private static final int SEED_COUNT = Math.max(200, Integer.getInteger("troth.core.seeds", 0));
    private static final String ROUND = "home:peak";
    private static final List<String> RESOURCE_IDS =
            List.of("west:r0", "west:r1", "west:r2", "west:r3", "east:r0", "east:r1");
    private static final List<String> PLEDGE_IDS = IntStream.range(0, 12)
            .mapToObj(index -> (index < 8 ? "west:p" : "east:p") + index)
            .toList();

    @Test
    void findsTheSameLossesAsTheCheckerForEveryKindOfCondition() {
        List<EffectNotice> notices = new ArrayList<>();
        for (long seed = 0; seed < SEED_COUNT; seed++) {
            var random = new SplittableRandom(seed);
            TestFederation federation = openRound(random, random.nextInt(3) == 0 ? random.nextInt(10, 30) : 0);
            submitPledges(federation, random);
            // The first declines cross the Outcome, and the second ones follow the effects.
            for (long healMillis : List.of(DEADLINE + 5_000, DEADLINE + 15_000)) {
                federation.isolate("home", healMillis);
                federation.runUntil(healMillis - 2_000);
                declineEffect(federation, choose(random, PLEDGE_IDS));
                declineEffect(federation, choose(random, PLEDGE_IDS));
                checkDirectDependentsAreNotified(federation.getOrganization("west"));
                notices.addAll(federation.getOrganization("west").notices);
                federation.runUntil(healMillis + 5_000);
            }
            federation.runFor(60_000);
            try {
                Promises.checkAll(federation);
            } catch (AssertionError | VerificationException e) {
                throw new AssertionError("seed=" + seed, e);
            }
        }

        assertThat(notices)
                .filteredOn(notice -> notice.getReason() == NOTICE_REASON_CONDITION_LOST)
                .extracting(EffectNotice::getIssued)
                .contains(true, false);
    }

    @Test
    void checkerRejectsALossThatOnlyALaterDeclineJustifies() throws VerificationException {
        TestFederation federation = openRound(new SplittableRandom(0), /* capKw= */ 0);
        federation.execute("west", ADMIN, createPut("west:plant", createResourceTerms(100)));
        submitPledge(federation, "required", createFirm("west:plant", 1));
        submitPledge(federation, "optional", createFirm("west:plant", 1));
        submitPledge(federation, "dependent", createFirm("west:plant", 1).setCondition(requirePledge("west:required")));
        federation.runUntil(DEADLINE + 1_000);
        RecordedBlocks blocks = federation.getOrganization("west").blocks;
        int unchangedCount = blocks.getBlockCount();
        declineEffect(federation, "west:required");
        declineEffect(federation, "west:optional");
        federation.runFor(60_000);
        Promises.checkAll(federation);

        // The names have the same length, so swapping them keeps the encoding valid.
        blocks.replaceEvents(
                unchangedCount,
                events -> ByteString.copyFrom(
                        events.toString(ISO_8859_1)
                                .replace("required", "REQUIRED")
                                .replace("optional", "required")
                                .replace("REQUIRED", "optional"),
                        ISO_8859_1));

        assertThat(Promises.checkHistory(federation, UnaryOperator.identity()).violations())
                .anyMatch(violation -> violation.detail().startsWith("west:dependent was logged as lost"));
    }

    private static void checkDirectDependentsAreNotified(TestOrganization owner) {
        Map<String, NoticeReason> cancellations = new HashMap<>();
        owner.notices.stream()
                .filter(notice -> notice.getReason() != NOTICE_REASON_TARGET_LOST)
                .forEach(notice -> cancellations.put(notice.getEffectId(), notice.getReason()));
        for (Effect effect : owner.listEffects()) {
            Pledge pledge = owner.query(queries ->
                    queries.getPledge(Identifiers.getName(effect.getId())).toProto());
            if (cancellations.get(pledge.getTerms().getCondition().getRequiresPledge()) == NOTICE_REASON_DECLINED) {
                assertThat(cancellations).containsKey(effect.getId());
            }
        }
    }

    private static TestFederation openRound(SplittableRandom random, long capKw) {
        var federation = new TestFederation(random.nextLong(), Rules.NEWEST, "home", "east", "west");
        for (String resourceId : RESOURCE_IDS) {
            ResourceTerms.Builder terms =
                    createResourceTerms(100).setZone(choose(random, List.of("coast", "coast", "")));
            if (random.nextInt(5) == 0) {
                terms.setProduct("line");
            }
            federation.execute(Identifiers.getOrganizationId(resourceId), ADMIN, createPut(resourceId, terms));
        }
        federation.openRound(ROUND, createRoundTerms(1).setCapKw(capKw).setConfirmFirmPledges(false));
        federation.runFor(100);
        return federation;
    }

    private static void submitPledges(TestFederation federation, SplittableRandom random) {
        for (String pledgeId : PLEDGE_IDS) {
            String ownerId = Identifiers.getOrganizationId(pledgeId);
            PledgeTerms.Builder terms = createFirm(
                            choose(random, Promises.filter(RESOURCE_IDS, id -> id.startsWith(ownerId))),
                            random.nextInt(2, 6))
                    .setMinKw(random.nextInt(2))
                    .setPricePerMwh(random.nextInt(4));
            if (random.nextInt(5) < 3) {
                terms.setCondition(drawCondition(random, /* depth= */ 2));
            }
            String name = Identifiers.getName(pledgeId);
            submitPledge(federation, name, terms);
            if (random.nextInt(6) == 0) {
                federation.runFor(100);
                submitPledge(
                        federation,
                        name + "-replacement",
                        terms.setKw(random.nextInt(2, 6)).setReplaces(pledgeId));
            }
        }
        federation.runFor(100);
    }

    private static Condition drawCondition(SplittableRandom random, int depth) {
        Condition.Builder condition = Condition.newBuilder();
        switch (random.nextInt(depth == 0 ? 5 : 8)) {
            case 0 -> condition.setTotalAtLeastKw(random.nextInt(5, 30));
            case 1 -> condition.setParticipantsAtLeast(random.nextInt(2, 6));
            case 2 -> condition.getZoneTotalAtLeastBuilder().setZone("coast").setKw(random.nextInt(3, 20));
            case 3 ->
                condition.setRequiresResource(choose(random, RESOURCE_IDS)).setMinKw(random.nextInt(6));
            case 4 -> condition.setRequiresPledge(choose(random, PLEDGE_IDS)).setMinKw(choose(random, List.of(0, 3)));
            default -> {
                condition.getAtLeastBuilder().setCount(random.nextInt(1, 3));
                for (int index = 0; index < 3; index++) {
                    condition.getAtLeastBuilder().addConditions(drawCondition(random, depth - 1));
                }
            }
        }
        return condition.build();
    }

    private static void submitPledge(TestFederation federation, String name, PledgeTerms.Builder terms) {
        federation.execute(Identifiers.getOrganizationId(terms.getResource()), AGENT, createSubmit(ROUND, name, terms));
    }

    private static void declineEffect(TestFederation federation, String pledgeId) {
        federation.execute(
                Identifiers.getOrganizationId(pledgeId), AGENT, createResponse(pledgeId, EFFECT_RESPONSE_DECLINED));
    }

    private static <T> T choose(SplittableRandom random, List<T> options) {
        return options.get(random.nextInt(options.size()));
    }
}
