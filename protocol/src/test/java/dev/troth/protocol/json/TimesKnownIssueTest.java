package dev.troth.protocol.json;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.troth.proto.RoundTerms;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Passes only while valid times and durations are refused with a message whose requirement they meet. */
@Tag("known-issue")
class TimesKnownIssueTest {
    @ParameterizedTest
    @CsvSource({
        "grace, P1W, must be an ISO 8601 duration without months or years",
        "grace, PT0.5H, must be an ISO 8601 duration without months or years",
        "deadline, 2016-12-31T23:59:60Z, must be an RFC 3339 time with an offset",
        "deadline, 2099-06-10T14:00:00.1234567891Z, must be an RFC 3339 time with an offset"
    })
    void refusesAValidFormAsMalformed(String field, String text, String message) {
        byte[] json = "{\"%s\": \"%s\"}".formatted(field, text).getBytes(UTF_8);

        // Expected failure: the text should be accepted, or the message should name the unsupported part.
        assertThatThrownBy(() -> Json.parse(json, RoundTerms.newBuilder()))
                .hasMessageContaining(field + " " + message + ", such as");
    }
}
