package dev.troth.protocol;

/** Joins and splits identifiers of the form {@code organization:name}. */
public final class Identifiers {
    public static final int MAX_NAME_LENGTH = 64;

    private Identifiers() {}

    public static String join(String organizationId, String name) {
        return organizationId + ':' + name;
    }

    /** Requires {@link #isValidId}. */
    public static String getOrganizationId(String id) {
        return id.substring(0, id.indexOf(':'));
    }

    /** Requires {@link #isValidId}. */
    public static String getName(String id) {
        return id.substring(id.indexOf(':') + 1);
    }

    /** Returns whether {@code name} matches {@code [A-Za-z0-9._-]{1,64}}. Organization ids follow the same rule. */
    public static boolean isValidName(String name) {
        return isValidName(name, 0, name.length());
    }

    public static boolean isValidId(String id) {
        int separator = id.indexOf(':');
        return separator >= 0 && isValidName(id, 0, separator) && isValidName(id, separator + 1, id.length());
    }

    private static boolean isValidName(String text, int start, int end) {
        if (end <= start || end - start > MAX_NAME_LENGTH) {
            return false;
        }
        for (int index = start; index < end; index++) {
            char character = text.charAt(index);
            boolean allowed = (character >= 'a' && character <= 'z')
                    || (character >= '0' && character <= '9')
                    || (character >= 'A' && character <= 'Z')
                    || character == '.'
                    || character == '_'
                    || character == '-';
            if (!allowed) {
                return false;
            }
        }
        return true;
    }
}
