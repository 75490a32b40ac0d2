package dev.troth.audit;

import static org.assertj.core.api.Assertions.assertThat;

import dev.troth.core.rules.Rules;
import dev.troth.ledger.event.BlockEvents;
import dev.troth.proto.Command;
import dev.troth.proto.RoundEvent;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class DelayedNoticeTest extends ScriptedHistory {
    DelayedNoticeTest() {
        super(Rules.VERSION_2, _ -> {});
    }

    @Test
    void acceptsANoticeThatWaitsBehindOtherTimers() throws Exception {
        organizations.forEach(organization -> organization.start(getFederation(), timeMillis));
        execute(a, createResource("plant"), createRound("a:earlier", 1, 10_000));
        execute(a, createPledge("a:earlier", "tripped", createTerms("a:plant", 1)));
        execute(
                a,
                IntStream.range(0, 3_000)
                        .mapToObj(index -> createRound("a:round-" + index, 1, 20_000))
                        .toArray(Command.Builder[]::new));
        skipTo(10_000);
        timeMillis = START_MILLIS + 20_000;

        execute(a, DeliveryHistory.createDecline("a:tripped"));

        assertThat(BlockEvents.fromArchive(a.getBlocks().getLast()).listRoundEvents("a:earlier"))
                .extracting(event -> event.getRound().getKindCase())
                .isEqualTo(List.of(RoundEvent.KindCase.EFFECT_REPORTED));
        assertThat(auditLogs(organizations).violations()).isEmpty();
        deliverMessages();
        assertThat(auditLogs(organizations).violations()).isEmpty();
    }
}
