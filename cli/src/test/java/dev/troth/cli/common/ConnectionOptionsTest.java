package dev.troth.cli.common;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatNoException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ConnectionOptionsTest {
    @ParameterizedTest
    @CsvSource({"PT2S, PT0.5S", "PT30S, PT3S"})
    void leavesTimeForASecondReplica(Duration timeout, Duration expected) {
        assertThat(ConnectionOptions.computeFailoverTimeout(timeout)).isEqualTo(expected);
    }

    @Test
    void keepsTheEnvironmentsTokenFromAnotherOrganization() {
        assertThatThrownBy(() -> ConnectionOptions.requireNamedIssuer("south", "north"))
                .hasMessageContaining("--organization=south would get TROTH_TOKEN");
        assertThatNoException().isThrownBy(() -> ConnectionOptions.requireNamedIssuer("north", "north"));
        assertThatNoException().isThrownBy(() -> ConnectionOptions.requireNamedIssuer("south", null));
    }
}
