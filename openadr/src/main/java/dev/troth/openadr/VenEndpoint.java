package dev.troth.openadr;

import static dev.troth.openadr.xml.Namespace.EI;
import static dev.troth.openadr.xml.Namespace.OADR;
import static dev.troth.openadr.xml.Namespace.PYLD;

import dev.troth.openadr.dispatch.Event;
import dev.troth.openadr.dispatch.Opt;
import dev.troth.openadr.dispatch.Reply;
import dev.troth.openadr.dispatch.ResponseCode;
import dev.troth.openadr.dispatch.VenSession;
import dev.troth.openadr.xml.InvalidPayloadException;
import dev.troth.openadr.xml.XmlElement;
import dev.troth.protocol.json.InputErrors;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Answers the messages of one VEN, which its TLS certificate has already identified. Its tasks must run one at a time.
 *
 * <p>The configuration is the registration, and the registrationID equals the venID, so a VEN keeps polling across a
 * restart of this server without registering again.
 */
final class VenEndpoint {
    private static final Logger LOGGER = LoggerFactory.getLogger(VenEndpoint.class);
    private static final String PROFILE_NAME = "2.0b";
    private static final String TRANSPORT_NAME = "simpleHttp";
    private static final Reply OPT_SCHEDULE_REFUSAL = new Reply(
            ResponseCode.NOT_ALLOWED, "opt schedules are not supported; change the resource's capacity schedule");

    private final VtnSettings settings;
    private final VenProfile ven;
    private final VenSession session;

    VenEndpoint(VtnSettings settings, VenProfile ven, VenSession session) {
        this.settings = settings;
        this.ven = ven;
        this.session = session;
    }

    /**
     * Stores the optOuts of {@code message}, and returns the task that answers it. Any thread may call this. Both may throw
     * {@link InvalidPayloadException}, and the task throws {@code ApiException} if the organization's log is unavailable.
     */
    Supplier<XmlElement> receiveMessage(XmlElement message) {
        return switch (message.name()) {
            case "oadrCreatedEvent" ->
                receiveIfOwnVenId(message.getChild(PYLD, "eiCreatedEvent"), this::receiveAnswers);
            case "oadrCreateOpt" -> receiveIfOwnVenId(message, this::receiveOpt);
            default -> () -> handleMessage(message);
        };
    }

    private XmlElement handleMessage(XmlElement message) {
        return switch (message.name()) {
            case "oadrQueryRegistration" -> createRegistration(message, Reply.OK, false);
            case "oadrCreatePartyRegistration" -> registerParty(message);
            case "oadrCancelPartyRegistration" ->
                createReply("oadrCanceledPartyRegistration", message, checkRegistrationId(message))
                        .appendChildren(listRegistrationIds());
            case "oadrPoll" -> serveIfOwnVenId(message, () -> poll(message));
            case "oadrRequestEvent" -> {
                XmlElement request = message.getChild(PYLD, "eiRequestEvent");
                yield serveIfOwnVenId(request, () -> requestEvents(request));
            }
            case "oadrCancelOpt" -> createReply("oadrCanceledOpt", message, OPT_SCHEDULE_REFUSAL);
            case "oadrRegisterReport" -> acceptReport("oadrRegisteredReport", message);
            case "oadrUpdateReport" -> acceptReport("oadrUpdatedReport", message);
            case "oadrResponse", "oadrCreatedReport", "oadrRegisteredReport" -> createResponse(message, Reply.OK);
            default ->
                createResponse(
                        message,
                        new Reply(
                                ResponseCode.NOT_RECOGNIZED, InputErrors.quote(message.name()) + " is not supported"));
        };
    }

    private XmlElement registerParty(XmlElement request) {
        boolean isSupported = request.getChild(OADR, "oadrProfileName").text().equals(PROFILE_NAME)
                && request.getChild(OADR, "oadrTransportName").text().equals(TRANSPORT_NAME)
                && parseBoolean(request, "oadrHttpPullModel", true)
                && !parseBoolean(request, "oadrXmlSignature", false)
                && !parseBoolean(request, "oadrReportOnly", false);
        Reply reply = isSupported
                ? checkVenId(request)
                : new Reply(
                        ResponseCode.INVALID_DATA,
                        "a VEN must register with oadrProfileName=2.0b, oadrTransportName=simpleHttp,"
                                + " oadrHttpPullModel=true, oadrXmlSignature=false and oadrReportOnly=false");
        if (reply.isOk()) {
            session.scheduleResend();
            LOGGER.info("Registered: ven_id={} resource={}", ven.venId(), ven.resourceId());
        }
        return createRegistration(request, reply, reply.isOk());
    }

