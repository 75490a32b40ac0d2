package dev.troth.node.process;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class ConnectTimeoutsTest {
    @Test
    void extendsTheTimeoutAfterALateConnectionUntilThatExpiresToo() {
        var timeouts = new ConnectTimeouts();

        timeouts.onConnected("distant:7000", 3_000);
        timeouts.onTimeout("distant:7000", 2_000);
        assertThat(timeouts.getTimeoutMillis("distant:7000")).isEqualTo(6_000);
        assertThat(timeouts.getTimeoutMillis("near:7000")).isEqualTo(2_000);

        timeouts.onTimeout("distant:7000", 6_000);
        assertThat(timeouts.getTimeoutMillis("distant:7000")).isEqualTo(2_000);
    }
}
