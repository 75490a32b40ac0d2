package dev.troth.testkit.simulation.federation;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.troth.node.replication.LogOptions;
import dev.troth.testkit.simulation.Profile;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** The production profile's threads with the simulation's small log sizes. */
class SmallLogOverloadTest extends OverloadTest {
    @Override
    Profile getProfile() {
        return Profile.PRODUCTION;
    }

    @Override
    List<LogOptions> selectLogOptions(List<LogOptions> candidates) {
        return candidates;
    }

    /** Passes while the fault exists: the leader stays, but the effect is not issued during the flood. */
    @Override
    @Test
    @Tag("known-issue")
    void sustainedOverloadIsRefusedAndARoundStillClosesMeanwhile() {
        assertThatThrownBy(super::sustainedOverloadIsRefusedAndARoundStillClosesMeanwhile)
                .isInstanceOf(AssertionError.class)
                .hasMessageContainingAll("could not find", "org-2:timely");
    }
}
