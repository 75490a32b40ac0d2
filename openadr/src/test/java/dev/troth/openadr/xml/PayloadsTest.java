package dev.troth.openadr.xml;

import static dev.troth.openadr.xml.Namespace.EI;
import static dev.troth.openadr.xml.Namespace.OADR;
import static java.nio.charset.StandardCharsets.UTF_16;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class PayloadsTest {
    @Test
    void preservesMarkupInTextAsText() {
        XmlElement message =
                OADR.createElement("oadrPoll", EI.createElement("venID", "</venID>&amp; ]]> é\uD83D\uDD0B"));

        assertThat(Payloads.parseMessage(Payloads.serializeMessage(message))).isEqualTo(message);
    }

    @Test
    void acceptsByteOrderMarkCommentsAndCdata() {
        String document = createPayload("<oadrPoll>\r\n <!-- note --><![CDATA[a]]>b </oadrPoll>");

        assertThat(Payloads.parseMessage(("\uFEFF" + document).getBytes(UTF_8)))
                .isEqualTo(Payloads.parseMessage(document.getBytes(UTF_16)))
                .isEqualTo(OADR.createElement("oadrPoll", "ab"));
    }

    @Test
    void refusesEntityDeclarations(@TempDir Path directory) throws IOException {
        Path file = Files.writeString(directory.resolve("entity.txt"), "contents");
        String payload = createPayload("<oadrPoll>&entity;</oadrPoll>");

        assertRefused("<!DOCTYPE p [<!ENTITY entity SYSTEM '" + file.toUri() + "'>]>" + payload, "DOCTYPE");
        assertRefused("<!DOCTYPE p [<!ENTITY entity 'text'>]>" + payload, "DOCTYPE");
    }

    @Test
    void refusesDeepNesting() {
        assertRefused(createPayload("<a>".repeat(100_000) + "</a>".repeat(100_000)), "maxElementDepth");
    }

    @Test
    void refusesOtherDocuments() {
        assertRefused("", "invalid XML");
        assertRefused("<?xml version='1.0' encoding='unknown'?><a/>", "invalid XML");
        assertRefused("<?xml version='1.1'?>" + createPayload("<oadrPoll>&#1;</oadrPoll>"), "version must be 1.0");
        assertRefused("<oadrPayload/>", "root element");
        assertRefused(createPayload("<oadrPoll/><oadrPoll/>"), "one element");
    }

    private static void assertRefused(String document, String expectedMessage) {
        assertThatThrownBy(() -> Payloads.parseMessage(document.getBytes(UTF_8)))
                .isInstanceOf(InvalidPayloadException.class)
                .hasMessageContaining(expectedMessage);
    }

    private static String createPayload(String content) {
        return "<oadrPayload xmlns='" + OADR.getUri() + "'><oadrSignedObject>" + content
                + "</oadrSignedObject></oadrPayload>";
    }
}
