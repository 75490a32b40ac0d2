package dev.troth.openadr;

import static dev.troth.openadr.xml.Namespace.EI;
import static java.time.Instant.ofEpochSecond;
import static org.assertj.core.api.Assertions.assertThat;

import dev.troth.openadr.dispatch.CertifiedEffect;
import dev.troth.openadr.dispatch.Event;
import dev.troth.openadr.xml.XmlElement;
import java.time.Instant;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class EventXmlTest {
    @Test
    void signalsNeitherPowerNorALevelInAGap() {
        var event = new Event("a~1", 1, false, List.of(createEffect("a", 40, 0), createEffect("c", 20, 120)));
        var ven = new VenProfile("pump", "org-01:pump", List.of(), "shed", "urn:troth:shed", "LOAD_DISPATCH", -1, 2);

        assertThat(streamValues(EventXml.encodeEvent(event, List.of(), ven, ofEpochSecond(90))))
                .as("the power of each interval, the level of each interval, and the current level")
                .containsExactly("-40.0", "0.0", "-20.0", "2.0", "0.0", "2.0", "0.0");
    }

    @Test
    void appendsWarningsToTheComment() {
        var event = new Event("a", 0, false, List.of(createEffect("a", 40, 0)));
        var ven = new VenProfile("pump", "org-01:pump", List.of(), "shed", "urn:troth:shed", "LOAD_DISPATCH", -1, 0);

        XmlElement encoded =
                EventXml.encodeEvent(event, List.of("warning=TARGET_AT_RISK effect=a"), ven, Instant.EPOCH);

        assertThat(encoded.getChild(EI, "eiEvent")
                        .getChild(EI, "eventDescriptor")
                        .getOptionalText(EI, "vtnComment"))
                .isEqualTo("round=home:round; warning=TARGET_AT_RISK effect=a");
    }

    private static CertifiedEffect createEffect(String id, long kw, long startSecond) {
        return new CertifiedEffect(
                id, "home:round", kw, ofEpochSecond(startSecond), ofEpochSecond(startSecond + 60), Instant.EPOCH, "");
    }

    private static Stream<String> streamValues(XmlElement element) {
        return element.name().equals("value")
                ? Stream.of(element.text())
                : element.children().stream().flatMap(EventXmlTest::streamValues);
    }
}
