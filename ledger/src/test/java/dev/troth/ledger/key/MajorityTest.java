package dev.troth.ledger.key;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class MajorityTest {
    @ParameterizedTest
    @CsvSource({"1,1,0", "2,2,0", "3,2,1", "4,3,1", "5,3,2"})
    void findsTheValueThatMoreThanHalfHaveReached(int memberCount, int expectedSize, long expectedValue) {
        List<String> otherIds =
                List.of("1", "2", "3", "4").subList(0, memberCount - 1).reversed();
        Majority majority = Majority.ofSelfAnd(otherIds);

        assertThat(majority.isReachedBy(expectedSize)).isTrue();
        assertThat(majority.isReachedBy(expectedSize - 1)).isFalse();
        assertThat(Majority.findHighestValue(0, otherIds, Long::parseLong)).isEqualTo(expectedValue);
    }
}
