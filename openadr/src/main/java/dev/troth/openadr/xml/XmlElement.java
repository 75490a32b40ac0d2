package dev.troth.openadr.xml;

import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/** An immutable element without attributes. {@code text} has no leading or trailing whitespace once parsed. */
public record XmlElement(String namespaceUri, String name, String text, List<XmlElement> children) {
    public XmlElement appendChildren(List<XmlElement> moreChildren) {
        return new XmlElement(
                namespaceUri,
                name,
                text,
                Stream.concat(children.stream(), moreChildren.stream()).toList());
    }

    public boolean hasName(Namespace namespace, String expectedName) {
        return namespaceUri.equals(namespace.getUri()) && name.equals(expectedName);
    }

    public List<XmlElement> listChildren(Namespace namespace, String childName) {
        return children.stream()
                .filter(child -> child.hasName(namespace, childName))
                .toList();
    }

    /** Throws {@link InvalidPayloadException} if there are several. */
    public Optional<XmlElement> findChild(Namespace namespace, String childName) {
        List<XmlElement> matches = listChildren(namespace, childName);
        if (matches.size() > 1) {
            throw new InvalidPayloadException(name + " has " + matches.size() + " " + childName + " elements");
        }
        return matches.stream().findFirst();
    }

    /** Throws {@link InvalidPayloadException} unless there is exactly one. */
    public XmlElement getChild(Namespace namespace, String childName) {
        return findChild(namespace, childName)
                .orElseThrow(() -> new InvalidPayloadException(name + " has no " + childName + " element"));
    }

    /** Returns the empty string if the child is absent. */
    public String getOptionalText(Namespace namespace, String childName) {
        return findChild(namespace, childName).map(XmlElement::text).orElse("");
    }
}
