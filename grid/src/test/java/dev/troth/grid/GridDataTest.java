package dev.troth.grid;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

class GridDataTest {
    private final GridData grid = GridData.load(List.of("north", "south", "west"));

    @Test
    void distributesEveryResourceOverTheGivenOrganizations() {
        assertThat(grid.getResources()).hasSize(4_000);
        assertThat(grid.getResources().getFirst())
                .isEqualTo(new GridResource("west", "gen-0001", "battery", 12_000, "zone-06"));
        assertThat(grid.getResources().stream()
                        .map(GridResource::organizationId)
                        .distinct())
                .containsExactlyInAnyOrder("north", "south", "west");
    }

    @Test
    void everyResourceIsANeighborOfItsNeighbors() {
        for (GridResource resource : grid.getResources()) {
            assertThat(grid.getNeighbors(resource))
                    .isNotEmpty()
                    .allMatch(neighbor -> grid.getNeighbors(neighbor).contains(resource));
        }
    }
}
