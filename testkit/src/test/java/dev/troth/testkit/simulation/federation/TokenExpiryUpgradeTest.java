package dev.troth.testkit.simulation.federation;

import static dev.troth.testkit.simulation.Identities.ADMIN;

import dev.troth.core.rules.Rules;
import dev.troth.proto.CreateTokenRequest;
import dev.troth.proto.ErrorCode;
import dev.troth.proto.Role;
import org.junit.jupiter.api.Test;

/** Rules version 3 would ignore {@code expires_at}. */
class TokenExpiryUpgradeTest extends TwoOrganizationScenario {
    @Override
    Rules getRules() {
        return Rules.VERSION_3;
    }

    @Test
    void refusesAnExpiryBeforeVersion4() {
        var request = CreateTokenRequest.newBuilder()
                .setName("expiring")
                .setRole(Role.ROLE_AGENT)
                .setExpiresAtMillis(simulation.getWallMillis() + 60_000)
                .build();

        assertRefused(
                findFollower(), service -> service.createToken(ADMIN, request), ErrorCode.ERROR_CODE_INVALID_STATE);
    }
}
