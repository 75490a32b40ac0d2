package dev.troth.openadr.xml;

import java.util.List;
import java.util.Locale;

/** The namespaces of OpenADR 2.0b that this server reads or writes. */
public enum Namespace {
    OADR("http://openadr.org/oadr-2.0b/2012/07"),
    EI("http://docs.oasis-open.org/ns/energyinterop/201110"),
    PYLD("http://docs.oasis-open.org/ns/energyinterop/201110/payloads"),
    EMIX("http://docs.oasis-open.org/ns/emix/2011/06"),
    POWER("http://docs.oasis-open.org/ns/emix/2011/06/power"),
    SCALE("http://docs.oasis-open.org/ns/emix/2011/06/siscale"),
    XCAL("urn:ietf:params:xml:ns:icalendar-2.0"),
    STRM("urn:ietf:params:xml:ns:icalendar-2.0:stream");

    private final String uri;

    Namespace(String uri) {
        this.uri = uri;
    }

    public String getUri() {
        return uri;
    }

    public String getPrefix() {
        return name().toLowerCase(Locale.ROOT);
    }

    public XmlElement createElement(String name, XmlElement... children) {
        return new XmlElement(uri, name, "", List.of(children));
    }

    public XmlElement createElement(String name, String text) {
        return new XmlElement(uri, name, text, List.of());
    }
}
