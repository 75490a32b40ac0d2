package dev.troth.core.machine;

import static org.assertj.core.api.Assertions.assertThat;

import dev.troth.core.rules.Rules;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * Extends {@link ReleasedOutputTest} to the loads, faults and refusals of rules version 4 that its workloads do not reach.
 * Release 0.4.0 computed the expected checksums.
 */
class ReleasedVersion4Test {
    private final ReleasedHistories histories = new ReleasedHistories(Rules.VERSION_4, 150);

    @ParameterizedTest
    @CsvSource({"false, -2325564688751315535", "true, -1068438852917341932"})
    void matchesWhenRoundsContendWhileClosing(boolean hasBurstLimits, long expected) {
        assertThat(histories.runContendedClosing(hasBurstLimits)).isEqualTo(expected);
    }

    @ParameterizedTest
    @CsvSource({"false, -1581238355216456410", "true, -6640938334742470795"})
    void matchesWhenAnOrganizationIsRetired(boolean postponesRounds, long expected) {
        assertThat(histories.runRetirements(postponesRounds)).isEqualTo(expected);
    }

    @Test
    void matchesOnCapsHardLimitsAndStandbyCalls() {
        assertThat(histories.runCapsAndStandbyCalls()).isEqualTo(7870384998424535874L);
    }

    @Test
    void matchesWhenManyRoundsShareADeadline() {
        assertThat(histories.runCommonDeadline()).isEqualTo(2877705942345L);
    }

    @Test
    void matchesOnRoundsOf300Pledges() {
        assertThat(histories.runLargeRounds()).isEqualTo(3805551432248L);
    }

    @Test
    void matchesOnTokensThatExpireOrAreRevoked() {
        assertThat(histories.runTokenChanges()).isEqualTo(3639094876465L);
    }

    @Test
    void matchesOnDeletionsAndAnAdmission() {
        assertThat(histories.runDeletionsAndAdmission()).isEqualTo(2384271606181L);
    }

    @Test
    void matchesOnADefaultAudienceWithAnOlderMember() {
        assertThat(histories.runDefaultAudienceWithOlderMember()).isEqualTo(25838332673L);
    }

    @Test
    void matchesOnAKeyChangeDuringARetirement() {
        assertThat(histories.runKeyChangeDuringRetirement()).isEqualTo(3076274807414L);
    }

    @Test
    void matchesOnAFirmPledgeBesideSharedOnesAndAnOperatorsWithdrawal() {
        assertThat(histories.runFirmPledgeAndOperatorWithdrawal()).isEqualTo(2694970795485L);
    }

    @Test
    void matchesOnADeletionBesideTheEmptyGrantOfAParkedRound() {
        assertThat(histories.runDeletionBesideEmptyGrant()).isEqualTo(3386660566119L);
    }
}
