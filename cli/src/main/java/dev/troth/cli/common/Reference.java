package dev.troth.cli.common;

import dev.troth.protocol.Identifiers;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.TypeConversionException;

/** An argument of the form {@code organization:name}, or a bare name in the organization that the command asks. */
public record Reference(@Nullable String organizationId, String name) {
    /** The default of a required parameter, which picocli always overwrites. */
    public static final Reference UNSET = new Reference(null, "");

    public static Reference parse(String text) {
        if (Identifiers.isValidId(text)) {
            return new Reference(Identifiers.getOrganizationId(text), Identifiers.getName(text));
        }
        if (Identifiers.isValidName(text)) {
            return new Reference(null, text);
        }
        throw new TypeConversionException(
                "expected NAME or ORGANIZATION:NAME, each matching [A-Za-z0-9._-]{1,64}; got '" + text + "'");
    }

    public String toId(String defaultOrganizationId) {
        return Identifiers.join(organizationId != null ? organizationId : defaultOrganizationId, name);
    }
}
