package dev.troth.testkit.simulation.federation;

import dev.troth.testkit.simulation.Profile;
import org.junit.jupiter.api.Nested;

/** Repeats the scripted scenarios with the settings and threads of a real process. */
class ProductionProfileTest {
    @Nested
    class ApiScenario extends ApiScenarioTest {
        @Override
        Profile getProfile() {
            return Profile.PRODUCTION;
        }
    }

    @Nested
    class BugReport extends BugReportTest {
        @Override
        Profile getProfile() {
            return Profile.PRODUCTION;
        }
    }

    @Nested
    class LostLog extends LostLogTest {
        @Override
        Profile getProfile() {
            return Profile.PRODUCTION;
        }
    }

    @Nested
    class Overload extends OverloadTest {
        @Override
        Profile getProfile() {
            return Profile.PRODUCTION;
        }
    }

    @Nested
    class Revocation extends RevocationTest {
        @Override
        Profile getProfile() {
            return Profile.PRODUCTION;
        }
    }
}
