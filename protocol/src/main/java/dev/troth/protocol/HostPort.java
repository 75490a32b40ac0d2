package dev.troth.protocol;

import java.util.regex.Pattern;

/** A network address written {@code host:port}, with an IPv6 host in brackets. {@code host} has no brackets. */
public record HostPort(String host, int port) {
    private static final Pattern SYNTAX = Pattern.compile("(?:\\[([0-9A-Fa-f:.]+)]|([A-Za-z0-9._-]+)):([0-9]{1,5})");
    private static final int MAX_PORT = 65_535;

    /** Throws {@link IllegalArgumentException} if {@code address} is malformed. */
    public static HostPort parse(String address) {
        var matcher = SYNTAX.matcher(address);
        if (!matcher.matches() || Integer.parseInt(matcher.group(3)) > MAX_PORT) {
            throw new IllegalArgumentException(
                    "address=\"" + address + "\" is not host:port with a port of at most " + MAX_PORT);
        }
        String host = matcher.group(1) != null ? matcher.group(1) : matcher.group(2);
        return new HostPort(host, Integer.parseInt(matcher.group(3)));
    }
}