    private XmlElement createRegistration(XmlElement request, Reply reply, boolean isRegistered) {
        XmlElement transport =
                OADR.createElement("oadrTransport", OADR.createElement("oadrTransportName", TRANSPORT_NAME));
        XmlElement profile = OADR.createElement(
                "oadrProfile",
                OADR.createElement("oadrProfileName", PROFILE_NAME),
                OADR.createElement("oadrTransports", transport));
        return createReply("oadrCreatedPartyRegistration", request, reply)
                .appendChildren(isRegistered ? listRegistrationIds() : List.of())
                .appendChildren(List.of(
                        EI.createElement("vtnID", settings.vtnId()),
                        OADR.createElement("oadrProfiles", profile),
                        OADR.createElement(
                                "oadrRequestedOadrPollFreq", EventXml.encodeDuration(settings.pollInterval()))));
    }

    private List<XmlElement> listRegistrationIds() {
        return List.of(EI.createElement("registrationID", ven.venId()), EI.createElement("venID", ven.venId()));
    }

    private XmlElement poll(XmlElement request) {
        List<Event> events = session.pollEvents().orElse(null);
        Reply reply = createWarningReply();
        if (events == null) {
            return createResponse(request, reply);
        }
        XmlElement distribution = reply.equals(Reply.OK)
                ? OADR.createElement("oadrDistributeEvent")
                : createReply("oadrDistributeEvent", request, reply);
        return distribution.appendChildren(encodeEvents(events));
    }

    /** The description of a reply is the only text that reaches a VEN without a modification of an event. */
    private Reply createWarningReply() {
        return new Reply(
                ResponseCode.OK,
                Stream.concat(
                                Stream.of(Reply.OK.description()),
                                session.formatWarningUpdates().stream().limit(EventXml.MAX_COMMENTED_EFFECTS))
                        .collect(Collectors.joining("; ")));
    }

    /** Ignores replyLimit, because the VEN would take each event beyond it as cancelled. */
    private XmlElement requestEvents(XmlElement request) {
        List<Event> events = session.distributeEvents();
        return createReply("oadrDistributeEvent", request, createWarningReply()).appendChildren(encodeEvents(events));
    }

    private List<XmlElement> encodeEvents(List<Event> events) {
        List<XmlElement> elements = new ArrayList<>();
        elements.add(PYLD.createElement("requestID", UUID.randomUUID().toString()));
        elements.add(EI.createElement("vtnID", settings.vtnId()));
        events.forEach(event ->
                elements.add(EventXml.encodeEvent(event, session.formatWarnings(event), ven, session.getTime())));
        return elements;
    }

    /** An answer with an error code is not logged: a decline could never be undone. */
    private Supplier<XmlElement> receiveAnswers(XmlElement request) {
        XmlElement summary = request.getChild(EI, "eiResponse");
        if (reportsError(summary)) {
            return () -> createResponse(summary, Reply.OK);
        }
        List<Opt> opts = request.findChild(EI, "eventResponses").stream()
                .flatMap(responses -> responses.listChildren(EI, "eventResponse").stream())
                .filter(response -> !reportsError(response))
                .map(VenEndpoint::parseOpt)
                .toList();
        var received = session.receiveOpts(opts);
        return () -> createResponse(summary, session.recordOpts(received));
    }

    private boolean reportsError(XmlElement response) {
        String code = response.getChild(EI, "responseCode").text();
        boolean isError = !code.startsWith("2");
        if (isError) {
            LOGGER.warn(
                    "The VEN reports an error, so its answer is not logged: ven_id={} code={} description={}",
                    ven.venId(),
                    InputErrors.quote(code),
                    InputErrors.quote(response.getOptionalText(EI, "responseDescription")));
        }
        return isError;
    }

