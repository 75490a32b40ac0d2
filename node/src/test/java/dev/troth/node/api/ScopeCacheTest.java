package dev.troth.node.api;

import static org.assertj.core.api.Assertions.assertThat;

import dev.troth.core.view.CommandResult;
import dev.troth.proto.Caller;
import dev.troth.proto.Resource;
import dev.troth.proto.Role;
import java.util.List;
import java.util.TreeSet;
import org.junit.jupiter.api.Test;

class ScopeCacheTest {
    private static final Caller AGENT =
            Caller.newBuilder().setSubject("agent").setRole(Role.ROLE_AGENT).build();
    private static final ResourceScope SCOPE = new ResourceScope(new TreeSet<>(List.of("east:plant")));

    private final ScopeCache cache = new ScopeCache(1);

    @Test
    void keepsAScopeUntilItsAgentIsAddedOrRemoved() {
        cache.addScope(AGENT, SCOPE, 1);
        applyPut(2, List.of("other"), List.of());
        assertThat(cache.findScope(AGENT, "", 2)).isEqualTo(SCOPE);

        applyPut(3, List.of(), List.of("agent"));
        assertThat(cache.findScope(AGENT, "", 3)).isNull();

        cache.addScope(AGENT, SCOPE, 3);
        assertThat(cache.findScope(AGENT, "", 3)).isEqualTo(SCOPE);
        applyPut(4, List.of("agent"), List.of());
        assertThat(cache.findScope(AGENT, "", 4)).isNull();
    }

    @Test
    void ignoresAQueryThatOverlappedAChange() {
        applyPut(2, List.of(), List.of("agent"));
        cache.addScope(AGENT, SCOPE, 1);

        assertThat(cache.findScope(AGENT, "", 2)).isNull();
    }

    @Test
    void dropsScopesWhenBlocksAreSkipped() {
        cache.addScope(AGENT, SCOPE, 1);
        assertThat(cache.findScope(AGENT, "", 9)).isNull();

        cache.applyPuts(10, List.of());
        assertThat(cache.findScope(AGENT, "", 10)).isNull();
    }

    @Test
    void missesForAResourceThatIsNotKnownToExist() {
        cache.addScope(AGENT, SCOPE, 1);
        assertThat(cache.findScope(AGENT, "east:plant", 1)).isNull();

        cache.addResource("east:plant");
        assertThat(cache.findScope(AGENT, "east:plant", 1)).isEqualTo(SCOPE);
    }

    private void applyPut(long height, List<String> addedAgents, List<String> removedAgents) {
        cache.applyPuts(
                height,
                List.of(new CommandResult.OfResource(Resource.getDefaultInstance(), addedAgents, removedAgents, 0)));
    }
}
