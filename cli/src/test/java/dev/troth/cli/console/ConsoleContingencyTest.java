package dev.troth.cli.console;

import dev.troth.cli.BlockTimeFreeze;
import dev.troth.cli.CommandRunner;
import java.time.LocalDate;
import java.time.ZoneOffset;
import org.junit.jupiter.api.Test;
import org.openqa.selenium.Keys;

class ConsoleContingencyTest extends ConsoleScenario {
    @Test
    void opensARoundWithStandbyShowsACallAndEndsIt() {
        putResource(home, "smelter");
        putResource(participant, "peaker");
        String roundId = "org-01:covered";
        try (var _ = BlockTimeFreeze.begin(cluster)) {
            new CommandRunner(cluster.getDirectory())
                    .succeed(
                            "open " + roundId
                                    + " --target 40MW --max 50MW --standby 40MW --deadline +5s --window +5s/1h --acknowledge-within 15m");
            submitPledge(home, roundId, "smelter", "{'resource': 'org-01:smelter', 'kw': 40000}");
            submitPledge(
                    participant,
                    roundId,
                    "peaker",
                    "{'resource': 'org-02:peaker', 'kw': 40000, 'price_per_mwh': 9, 'standby': true}");
        }
        browser.setFragment("#/rounds/" + roundId);
        browser.waitForText("#standby", "Standby 40 MW 0 MW called");
        browser.waitForText("#pledges tbody", "Standby Held, and called if the round falls short");

        browser.setFragment("#/resources/smelter");
        browser.clickControl("Report an outage…");
        browser.waitForElementCount("[name=reason]:focus", 1);
        LocalDate today = LocalDate.now(ZoneOffset.UTC);
        browser.pressKeys(
                "trip", Keys.TAB, today.minusDays(1) + " 12:00", Keys.TAB, today.plusDays(2) + " 12:00", Keys.ENTER);
        browser.waitForText("main", "Declined org-01:smelter. Withdrew nothing.");
        browser.setFragment("#/rounds/" + roundId);
        browser.waitForText("#pledges tbody", "Called from standby");
        browser.waitForText("#committed", "Of 40 MW committed and 40 MW called; meets the target");
        new CommandRunner(cluster.getDirectory()).succeed("report org-02:peaker --kwh 700");
        browser.waitForText("main", "Reported as delivered 700 kWh");
        browser.waitForText("#pledges tbody", "700 kWh");
        browser.clickControl("Report energy…");
        browser.waitForElementCount("[name=energy]:focus", 1);
        browser.pressKeys("1,200", Keys.ENTER);
        browser.waitForText("dialog", "Not reported:", "\"1,200\" is not a whole number of kWh");
        browser.pressKeys(Keys.BACK_SPACE.toString().repeat(5), "12 kWh", Keys.ENTER);
        browser.waitForText("main", "Reported as delivered 712 kWh");
        browser.clickControl("End round…");
        browser.waitForElementCount("[name=reason]:focus", 1);
        browser.pressKeys("line 7 is back", Keys.ENTER);
        browser.waitForText("dialog", "Not ended: enter a time, or “now”.");
        browser.pressKeys(Keys.TAB, "now", Keys.ENTER);

        browser.waitForText("main", "Finalized, stood down", "“line 7 is back”", "Acknowledge within 15 min");
        browser.waitForText("#pledges tbody", "Stood down Ended by the stand-down of the round");

        browser.setFragment("#/open");
        browser.fillField("#name", "bounded");
        browser.fillField("#target", "50");
        browser.fillField("#standby", "10");
        browser.clickControl("Review");
        browser.waitForText("#standby-note", "Standby needs a cap or a maximum.");
        browser.fillField("#maximum", "60");
        browser.fillField("#maxPrice", "0");
        browser.fillField("#zones", "north, east");
        browser.clickControl("Review");
        browser.waitForText("#review", "Cap 60 MW");
        browser.clickControl("Open the round");
        browser.waitForText(
                "main", "Maximum 60 MW", "Highest price per MWh 0", "Zones east, north", "Standby 10 MW", "Opened by");
    }
}
