package dev.troth.openadr.xml;

import static dev.troth.openadr.xml.Namespace.EI;
import static dev.troth.openadr.xml.Namespace.OADR;
import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.StringWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import javax.xml.XMLConstants;
import javax.xml.parsers.DocumentBuilder;
import javax.xml.parsers.DocumentBuilderFactory;
import javax.xml.parsers.ParserConfigurationException;
import javax.xml.stream.XMLOutputFactory;
import javax.xml.stream.XMLStreamException;
import javax.xml.stream.XMLStreamWriter;
import org.w3c.dom.Document;
import org.w3c.dom.Element;
import org.w3c.dom.Node;
import org.w3c.dom.Text;
import org.xml.sax.SAXException;
import org.xml.sax.helpers.DefaultHandler;

/** Converts between a message, such as {@code oadrPoll}, and the {@code oadrPayload} document that carries it. */
public final class Payloads {
    /** The largest request body. A registration of 1,000 data points takes about this much. */
    public static final int MAX_BYTES = 1 << 20;

    private static final int MAX_ELEMENT_DEPTH = 32;

    private Payloads() {}

    /** Ignores an XML signature, because TLS authenticates the sender. Throws {@link InvalidPayloadException}. */
    public static XmlElement parseMessage(byte[] body) {
        Document document;
        try {
            document = createDocumentBuilder().parse(new ByteArrayInputStream(body));
        } catch (SAXException | IOException e) {
            throw new InvalidPayloadException("invalid XML: " + e.getMessage());
        }
        // XML 1.1 allows control characters, which a response could not repeat.
        if (!document.getXmlVersion().equals("1.0")) {
            throw new InvalidPayloadException("the XML version must be 1.0, but is " + document.getXmlVersion());
        }
        XmlElement payload = convertElement(document.getDocumentElement());
        if (!payload.hasName(OADR, "oadrPayload")) {
            throw new InvalidPayloadException("the root element must be oadrPayload in " + OADR.getUri());
        }
        List<XmlElement> messages = payload.getChild(OADR, "oadrSignedObject").children();
        if (messages.size() != 1 || !messages.getFirst().namespaceUri().equals(OADR.getUri())) {
            throw new InvalidPayloadException("oadrSignedObject must contain one element, in " + OADR.getUri());
        }
        return messages.getFirst();
    }

    public static byte[] serializeMessage(XmlElement message) {
        StringWriter output = new StringWriter();
        try {
            XMLStreamWriter writer = XMLOutputFactory.newDefaultFactory().createXMLStreamWriter(output);
            writer.writeStartDocument(UTF_8.name(), "1.0");
            writer.writeStartElement(OADR.getPrefix(), "oadrPayload", OADR.getUri());
            for (Namespace namespace : Namespace.values()) {
                writer.writeNamespace(namespace.getPrefix(), namespace.getUri());
            }
            writer.writeStartElement(OADR.getUri(), "oadrSignedObject");
            writer.writeStartElement(message.namespaceUri(), message.name());
            writer.writeAttribute(EI.getUri(), "schemaVersion", "2.0b");
            writeContent(writer, message);
            writer.writeEndDocument();
            writer.close();
        } catch (XMLStreamException e) {
            throw new IllegalStateException("cannot serialize " + message.name(), e);
        }
        return output.toString().getBytes(UTF_8);
    }

    private static void writeContent(XMLStreamWriter writer, XmlElement element) throws XMLStreamException {
        writer.writeCharacters(element.text());
        for (XmlElement child : element.children()) {
            writer.writeStartElement(child.namespaceUri(), child.name());
            writeContent(writer, child);
            writer.writeEndElement();
        }
    }

    /** Refusing every DOCTYPE excludes external entities and entity expansion alike. */
    private static DocumentBuilder createDocumentBuilder() {
        try {
            DocumentBuilderFactory factory = DocumentBuilderFactory.newDefaultNSInstance();
            factory.setFeature(XMLConstants.FEATURE_SECURE_PROCESSING, true);
            factory.setFeature("http://apache.org/xml/features/disallow-doctype-decl", true);
            factory.setAttribute("jdk.xml.maxElementDepth", MAX_ELEMENT_DEPTH);
            DocumentBuilder builder = factory.newDocumentBuilder();
            // The default handler also prints each error to standard error.
            builder.setErrorHandler(new DefaultHandler());
            return builder;
        } catch (ParserConfigurationException e) {
            throw new IllegalStateException("the JDK's XML parser lacks a required feature", e);
        }
    }

    private static XmlElement convertElement(Element element) {
        List<XmlElement> children = new ArrayList<>();
        StringBuilder text = new StringBuilder();
        for (Node node = element.getFirstChild(); node != null; node = node.getNextSibling()) {
            if (node instanceof Element child) {
                children.add(convertElement(child));
            } else if (node instanceof Text characters) {
                text.append(characters.getData());
            }
        }
        return new XmlElement(
                Objects.requireNonNullElse(element.getNamespaceURI(), ""),
                element.getLocalName(),
                text.toString().strip(),
                List.copyOf(children));
    }
}
