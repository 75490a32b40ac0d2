package dev.troth.core.machine;

import static dev.troth.core.machine.Requests.ADMIN;
import static dev.troth.core.machine.Requests.AGENT;
import static dev.troth.core.machine.Requests.HOUR;
import static dev.troth.core.machine.Requests.OPERATOR;
import static dev.troth.core.machine.Requests.START;
import static dev.troth.core.machine.Requests.createCancel;
import static dev.troth.core.machine.Requests.createFirm;
import static dev.troth.core.machine.Requests.createPut;
import static dev.troth.core.machine.Requests.createResourceTerms;
import static dev.troth.core.machine.Requests.createResponse;
import static dev.troth.core.machine.Requests.createRoundTerms;
import static dev.troth.core.machine.Requests.createSubmit;
import static dev.troth.core.machine.Requests.createWindow;
import static dev.troth.core.machine.Requests.createWithdraw;
import static dev.troth.core.machine.Requests.requirePledge;
import static dev.troth.proto.EffectResponse.EFFECT_RESPONSE_ACKNOWLEDGED;
import static dev.troth.proto.EffectResponse.EFFECT_RESPONSE_DECLINED;
import static dev.troth.proto.Escrow.ESCROW_FIRM;
import static dev.troth.proto.Escrow.ESCROW_SHARED;

import dev.troth.core.rules.Rules;
import dev.troth.proto.CapacityStep;
import dev.troth.proto.Condition;
import dev.troth.proto.EffectResponse;
import dev.troth.proto.EnergyBudget;
import dev.troth.proto.PledgeTerms;
import dev.troth.proto.ResourceTerms;
import dev.troth.proto.RoundTerms;
import dev.troth.protocol.Identifiers;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;

/** Seeded, heavily contended traffic with every kind of command, and with partitions, pauses and leader changes. */
final class RandomWorkload {
    private static final String[] ORGANIZATION_IDS = {"a", "b", "c", "d"};

    private record Submission(String roundId, String name, PledgeTerms terms) {
        String getOrganizationId() {
            return Identifiers.getOrganizationId(terms.getResource());
        }

        String getId() {
            return Identifiers.join(getOrganizationId(), name);
        }
    }

    final TestFederation federation;
    private final SplittableRandom random;
    private final List<String> resourceIds = new ArrayList<>();
    private final List<String> roundIds = new ArrayList<>();
    private final List<Submission> submissions = new ArrayList<>();

    RandomWorkload(long seed) {
        this(seed, Rules.VERSION_1);
    }

    RandomWorkload(long seed, Rules initialRules) {
        random = new SplittableRandom(seed);
        federation = new TestFederation(random.nextLong(), initialRules, ORGANIZATION_IDS);
    }

    void run() {
        for (int index = random.nextInt(3, 9); index > 0; index--) {
            resourceIds.add(Identifiers.join(choose(List.of(ORGANIZATION_IDS)), "plant" + index));
            putResource(resourceIds.getLast());
        }
        long spreadMillis = choose(List.of(1, 100, 3_000));
        long graceMillis = choose(List.of(20, 100, 3_000));
        for (int index = random.nextInt(2, 10); index > 0; index--) {
            roundIds.add(Identifiers.join(choose(List.of(ORGANIZATION_IDS)), "round" + index));
            openRound(roundIds.getLast(), START + 2_000 + random.nextLong(spreadMillis), graceMillis);
        }
        while (federation.getTimeMillis() < START + 2_500 + spreadMillis) {
            federation.runFor(random.nextInt(50));
            performStep();
        }
        federation.runFor(HOUR / 2);
    }

