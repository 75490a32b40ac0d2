package dev.troth.node.api;

import static org.assertj.core.api.Assertions.assertThat;

import dev.troth.core.view.PledgeRange;
import dev.troth.core.view.RoundView;
import dev.troth.proto.MessageLocation;
import dev.troth.proto.Pledge;
import dev.troth.proto.PledgeTerms;
import dev.troth.proto.Round;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class AgentRoundsTest {
    private static final int AGENT_COUNT = 50;

    private final CountingView view = new CountingView();

    @Test
    void allAgentsShareOnePassOverThePledges() {
        assertThat(readViews(IntStream.range(0, AGENT_COUNT), Long.MAX_VALUE))
                .hasSize(AGENT_COUNT)
                .allMatch(round -> round.getPledgesCount() == 3);
        assertThat(view.passCount).isEqualTo(1);
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 20, 100, 1_000, 100_000})
    void pledgesOfOtherAgentsNeverShortenAPage(long maxTermsBytes) {
        List<Round> expected = IntStream.range(0, AGENT_COUNT)
                .mapToObj(index -> readViews(IntStream.of(index), maxTermsBytes).getFirst())
                .toList();

        assertThat(readViews(IntStream.range(0, AGENT_COUNT), maxTermsBytes)).isEqualTo(expected);
    }

    private List<Round> readViews(IntStream agentIndexes, long maxTermsBytes) {
        List<Round> views = new ArrayList<>();
        new AgentRounds(view, maxTermsBytes, null)
                .sendViews(agentIndexes
                        .mapToObj(index -> new AgentRounds.Agent(Set.of("north:r" + index), views::add))
                        .toList());
        return views;
    }

    /** Has three pledges for each agent. */
    private static final class CountingView implements RoundView {
        private final List<Pledge> pledges = IntStream.range(0, 3 * AGENT_COUNT)
                .mapToObj(index -> Pledge.newBuilder()
                        .setId("north:p" + index)
                        .setTerms(PledgeTerms.newBuilder().setResource("north:r" + index % AGENT_COUNT))
                        .build())
                .toList();
        private int passCount;

        @Override
        public Round toProto(Predicate<String> resourceFilter, long maxTermsBytes) {
            passCount++;
            List<Supplier<List<Pledge>>> chunks = List.of(() -> pledges);
            PledgeRange.Page page = PledgeRange.readChunks(
                    chunks,
                    pledges.size(),
                    0,
                    pledges.size(),
                    maxTermsBytes,
                    (chunk, index) ->
                            resourceFilter.test(chunk.get(index).getTerms().getResource()) ? chunk.get(index) : null);
            return Round.newBuilder()
                    .addAllPledges(page.pledges())
                    .setNextCursor(page.endIndex() < pledges.size() ? Integer.toString(page.endIndex()) : "")
                    .build();
        }

        @Override
        public int getVisitedPledgeCount() {
            return pledges.size();
        }

        @Override
        public @Nullable MessageLocation getOutcomeLocation() {
            return null;
        }

        @Override
        public long getLastEventHeight() {
            return 0;
        }
    }
}
