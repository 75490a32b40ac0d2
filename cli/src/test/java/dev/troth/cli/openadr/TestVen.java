package dev.troth.cli.openadr;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.pkitesting.X509Bundle;
import java.io.File;
import java.io.StringReader;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import javax.net.ssl.SSLContext;
import javax.xml.parsers.DocumentBuilderFactory;
import javax.xml.transform.stream.StreamSource;
import javax.xml.validation.SchemaFactory;
import org.w3c.dom.Document;
import org.w3c.dom.NodeList;
import org.xml.sax.InputSource;

/**
 * A VEN that shares no code with the adapter. If the property {@code troth.openadr.schema} names a copy of
 * {@code oadr_20b.xsd}, it validates every message in both directions.
 */
final class TestVen implements AutoCloseable {
    record Response(Document document) {
        /** Returns the text of every element with this local name, in document order. */
        List<String> listTexts(String name) {
            NodeList nodes = document.getElementsByTagNameNS("*", name);
            List<String> texts = new ArrayList<>();
            for (int index = 0; index < nodes.getLength(); index++) {
                texts.add(nodes.item(index).getTextContent());
            }
            return texts;
        }

        String getMessageName() {
            return document.getDocumentElement().getFirstChild().getFirstChild().getLocalName();
        }

        int getCode() {
            return Integer.parseInt(listTexts("responseCode").getFirst());
        }
    }

    private final HttpClient httpClient;
    private final int port;

    /** {@code identity} is null for a client without a certificate. */
    TestVen(X509Bundle identity, X509Bundle authority, int port) throws Exception {
        SSLContext context = SSLContext.getInstance("TLS");
        context.init(
                identity == null ? null : identity.toKeyManagerFactory().getKeyManagers(),
                authority.toTrustManagerFactory().getTrustManagers(),
                null);
        httpClient = HttpClient.newBuilder().sslContext(context).build();
        this.port = port;
    }

    Response register(String profileName, boolean isPullModel) throws Exception {
        return sendMessage("EiRegisterParty", "oadrCreatePartyRegistration", """
                <pyld:requestID>r1</pyld:requestID><oadrProfileName>%s</oadrProfileName>
                <oadrTransportName>simpleHttp</oadrTransportName><oadrReportOnly>false</oadrReportOnly>
                <oadrXmlSignature>false</oadrXmlSignature><oadrHttpPullModel>%s</oadrHttpPullModel>
                """.formatted(profileName, isPullModel));
    }

    Response poll(String venId) throws Exception {
        return sendMessage("OadrPoll", "oadrPoll", "<ei:venID>" + venId + "</ei:venID>");
    }

    Response requestEvents(String venId) throws Exception {
        return sendMessage("EiEvent", "oadrRequestEvent", """
                <pyld:eiRequestEvent><pyld:requestID>r2</pyld:requestID><ei:venID>%s</ei:venID>
                <pyld:replyLimit>1</pyld:replyLimit></pyld:eiRequestEvent>
                """.formatted(venId));
    }

    Response answerEvent(String venId, String eventId, int modificationNumber, String optType, int code)
            throws Exception {
        return sendMessage(
                "EiEvent", "oadrCreatedEvent", """
                <pyld:eiCreatedEvent>
                <ei:eiResponse><ei:responseCode>200</ei:responseCode><pyld:requestID/></ei:eiResponse>
                <ei:eventResponses><ei:eventResponse><ei:responseCode>%d</ei:responseCode><pyld:requestID/>
                <ei:qualifiedEventID><ei:eventID>%s</ei:eventID><ei:modificationNumber>%d</ei:modificationNumber>
                </ei:qualifiedEventID><ei:optType>%s</ei:optType></ei:eventResponse></ei:eventResponses>
                <ei:venID>%s</ei:venID></pyld:eiCreatedEvent>
                """.formatted(code, eventId, modificationNumber, optType, venId));
    }

    /** {@code qualifiedEventId} is an element, or empty for an opt schedule. */
    Response optOut(String venId, String qualifiedEventId) throws Exception {
        return sendMessage("EiOpt", "oadrCreateOpt", """
                <ei:optID>o1</ei:optID><ei:optType>optOut</ei:optType><ei:optReason>emergency</ei:optReason>
                <ei:venID>%s</ei:venID><ei:createdDateTime>2027-01-01T00:00:00Z</ei:createdDateTime>
                <pyld:requestID>r3</pyld:requestID>%s<ei:eiTarget/>
                """.formatted(venId, qualifiedEventId));
    }

    Response sendMessage(String service, String name, String content) throws Exception {
        String payload = createPayload(name, content);
        validatePayload(payload);
        HttpResponse<String> response = post(service, payload);
        assertThat(response.statusCode()).as(response.body()).isEqualTo(200);
        validatePayload(response.body());
        return new Response(DocumentBuilderFactory.newDefaultNSInstance()
                .newDocumentBuilder()
                .parse(new InputSource(new StringReader(response.body()))));
    }

    HttpResponse<String> post(String service, String body) throws Exception {
        return httpClient.send(
                HttpRequest.newBuilder(URI.create("https://127.0.0.1:" + port + "/OpenADR2/Simple/2.0b/" + service))
                        .header("Content-Type", "application/xml")
                        .timeout(Duration.ofMinutes(2))
                        .POST(HttpRequest.BodyPublishers.ofString(body))
                        .build(),
                HttpResponse.BodyHandlers.ofString());
    }

    static String createPayload(String name, String content) {
        return """
                <oadrPayload xmlns="http://openadr.org/oadr-2.0b/2012/07"
                    xmlns:ei="http://docs.oasis-open.org/ns/energyinterop/201110"
                    xmlns:pyld="http://docs.oasis-open.org/ns/energyinterop/201110/payloads">
                <oadrSignedObject><%s ei:schemaVersion="2.0b">%s</%s></oadrSignedObject></oadrPayload>
                """.formatted(name, content, name);
    }

    @Override
    public void close() {
        httpClient.shutdownNow();
    }

    private static void validatePayload(String payload) throws Exception {
        String schemaFile = System.getProperty("troth.openadr.schema");
        if (schemaFile != null) {
            SchemaFactory.newDefaultInstance()
                    .newSchema(new File(schemaFile))
                    .newValidator()
                    .validate(new StreamSource(new StringReader(payload)));
        }
    }
}
