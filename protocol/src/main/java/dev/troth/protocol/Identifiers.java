package dev.troth.protocol;

/** Joins and splits identifiers of the form {@code organization:name}. */
public final class Identifiers {
    public static final int MAX_NAME_LENGTH = 64;

    /** A table, because range tests mispredict on names that mix letters and digits, and every input has several. */
    private static final boolean[] IS_NAME_CHARACTER = new boolean[128];

    static {
        "ABCDEFGHIJKLMNOPQRSTUVWXYZabcdefghijklmnopqrstuvwxyz0123456789._-"
                .chars()
                .forEach(character -> IS_NAME_CHARACTER[character] = true);
    }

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

    /** As {@link #isValidName(String)}, for the UTF-8 from {@code start} to {@code end}. */
    public static boolean isValidName(byte[] bytes, int start, int end) {
        if (end <= start || end - start > MAX_NAME_LENGTH) {
            return false;
        }
        for (int index = start; index < end; index++) {
            if (bytes[index] < 0 || !IS_NAME_CHARACTER[bytes[index]]) {
                return false;
            }
        }
        return true;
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
            if (character >= IS_NAME_CHARACTER.length || !IS_NAME_CHARACTER[character]) {
                return false;
            }
        }
        return true;
    }
}
