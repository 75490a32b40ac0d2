package dev.troth.testkit.simulation.federation;

import static dev.troth.testkit.simulation.Identities.ADMIN;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.troth.proto.ErrorCode;
import dev.troth.proto.GetResourceRequest;
import dev.troth.proto.Resource;
import dev.troth.proto.ResourceTerms;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A resource changes only at the version that the request names. "plant" starts with 1,000 kW at version 1. */
class ResourceWriteTest extends TwoOrganizationScenario {
    @Test
    void putWithoutAVersionSucceedsOnlyWithEqualTerms() {
        assertThat(call(getReplica(1), putResource("plant")).getVersion()).isEqualTo(1);

        assertThatThrownBy(() -> call(getReplica(1), putResource("plant", createTerms(40))))
                .hasMessageContainingAll("if_version is required", "has version 1");
        assertThat(readPlant().getTerms().getCapacityKw()).isEqualTo(1_000);
    }

    /** At 1,000 kW, the later put leaves the terms as they were. */
    @ParameterizedTest
    @CsvSource({"10, true", "10, false", "1000, true", "1000, false"})
    void delayedPutCannotOverwriteALaterOne(int laterCapacityKw, boolean hasVersion) {
        var delayed = hasVersion ? putResource("plant", createTerms(40), 1) : putResource("plant", createTerms(40));
        call(getReplica(0), putResource("plant", createTerms(laterCapacityKw), 1));

        assertRefused(getReplica(1), delayed, ErrorCode.ERROR_CODE_INVALID_STATE);
        assertThat(readPlant().getTerms().getCapacityKw()).isEqualTo(laterCapacityKw);
    }

    @Test
    void repeatedPutTakesEffectOnce() {
        var put = putResource("plant", createTerms(40), 1);

        assertThat(call(getReplica(0), put).getVersion()).isEqualTo(2);
        assertThat(call(getReplica(1), put).getVersion()).isEqualTo(2);
    }

    @Test
    void exactlyOneOfConcurrentCreationsSucceeds() {
        var puts = IntStream.rangeClosed(1, 9)
                .mapToObj(index -> send(getReplica(index % 3), putResource("new", createTerms(index))))
                .toList();
        simulation.runFor(Duration.ofSeconds(2));

        assertThat(puts).allMatch(CompletableFuture::isDone);
        assertThat(puts).filteredOn(CompletableFuture::isCompletedExceptionally).hasSize(8);
    }

    private static ResourceTerms.Builder createTerms(long capacityKw) {
        return ResourceTerms.newBuilder().setCapacityKw(capacityKw);
    }

    private Resource readPlant() {
        var request = GetResourceRequest.newBuilder().setName("plant").build();
        return call(getReplica(2), service -> service.getResource(ADMIN, request));
    }
}
