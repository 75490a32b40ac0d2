package dev.troth.node.deployment;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

final class ReplicaAddressTest {
    @Test
    void trailingDotOfAHostNameIsDropped() {
        ReplicaAddress address = ReplicaAddress.parse("troth-1.example.com.:7400");

        assertThat(address.getUrl()).isEqualTo("https://troth-1.example.com:7400");
        assertThat(address.host()).isEqualTo("troth-1.example.com");
    }
}
