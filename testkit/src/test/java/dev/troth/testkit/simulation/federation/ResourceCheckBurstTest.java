package dev.troth.testkit.simulation.federation;

import static dev.troth.testkit.simulation.Identities.ADMIN;
import static org.assertj.core.api.Assertions.assertThat;

import dev.troth.node.api.TrothService;
import dev.troth.proto.GetResourceRequest;
import dev.troth.proto.PutResourceRequest;
import dev.troth.proto.ResourceTerms;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class ResourceCheckBurstTest extends AgentScenario {
    private static final int CHECK_COUNT = 200;

    @Test
    void readOvertakesABurstOfChecksOfALargeResource() {
        call(getReplica(0), putResource("fleet", createLargeTerms().toBuilder(), 0));
        var check = PutResourceRequest.newBuilder()
                .setName("fleet")
                .setTerms(ResourceTerms.newBuilder().setCapacityKw(2))
                .setIfVersion(1)
                .build();
        var read =
                GetResourceRequest.newBuilder().setName("fleet").setStale(true).build();
        TrothService service = getReplica(0).getService();

        List<? extends CompletableFuture<?>> checks = Stream.generate(() -> service.checkResource(ADMIN, check))
                .limit(CHECK_COUNT)
                .toList();
        long earlierCheckCount = await(CompletableFuture.anyOf(checks.toArray(CompletableFuture<?>[]::new))
                .thenCompose(_ -> service.getResource(ADMIN, read))
                .thenApply(
                        _ -> checks.stream().filter(CompletableFuture::isDone).count()));

        assertThat(earlierCheckCount).isLessThan(CHECK_COUNT / 2);
        checks.forEach(this::await);
    }
}
