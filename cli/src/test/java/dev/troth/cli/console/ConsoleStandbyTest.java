package dev.troth.cli.console;

import static dev.troth.proto.EffectResponse.EFFECT_RESPONSE_DECLINED;
import static org.assertj.core.api.Assertions.assertThat;

import dev.troth.cli.BlockTimeFreeze;
import dev.troth.cli.CommandRunner;
import dev.troth.proto.Role;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.time.temporal.ChronoUnit;
import org.junit.jupiter.api.Test;
import org.openqa.selenium.Keys;

/** What each role and each organization sees after a call of standby and a stand-down. */
class ConsoleStandbyTest extends ConsoleScenario {
    @Test
    void tellsAParticipantWhatItCannotSee() {
        String roundId = finalizeRound("covered", "+5s/1h");
        respondToEffect(participant, "org-02:covered-a", EFFECT_RESPONSE_DECLINED);
        signIn(PARTICIPANT, createToken(participant, "control-room", Role.ROLE_OPERATOR));
        browser.waitForText("h1", "Rounds");

        browser.setFragment("#/deliveries");
        browser.waitForText("#cancelled tbody", "org-02:covered-a Declined");
        browser.waitForNoText("#deliveries", "org-02:covered-a");
        browser.setFragment("#/rounds/" + roundId);
        browser.waitForText(
                "main",
                "Of 40 MW committed, and any standby that the home has called; meets the target",
                "Pledges that are not listed here may be lost.",
                "Decline…");
        browser.waitForNoText("main", "Report energy…");

        runCommand("end " + roundId + " --reason test");
        browser.waitForText("main", "Finalized, stood down");
        browser.waitForNoText("main", "not listed here");
    }

    @Test
    void listsAnUnconfirmedStandDown() {
        String roundId = finalizeRound("unconfirmed", "+1h/1h");

        runWhilePaused(cluster.getOrganization(PARTICIPANT).replicas(), () -> {
            runCommand("end " + roundId + " --reason test");
            browser.setFragment("#/decided");
            browser.waitForText("main tbody tr:first-child", "Finalized, stand-down unconfirmed", "org-02");
        });
    }

    @Test
    void showsTheRealEndOfAnEffectThatAStandDownShortensOrCancels() {
        Instant start = Instant.now().truncatedTo(ChronoUnit.DAYS).plus(Duration.ofDays(2));
        String roundId = finalizeRound("shortened", start + "/1h");
        signIn(PARTICIPANT, cluster.getOrganization(PARTICIPANT).adminToken());
        browser.waitForText("h1", "Rounds");
        browser.setFragment("#/deliveries");
        String row = "[data-key='org-02:shortened-a']";
        String listActive = "effects --active --resource org-02:shortened-a";

        runCommand("end " + roundId + " --reason test --at " + start.plusSeconds(1_200));
        browser.waitForText("#deliveries " + row, "00:00–00:20", "Ends early");
        assertThat(runCommand(listActive))
                .contains("org-02:shortened-a", "00:20")
                .doesNotContain("01:00");

        runCommand("end " + roundId + " --reason test --at " + start.minusSeconds(60));
        browser.waitForText("#cancelled " + row, "Stood down");
        browser.waitForElementCount("#cancelled " + row + " s", 1);
        browser.waitForNoText("#deliveries", "org-02:shortened-a");
        assertThat(runCommand(listActive)).isEmpty();
        browser.setFragment("#/resources/shortened-a");
        browser.waitForText("#holders", "Consumed Stood down");
    }

    @Test
    void freesNoPowerInAnOperatorsOutageUntilItEnds() {
        putResource(participant, "tripped");
        signIn(PARTICIPANT, createToken(participant, "outage-desk", Role.ROLE_OPERATOR));
        browser.waitForText("h1", "Rounds");
        browser.setFragment("#/resources/tripped");
        String end = LocalDate.now(ZoneOffset.UTC).plusDays(2) + " 12:00";
        browser.fillField("#free [name=start]", LocalDate.now(ZoneOffset.UTC).plusDays(2) + " 11:00");
        browser.fillField("#free [name=end]", end);
        browser.clickControl("Check");
        browser.waitForText("#free", "100 MW can be pledged firm");

        browser.clickControl("Report an outage…");
        browser.waitForElementCount("[name=reason]:focus", 1);
        browser.pressKeys("trip", Keys.TAB, "now", Keys.TAB, end, Keys.ENTER);
        browser.waitForText("dialog", "New pledges in this window are refused.");
        browser.waitForNoText("#free", "100 MW");
        browser.waitForText("#free", "0 MW can be pledged firm");

        browser.clickControl("End an outage in this window");
        browser.waitForText("dialog", "The outage has ended for this window.", "100 MW can be pledged firm.");
    }

    @Test
    void showsAnotherUsersReportAndThenReplacesIt() {
        String roundId = finalizeRound("reported", "+5s/1h");
        signIn(PARTICIPANT, cluster.getOrganization(PARTICIPANT).adminToken());
        browser.waitForText("h1", "Rounds");
        browser.setFragment("#/rounds/" + roundId);
        browser.clickControl("Report energy…");
        browser.waitForText("dialog", "org-02:reported-a");
        runCommand("report org-02:reported-a --kwh 700");

        browser.fillField("[name=energy]", "12");
        browser.pressKeys(Keys.ENTER);
        browser.waitForText("dialog", "another user has reported 700 kWh");
        browser.clickControl("Report the delivery");

        browser.waitForText("#pledges tbody", "12 kWh");
    }

    @Test
    void showsARefusalInTheTermsOfTheForm() {
        LocalDateTime deadline = LocalDateTime.now(ZoneOffset.UTC).plusDays(1);
        var format = DateTimeFormatter.ofPattern("yyyy-MM-dd HH:mm");
        browser.setFragment("#/open");
        browser.fillField("#name", "no-lead");
        browser.fillField("#target", "50");
        browser.fillField("#timeZone", "UTC");
        browser.fillField("#deadline", deadline.format(format));
        browser.fillField("#start", deadline.format(format));
        browser.fillField("#end", deadline.plusHours(1).format(format));
        browser.fillField("#required", "50");
        browser.clickControl("Review");
        browser.clickControl("Open the round");

        browser.waitForText(
                "main",
                "\"Stand down below\" applies only until 30 s before \"Delivery starts\", which must therefore be after "
                        + deadline.format(format) + ":30");
    }

    /** Commits NAME-a and NAME-b of the participant, and keeps a pledge of the home on standby. */
    private static String finalizeRound(String name, String window) {
        String roundId = HOME + ":" + name;
        try (var _ = BlockTimeFreeze.begin(cluster)) {
            runCommand(
                    "open " + roundId + " --target 40MW --cap 40MW --standby 20MW --deadline +5s --window " + window);
            for (String plant : new String[] {name + "-a", name + "-b"}) {
                putResource(participant, plant);
                submitPledge(participant, roundId, plant, "{'resource': 'org-02:" + plant + "', 'kw': 20000}");
            }
            putResource(home, name);
            submitPledge(
                    home,
                    roundId,
                    name,
                    "{'resource': 'org-01:" + name + "', 'kw': 20000, 'price_per_mwh': 9, 'standby': true}");
        }
        runCommand("watch " + roundId + " --organization " + PARTICIPANT);
        return roundId;
    }

    private static String runCommand(String command) {
        return new CommandRunner(cluster.getDirectory()).succeed(command);
    }
}
