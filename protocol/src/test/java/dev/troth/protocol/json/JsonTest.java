package dev.troth.protocol.json;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.Message;
import dev.troth.proto.BatchProof;
import dev.troth.proto.ErrorCode;
import dev.troth.proto.Escrow;
import dev.troth.proto.Federation;
import dev.troth.proto.GetRoundRequest;
import dev.troth.proto.KeySet;
import dev.troth.proto.ListEffectsResponse;
import dev.troth.proto.OpenRoundRequest;
import dev.troth.proto.Receipt;
import dev.troth.proto.Round;
import dev.troth.proto.RoundStatus;
import dev.troth.proto.StandDown;
import dev.troth.proto.SubmitPledgeRequest;
import dev.troth.protocol.ApiErrors;
import dev.troth.protocol.ApiException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class JsonTest {
    private static final String PLEDGE = "{\"resource\":\"org-02:battery-7\",\"kw\":40000,\"escrow\":\"FIRM\","
            + "\"condition\":{\"all_of\":{\"conditions\":[{\"total_at_least_kw\":800000},"
            + "{\"requires_resource\":\"org-03:line-2\"}]}}}";

    private static <B extends Message.Builder> B parse(String json, B builder) {
        return Json.parse(json.getBytes(UTF_8), builder);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            {"kw": NaN} | token 'NaN'
            // comment  | comment?
            """)
    void omitsParserFeaturesFromErrors(String json, String expectedSuffix) {
        assertThatThrownBy(() -> Json.parse(json.getBytes(UTF_8), SubmitPledgeRequest.newBuilder()))
                .hasMessageEndingWith(expectedSuffix);
    }

    @Test
    void escapesWhatATerminalWouldInterpret() {
        int[] codePoints = {0x1B, 0x7F, 0x9B, 0x202E, 0xE0001, 'é'};
        StandDown order = StandDown.newBuilder()
                .setReason(new String(codePoints, 0, codePoints.length))
                .build();

        for (String json : List.of(Json.print(order), Json.printPretty(order))) {
            assertThat(json).matches("[ -~\né]*").contains("é");
            assertThat(Json.parse(json.getBytes(UTF_8), StandDown.newBuilder()).build())
                    .isEqualTo(order);
        }
    }

    @Test
    void printsASharedProofAsItPrintsTheProofAlone() {
        for (int index = 0; index < 200; index++) {
            BatchProof proof = BatchProof.newBuilder()
                    .setReceiver("é\"" + "r".repeat(60 * index))
                    .build();
            Receipt receipt = Receipt.newBuilder().setBatch(proof).build();
            String expected = "{\"batch\":" + Json.print(proof) + "}";

            assertThat(Json.print(receipt)).isEqualTo(expected);
            assertThat(Json.print(receipt)).as("from the cache").isEqualTo(expected);
            assertThat(Json.printPretty(receipt)).contains("\n    \"receiver\": ");
        }
    }

    @Test
    void parsesAndPrintsPledgeWithInlineTerms() {
        var request = parse(PLEDGE, SubmitPledgeRequest.newBuilder()).build();

        assertThat(request.getTerms().getKw()).isEqualTo(40_000);
        assertThat(request.getTerms().getEscrow()).isEqualTo(Escrow.ESCROW_FIRM);
        assertThat(Json.print(request)).isEqualTo(PLEDGE);
        assertThat(parse(Json.printPretty(request), SubmitPledgeRequest.newBuilder())
                        .build())
                .isEqualTo(request);
    }

    @Test
    void normalizesTimesDurationsAndIntegralNumbers() {
        var request = parse("""
                {"target_kw": 8e5, "deadline": "2027-03-21T11:00+01:00", "grace": "P0DT0H0M1.5S", "product": null,
                 "window": {"start": "2027-03-21 10:05:00.123456Z"}, "confirm_firm_pledges": false}
                """, OpenRoundRequest.newBuilder());

        assertThat(Json.print(request))
                .isEqualTo("{\"target_kw\":800000,\"deadline\":\"2027-03-21T10:00:00Z\","
                        + "\"window\":{\"start\":\"2027-03-21T10:05:00.123Z\"},"
                        + "\"grace\":\"PT1.5S\",\"confirm_firm_pledges\":false}");
    }

    @Test
    void printsContractFieldsAtTheirDefaultValues() {
        assertThat(Json.print(Round.newBuilder().setStatus(RoundStatus.ROUND_STATUS_OPEN)))
                .isEqualTo(
                        "{\"status\":\"OPEN\",\"committed_kw\":0,\"pledged_kw\":0,\"pledge_count\":0,\"pledges\":[]}");
        assertThat(Json.print(ListEffectsResponse.getDefaultInstance()))
                .isEqualTo("{\"effects\":[],\"next_cursor\":\"\",\"notices\":[]}");
        assertThat(Json.print(ApiErrors.create(ErrorCode.ERROR_CODE_ID_CONFLICT, "m")))
                .isEqualTo("{\"code\":\"ID_CONFLICT\",\"message\":\"m\",\"retryable\":false}");
    }

    @Test
    void preservesUnsignedIntegersAndBytes() {
        String json = "{\"epoch\":18446744073709551615,\"members\":[{\"public_key\":\"AAH/\"}]}";

        assertThat(Json.print(parse(json, KeySet.newBuilder()))).isEqualTo(json);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            {"kW": 1}                           | unknown field kW; expected one of [round_id, name, resource, kw,
            {"terms": {}}                       | unknown field terms
            {"kw": 1, "kw": 1}                  | duplicate field kw
            {"kw": "1"}                         | kw must be a number, but is a string
            {"kw": 1.5}                         | kw must be an integer, but is "1.5"
            {"kw": 1e-999999999}                | kw must be an integer
            {"kw": 9223372036854775808}         | kw must be an integer from -9223372036854775808 to 9223372036854775807
            {"kw": 1e999999999}                 | kw must be an integer from
            {"escrow": "UNSPECIFIED"}           | escrow must be one of FIRM, SHARED, but is "UNSPECIFIED"
            {"resource": "\\ud800"}             | resource contains an unpaired UTF-16 surrogate
            {"condition": []}                   | condition must be an object, but is an array
            {"condition": {"any_of": {"conditions": [{}, null]}}} | condition.any_of.conditions[1] must be an object
            {"condition": {"requires_pledge": "a:b", "all_of": {}}} | condition.all_of cannot be set together with requires_pledge
            {"kw": 1                            | malformed JSON at line 1, column 9
            {} {}                               | content follows the top-level object
            []                                  | the JSON document must be an object, but is an array
            ''                                  | the JSON document must be an object, but is empty
            """)
    void refusesInvalidPledge(String json, String expectedMessage) {
        assertThatThrownBy(() -> parse(json, SubmitPledgeRequest.newBuilder()))
                .isInstanceOf(ApiException.class)
                .hasMessageContaining(expectedMessage)
                .hasMessageNotContaining("Source");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            {"deadline": "2027-03-21T10:00:00"}          | deadline must be an RFC 3339 time with an offset
            {"deadline": "2027-02-30T10:00:00Z"}         | deadline must be an RFC 3339 time
            {"deadline": 1800000000000}                  | deadline must be a string, but is a number
            {"window": {"end": "1970-01-01T00:00:00Z"}}  | window.end must be a time from
            {"grace": "P1M"}                             | grace must be an ISO 8601 duration without months or years
            {"grace": "-PT1S"}                           | grace must be a whole number of milliseconds
            {"grace": "PT0.0001S"}                       | grace must be a whole number of milliseconds
            {"grace": "PT9223372036854775807S"}          | grace must be a whole number of milliseconds
            {"audience": "org-01"}                       | audience must be an array, but is a string
            """)
    void refusesInvalidRound(String json, String expectedMessage) {
        assertThatThrownBy(() -> parse(json, OpenRoundRequest.newBuilder()))
                .isInstanceOf(ApiException.class)
                .hasMessageContaining(expectedMessage);
    }

    @Test
    void refusesDeepNestingWithoutOverflowingTheStack() {
        String json = "{\"condition\":" + "{\"all_of\":{\"conditions\":[".repeat(100_000);

        assertThatThrownBy(() -> parse(json, SubmitPledgeRequest.newBuilder()))
                .hasMessage("condition is nested deeper than the limit of 80 JSON objects");
    }

    @Test
    void setsUrlParametersAndRefusesConflictingOnes() {
        var request = GetRoundRequest.newBuilder();
        Json.setParameter(request, "wait", "PT2S");
        Json.setParameter(request, "stale", "true");

        assertThat(request.getWaitMillis()).isEqualTo(2_000);
        assertThat(request.getStale()).isTrue();
        assertThatThrownBy(() -> Json.setParameter(request, "wait", "PT3S")).hasMessageContaining("given twice");
        assertThatThrownBy(() -> Json.setParameter(request, "limit", "-1")).hasMessageContaining("limit must be");
        assertThatThrownBy(() -> Json.setParameter(request, "page", "1")).hasMessage("unknown parameter \"page\"");
    }

    @Test
    void readsFileWithByteOrderMarkAndNamesFileInErrors(@TempDir Path directory) throws IOException {
        Path file = directory.resolve("federation.json");
        assertThatThrownBy(() -> Json.readFile(file, Federation.newBuilder()))
                .hasMessage(file + ": no such file or directory");

        Files.writeString(file, "\uFEFF{\r\n\"id\": \"grid\"\r\n}\r\n");
        assertThat(Json.readFile(file, Federation.newBuilder()).getId()).isEqualTo("grid");

        Files.writeString(file, "{\"id\": 1}");
        assertThatThrownBy(() -> Json.readFile(file, Federation.newBuilder()))
                .hasMessage(file + ": id must be a string, but is a number");
    }

    @Property(tries = 5_000, seed = "1")
    void mutatedDocumentRoundTripsOrIsRefused(@ForAll @IntRange(max = 10_000) int position, @ForAll byte replacement) {
        byte[] json = PLEDGE.getBytes(UTF_8);
        json[position % json.length] = replacement;
        SubmitPledgeRequest request;
        try {
            request = Json.parse(json, SubmitPledgeRequest.newBuilder()).build();
        } catch (ApiException e) {
            assertThat(e.getError().getCode()).isEqualTo(ErrorCode.ERROR_CODE_INVALID_ARGUMENT);
            return;
        }
        assertThat(parse(Json.print(request), SubmitPledgeRequest.newBuilder()).build())
                .isEqualTo(request);
    }
}