    private Supplier<XmlElement> receiveOpt(XmlElement request) {
        XmlElement optId =
                EI.createElement("optID", request.getChild(EI, "optID").text());
        var received =
                request.findChild(EI, "qualifiedEventID").map(_ -> session.receiveOpts(List.of(parseOpt(request))));
        return () -> createReply(
                        "oadrCreatedOpt",
                        request,
                        received.map(session::recordOpts).orElse(OPT_SCHEDULE_REFUSAL))
                .appendChildren(List.of(optId));
    }

    /** The server requests no report, so it only acknowledges them. */
    private XmlElement acceptReport(String responseName, XmlElement request) {
        return createVenReply(responseName, request, checkVenId(request));
    }

    private XmlElement serveIfOwnVenId(XmlElement request, Supplier<XmlElement> handler) {
        Reply reply = checkVenId(request);
        return reply.isOk() ? handler.get() : createResponse(request, reply);
    }

    private Supplier<XmlElement> receiveIfOwnVenId(
            XmlElement request, Function<XmlElement, Supplier<XmlElement>> receiver) {
        Reply reply = checkVenId(request);
        return reply.isOk() ? receiver.apply(request) : () -> createResponse(request, reply);
    }

    private Reply checkRegistrationId(XmlElement request) {
        String registrationId = request.getOptionalText(EI, "registrationID");
        return registrationId.isEmpty() || registrationId.equals(ven.venId())
                ? checkVenId(request)
                : new Reply(
                        ResponseCode.INVALID_ID,
                        "registrationID=" + InputErrors.quote(registrationId)
                                + ", but this certificate has registrationID=" + ven.venId());
    }

    private Reply checkVenId(XmlElement request) {
        String venId = request.getOptionalText(EI, "venID");
        return venId.isEmpty() || venId.equals(ven.venId())
                ? Reply.OK
                : new Reply(
                        ResponseCode.INVALID_ID,
                        "venID=" + InputErrors.quote(venId) + ", but this certificate has venID=" + ven.venId());
    }

    private XmlElement createResponse(XmlElement request, Reply reply) {
        return createVenReply("oadrResponse", request, reply);
    }

    private XmlElement createVenReply(String name, XmlElement request, Reply reply) {
        return createReply(name, request, reply).appendChildren(List.of(EI.createElement("venID", ven.venId())));
    }

    private XmlElement createReply(String name, XmlElement request, Reply reply) {
        if (!reply.isOk()) {
            LOGGER.warn("Refused a request: ven_id={} code={} {}", ven.venId(), reply.code(), reply.description());
        }
        return OADR.createElement(
                name,
                EI.createElement(
                        "eiResponse",
                        EI.createElement(
                                "responseCode", Integer.toString(reply.code().getNumber())),
                        EI.createElement("responseDescription", reply.description()),
                        PYLD.createElement("requestID", request.getOptionalText(PYLD, "requestID"))));
    }

    private static Opt parseOpt(XmlElement element) {
        XmlElement qualifiedId = element.getChild(EI, "qualifiedEventID");
        String number = qualifiedId.getChild(EI, "modificationNumber").text();
        if (!number.matches("\\+?[0-9]{1,10}")) {
            throw createValueError("modificationNumber", "an unsigned integer", number);
        }
        String optType = element.getChild(EI, "optType").text();
        boolean optIn = switch (optType) {
            case "optIn" -> true;
            case "optOut" -> false;
            default -> throw createValueError("optType", "optIn or optOut", optType);
        };
        return new Opt(qualifiedId.getChild(EI, "eventID").text(), Long.parseLong(number), optIn);
    }

    private static boolean parseBoolean(XmlElement parent, String name, boolean defaultValue) {
        String text = parent.getOptionalText(OADR, name);
        return switch (text) {
            case "" -> defaultValue;
            case "true", "1" -> true;
            case "false", "0" -> false;
            default -> throw createValueError(name, "true or false", text);
        };
    }

    private static InvalidPayloadException createValueError(String name, String expected, String actual) {
        return new InvalidPayloadException(name + " must be " + expected + ", but is " + InputErrors.quote(actual));
    }
}