    private void performStep() {
        int choice = random.nextInt(100);
        if (choice < 65 || submissions.isEmpty()) {
            String roundId = choose(roundIds);
            submit(new Submission(roundId, "p" + submissions.size(), createTerms(roundId)));
            return;
        }
        Submission earlier = choose(submissions);
        String organizationId = earlier.getOrganizationId();
        if (choice < 73) {
            PledgeTerms terms = earlier.terms().toBuilder()
                    .setKw(random.nextInt(10, 41))
                    .setReplaces(earlier.getId())
                    .build();
            submit(new Submission(earlier.roundId(), "p" + submissions.size(), terms));
        } else if (choice < 79) {
            federation.execute(organizationId, AGENT, createWithdraw(earlier.roundId(), earlier.name()));
        } else if (choice < 83) {
            submit(earlier);
        } else if (choice < 90) {
            EffectResponse response = random.nextBoolean() ? EFFECT_RESPONSE_ACKNOWLEDGED : EFFECT_RESPONSE_DECLINED;
            federation.execute(organizationId, AGENT, createResponse(earlier.getId(), response));
        } else if (choice < 92) {
            putResource(earlier.terms().getResource());
        } else if (choice < 93) {
            federation.execute(
                    Identifiers.getOrganizationId(earlier.roundId()), OPERATOR, createCancel(earlier.roundId()));
        } else if (federation.getTimeMillis() > START + 1_600) {
            injectFault(choose(List.of(ORGANIZATION_IDS)));
        }
    }

    private void injectFault(String organizationId) {
        long untilMillis = federation.getTimeMillis() + choose(List.of(50, 500, 20_000));
        switch (random.nextInt(4)) {
            case 0 -> federation.pause(organizationId, untilMillis);
            case 1 -> federation.getOrganization(organizationId).leaderTerm++;
            default -> federation.isolate(organizationId, untilMillis);
        }
    }

    private void putResource(String resourceId) {
        ResourceTerms.Builder terms = createResourceTerms(choose(List.of(40, 60, 80, 200)));
        if (random.nextInt(4) == 0) {
            terms.addSchedule(
                    CapacityStep.newBuilder().setWindow(createWindow(2, 3)).setCapacityKw(random.nextInt(100)));
        }
        if (random.nextInt(4) == 0) {
            terms.addEnergyBudgets(
                    EnergyBudget.newBuilder().setPeriod(createWindow(2, 5)).setEnergyKwh(random.nextInt(40, 200)));
        }
        federation.execute(Identifiers.getOrganizationId(resourceId), ADMIN, createPut(resourceId, terms));
    }

    private void openRound(String roundId, long deadlineMillis, long graceMillis) {
        int startHour = random.nextInt(1, 4);
        RoundTerms.Builder terms = createRoundTerms(random.nextInt(10, 120))
                .setDeadlineMillis(deadlineMillis)
                .setWindow(createWindow(startHour, startHour + random.nextInt(1, 3)))
                .setGraceMillis(graceMillis)
                .setConfirmFirmPledges(random.nextInt(8) != 0)
                .setDecideByMillis(random.nextInt(8) == 0 ? deadlineMillis + 5_000 : 0);
        terms.setCapKw(random.nextInt(6) == 0 ? terms.getTargetKw() + 10 : 0);
        federation.openRound(roundId, terms);
    }

    private PledgeTerms createTerms(String roundId) {
        PledgeTerms.Builder terms = createFirm(choose(resourceIds), choose(List.of(10, 20, 40)))
                .setEscrow(random.nextInt(4) == 0 ? ESCROW_FIRM : ESCROW_SHARED)
                .setMinKw(random.nextInt(4) == 0 ? 5 : 0)
                .setPricePerMwh(random.nextInt(5));
        List<Submission> neighbors = submissions.stream()
                .filter(other -> other.roundId().equals(roundId))
                .toList();
        int choice = random.nextInt(8);
        if (choice == 0) {
            terms.setCondition(Condition.newBuilder().setTotalAtLeastKw(random.nextInt(20, 150)));
        } else if (choice < 3 && !neighbors.isEmpty()) {
            terms.setCondition(requirePledge(choose(neighbors).getId()));
        }
        return terms.build();
    }

    private void submit(Submission submission) {
        submissions.add(submission);
        federation.execute(
                submission.getOrganizationId(),
                AGENT,
                createSubmit(submission.roundId(), submission.name(), submission.terms().toBuilder()));
    }

    private <T> T choose(List<T> options) {
        return options.get(random.nextInt(options.size()));
    }
}
