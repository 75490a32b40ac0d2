package dev.troth.testkit.simulation.federation;

import static dev.troth.testkit.simulation.Identities.ADMIN;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.troth.node.replication.LogOptions;
import dev.troth.proto.ErrorCode;
import dev.troth.proto.PutResourceRequest;
import dev.troth.proto.Resource;
import dev.troth.proto.RoundStatus;
import dev.troth.protocol.ApiException;
import dev.troth.testkit.simulation.Profile;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** An organization that receives more commands than its disks can log. */
class OverloadTest extends TwoOrganizationScenario {
    /** The production profile has the production log sizes. */
    @Override
    List<LogOptions> selectLogOptions(List<LogOptions> candidates) {
        return getProfile() == Profile.PRODUCTION ? List.of(LogOptions.DEFAULT) : candidates;
    }

    /** https://github.com/tendermint/tendermint/issues/1661: sustained submissions stopped block production. */
    @Test
    void sustainedOverloadIsRefusedAndARoundStillClosesMeanwhile() {
        openRound(ofSeconds(2));
        call(getReplica(0), submit("timely"));
        home.getMachines().forEach(machine -> machine.getStorage().setSyncLatency(ofMillis(100)));
        var largePut = PutResourceRequest.newBuilder()
                .setName("large")
                .setTerms(createLargeTerms())
                .build();
        long termBeforeOverload = home.findLeader().getStatus().getTerm();
        List<CompletableFuture<Resource>> replies = new ArrayList<>();

        for (int index = 0; index < 600; index++) {

            replies.add(send(home.findLeader(), service -> service.putResource(ADMIN, largePut)));
            simulation.runFor(ofMillis(10));
        }

        assertThat(home.findLeader().getStatus().getTerm()).isEqualTo(termBeforeOverload);
        assertThat(listEffectIds()).containsExactly("org-2:timely");
        assertThat(replies)
                .filteredOn(CompletableFuture::isCompletedExceptionally)
                .extracting(reply -> ((ApiException) reply.exceptionNow()).getError())
                .allMatch(error -> error.getRetryable())
                .anyMatch(error -> error.getCode() == ErrorCode.ERROR_CODE_OVERLOADED
                        && error.getMessage().contains("command queue is full"));
        home.getMachines().forEach(machine -> machine.getStorage().setSyncLatency(ofMillis(1)));
        simulation.runFor(ofSeconds(15));
        assertThat(replies).allMatch(CompletableFuture::isDone);
        assertThat(readRound().getStatus()).isEqualTo(RoundStatus.ROUND_STATUS_FINALIZED);
    }
}
