package dev.troth.core.machine;

import static dev.troth.core.machine.Requests.AGENT;
import static dev.troth.core.machine.Requests.DEADLINE;
import static dev.troth.core.machine.Requests.OPERATOR;
import static dev.troth.core.machine.Requests.createEnd;
import static dev.troth.core.machine.Requests.createFirm;
import static dev.troth.core.machine.Requests.createResponse;
import static dev.troth.core.machine.Requests.createRoundTerms;
import static dev.troth.core.machine.Requests.requirePledge;
import static dev.troth.proto.EffectResponse.EFFECT_RESPONSE_ACKNOWLEDGED;
import static dev.troth.proto.EffectResponse.EFFECT_RESPONSE_DECLINED;
import static org.assertj.core.api.Assertions.assertThat;

import dev.troth.ledger.VerificationException;
import dev.troth.proto.Command;
import dev.troth.proto.Effect;
import dev.troth.proto.PledgeTerms;
import dev.troth.proto.Window;
import dev.troth.protocol.Identifiers;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Test;

/**
 * One round whose conditions link its effects and its standby. Unlike in {@link ContingencyWorkload}, agents acknowledge
 * at once, acknowledgements expire, and each pause coincides with a decline or a stand-down.
 */
class RandomStandbyTest {
    private static final String ROUND = "home:r";
    private static final List<String> OWNER_IDS = List.of("home", "east", "west", "north");
    private static final long END_MILLIS = DEADLINE + 60_000;
    private static final long POLL_INTERVAL_MILLIS = 50;

    @Test
    void keepsEveryPromiseWhileCallsWaitForOwners() {
        Seeds.checkAll(100, seed -> {
            var workload = new Workload(seed);
            workload.decideRound();
            workload.runWindow();
            workload.checkPromises();
        });
    }

    private static final class Workload extends Scenario {
        private final SplittableRandom random;
        private final List<String> primaryIds = new ArrayList<>();
        private final Set<String> seenEffectIds = new HashSet<>();

        Workload(long seed) {
            random = new SplittableRandom(seed);
        }

        void decideRound() {
            OWNER_IDS.forEach(ownerId -> putResources(5_000, Identifiers.join(ownerId, "plant")));
            openRound(
                    ROUND,
                    createRoundTerms(random.nextBoolean() ? 100 : 160)
                            .setCapKw(160)
                            .setMaxKw(random.nextInt(4) == 0 ? 0 : random.nextInt(300, 550))
                            .setStandbyKw(2_000)
                            .setWindow(Window.newBuilder()
                                    .setStartMillis(DEADLINE + (random.nextBoolean() ? 1_000 : 20_000))
                                    .setEndMillis(END_MILLIS)));
            for (long kw : List.of(100L, 10L, 10L)) {
                primaryIds.add(submitToRandomOwner("primary" + primaryIds.size(), createFirm("", kw)));
            }
            for (int index = 0; index < 4; index++) {
                PledgeTerms.Builder standby = createFirm("", 100L * random.nextInt(1, 4))
                        .setPricePerMwh(random.nextInt(1, 5))
                        .setStandby(true);
                if (random.nextInt(3) == 0) {
                    standby.setCondition(requirePledge(choose(primaryIds)));
                }
                String standbyId = submitToRandomOwner("standby" + index, standby);
                PledgeTerms.Builder dependent = createFirm("", 10);
                dependent
                        .getConditionBuilder()
                        .getAnyOfBuilder()
                        .addConditions(requirePledge(primaryIds.get(random.nextInt(5) == 0 ? 2 : 1)))
                        .addConditions(requirePledge(standbyId));
                submitToRandomOwner("dependent" + index, dependent);
            }
            runAgentsUntil(DEADLINE + 1_000);
        }

        void runWindow() {
            for (int count = random.nextInt(1, 4); count > 0; count--) {
                runAgentsUntil(federation.getTimeMillis() + random.nextInt(2_000, 12_000));
                federation.pause(
                        choose(OWNER_IDS), federation.getTimeMillis() + choose(List.of(0, 600, 900, 900, 7_000)));
                String effectId = random.nextBoolean() ? primaryIds.get(1) : choose(primaryIds);
                execute(effectId, createResponse(effectId, EFFECT_RESPONSE_DECLINED));
            }
            runAgentsUntil(END_MILLIS - 15_000);
            for (int count = random.nextInt(3); count > 0; count--) {
                federation.execute("home", OPERATOR, createEnd(ROUND, END_MILLIS - 12_000 + 4_000L * count));
                federation.runFor(REPLY_MILLIS);
                federation.pause(choose(OWNER_IDS), END_MILLIS + random.nextInt(-5_000, 5_000));
            }
            federation.runUntil(END_MILLIS + 60_000);
        }

        void checkPromises() throws VerificationException {
            Promises.checkTimersEnd(federation);
            assertThat(Promises.checkHistory(federation, UnaryOperator.identity())
                            .violations())
                    .isEmpty();
            Promises.checkReplay(federation, federation.getOwner(ROUND), ROUND);
            assertThat(getRound(ROUND).getSettled()).isTrue();
            assertThat(getRound(ROUND).getPledgesList())
                    .filteredOn(pledge -> pledge.getId().startsWith("home:"))
                    .allSatisfy(pledge -> assertThat(pledge)
                            .isEqualTo(getPledge(pledge.getId()).toBuilder()
                                    .clearStandDownAtMillis()
                                    .build()));
        }

        private String submitToRandomOwner(String name, PledgeTerms.Builder terms) {
            String ownerId = choose(OWNER_IDS);
            submitAccepted(ROUND, name, terms.setResource(Identifiers.join(ownerId, "plant")));
            return Identifiers.join(ownerId, name);
        }

        private void runAgentsUntil(long endMillis) {
            while (federation.getTimeMillis() < endMillis) {
                federation.runFor(POLL_INTERVAL_MILLIS);
                OWNER_IDS.stream()
                        .flatMap(ownerId -> listEffects(ownerId).stream())
                        .map(Effect::getId)
                        .filter(effectId -> seenEffectIds.add(effectId) && random.nextInt(12) > 0)
                        .toList()
                        .forEach(this::acknowledgeEffect);
            }
        }

        private void acknowledgeEffect(String effectId) {
            Command.Builder command = createResponse(effectId, EFFECT_RESPONSE_ACKNOWLEDGED).toBuilder();
            command.getRespondToEffectBuilder().setInstance("a").setValidForMillis(random.nextInt(4) == 0 ? 2_000 : 0);
            execute(effectId, command.build());
        }

        private void execute(String effectId, Command command) {
            federation.execute(Identifiers.getOrganizationId(effectId), AGENT, command);
        }

        private <T> T choose(List<T> options) {
            return options.get(random.nextInt(options.size()));
        }
    }
}
