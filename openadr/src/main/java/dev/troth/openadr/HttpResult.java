package dev.troth.openadr;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.vertx.core.buffer.Buffer;

/** The response to one of a VEN's requests. */
record HttpResult(int status, String contentType, Buffer body) {
    static HttpResult createError(int status, String message) {
        return new HttpResult(status, "text/plain; charset=utf-8", Buffer.buffer((message + "\n").getBytes(UTF_8)));
    }
}
