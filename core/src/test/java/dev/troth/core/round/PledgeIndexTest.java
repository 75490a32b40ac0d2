package dev.troth.core.round;

import static org.assertj.core.api.Assertions.assertThat;

import dev.troth.protocol.Identifiers;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class PledgeIndexTest {
    private final List<String> ids = new ArrayList<>();
    private int idReadCount;
    private final PledgeIndex index = new PledgeIndex(position -> {
        idReadCount++;
        return ids.get(position);
    });

    @Test
    void findsEachPledgeByOrganizationAndName() {
        List<String> names =
                IntStream.range(0, 20_000).mapToObj(number -> "p" + number).toList();
        addPledges("east", names);
        addPledges("west", names);

        assertFindsEveryPledge();
        assertThat(findIndex("north", "p1")).isEqualTo(PledgeIndex.ABSENT);
    }

    @Test
    void readsABoundedNumberOfIdsWhenAllNamesHaveOneHash() {
        // "Aa" and "BB" have the same String.hashCode, and so do all sequences of them with one length.
        List<String> names = IntStream.range(4_096, 8_192)
                .mapToObj(number ->
                        Integer.toBinaryString(number).replace("0", "Aa").replace("1", "BB"))
                .toList();
        addPledges("east", names);

        assertThat(idReadCount).isLessThan(20 * names.size());
        assertFindsEveryPledge();
    }

    private void addPledges(String organizationId, List<String> names) {
        for (String name : names) {
            assertThat(findIndex(organizationId, name)).isEqualTo(PledgeIndex.ABSENT);
            ids.add(Identifiers.join(organizationId, name));
            index.add(organizationId, name.hashCode());
        }
    }

    private void assertFindsEveryPledge() {
        assertThat(ids.stream()
                        .map(id -> findIndex(Identifiers.getOrganizationId(id), Identifiers.getName(id)))
                        .toList())
                .isEqualTo(IntStream.range(0, ids.size()).boxed().toList());
    }

    private int findIndex(String organizationId, String name) {
        return index.find(organizationId, name.hashCode(), () -> name);
    }
}
