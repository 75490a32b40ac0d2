package dev.troth.node.console;

import io.vertx.core.buffer.Buffer;
import io.vertx.core.http.HttpHeaders;
import io.vertx.core.http.MimeMapping;
import io.vertx.ext.web.Router;
import io.vertx.ext.web.RoutingContext;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/** Serves the console's files from this package's resources. They hold no data, so they need no token. */
public final class ConsoleRoutes {
    /** Admits no path separator and no class file. */
    private static final String FILE_PATH_PATTERN = "/console/(?<file>[a-z-]+\\.(?:js|css|svg))";

    /** With no Trusted Types policy allowed, the browser refuses every DOM call that parses a string as markup. */
    private static final String CONTENT_SECURITY_POLICY = "default-src 'none'; script-src 'self'; style-src 'self';"
            + " img-src 'self'; connect-src 'self'; base-uri 'none'; form-action 'none'; frame-ancestors 'none';"
            + " require-trusted-types-for 'script'; trusted-types 'none'";

    /** Holds only files that exist, so requests cannot grow it beyond the console's size. */
    private static final Map<String, byte[]> CONTENT_BY_FILE_NAME = new ConcurrentHashMap<>();

    private ConsoleRoutes() {}

    public static void addRoutes(Router router) {
        router.getWithRegex("/").handler(routing -> sendFile(routing, "index.html"));
        router.getWithRegex(FILE_PATH_PATTERN).handler(routing -> sendFile(routing, routing.pathParam("file")));
    }

    private static void sendFile(RoutingContext routing, String fileName) {
        byte[] content = CONTENT_BY_FILE_NAME.computeIfAbsent(fileName, ConsoleRoutes::readResource);
        if (content == null) {
            routing.fail(404);
            return;
        }
        routing.response()
                .putHeader(HttpHeaders.CONTENT_TYPE, MimeMapping.mimeTypeForFilename(fileName) + "; charset=utf-8")
                .putHeader(HttpHeaders.CACHE_CONTROL, "no-cache")
                .putHeader("content-security-policy", CONTENT_SECURITY_POLICY)
                .putHeader("x-content-type-options", "nosniff")
                .putHeader("referrer-policy", "no-referrer")
                .end(Buffer.buffer(content));
    }

    private static byte @Nullable [] readResource(String fileName) {
        try (InputStream input = ConsoleRoutes.class.getResourceAsStream(fileName)) {
            return input == null ? null : input.readAllBytes();
        } catch (IOException e) {
            throw new UncheckedIOException("cannot read the console resource " + fileName, e);
        }
    }
}
