package dev.troth.protocol.json;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.JsonLocation;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.PrettyPrinter;
import com.fasterxml.jackson.core.util.DefaultIndenter;
import com.fasterxml.jackson.core.util.DefaultPrettyPrinter;
import com.fasterxml.jackson.core.util.Separators;
import com.google.protobuf.Message;
import com.google.protobuf.MessageOrBuilder;
import dev.troth.protocol.ApiException;
import dev.troth.protocol.ControlCharacters;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/** Parses and prints messages. Every parse error is an {@link ApiException} that names the field's path. */
public final class Json {
    // Field names come from clients, so they must not fill the JVM's string table.
    private static final JsonFactory FACTORY = JsonFactory.builder()
            .disable(JsonFactory.Feature.INTERN_FIELD_NAMES)
            .build();

    private Json() {}

    public static <B extends Message.Builder> B parse(byte[] utf8, B builder) {
        return parse(utf8, builder, Integer.MAX_VALUE);
    }

    /** Fails at the first condition node beyond {@code maxConditionNodeCount}, without reading the rest of {@code utf8}. */
    public static <B extends Message.Builder> B parse(byte[] utf8, B builder, int maxConditionNodeCount) {
        try (JsonParser parser = FACTORY.createParser(utf8)) {
            new MessageReader(parser, maxConditionNodeCount).readDocument(builder);
            return builder;
        } catch (JsonProcessingException e) {
            JsonLocation location = e.getLocation();
            String position =
                    location == null ? "" : " at line " + location.getLineNr() + ", column " + location.getColumnNr();
            // Jackson appends its input source or a parser feature to enable, which tells the sender nothing.
            String cause = e.getOriginalMessage()
                    .replaceFirst("( \\([^(]*\\[Source: |: enable `| \\(not recognized as one ).*", "");
            throw InputErrors.create("malformed JSON" + position + ": " + cause);
        } catch (IOException e) {
            throw InputErrors.create("malformed JSON: " + e.getMessage());
        }
    }

    /** As {@link #parse}; every error also names {@code file}. */
    public static <B extends Message.Builder> B readFile(Path file, B builder) {
        try {
            return parse(Files.readAllBytes(file), builder);
        } catch (IOException e) {
            throw InputErrors.createUnreadable(file, e);
        } catch (ApiException e) {
            throw InputErrors.create(file + ": " + e.getMessage());
        }
    }

    /** Sets the scalar field with the JSON name {@code name} from a URL parameter, unless it has another value. */
    public static void setParameter(Message.Builder builder, String name, String text) {
        JsonField field = JsonLayout.of(builder.getDescriptorForType()).findField(name);
        if (field == null || field.descriptor().isRepeated()) {
            throw InputErrors.create("unknown parameter " + InputErrors.quote(name));
        }
        Message.Builder owner = field.getOwnerBuilder(builder);
        Object value = ScalarValues.parse(field, name, text);
        if (owner.hasField(field.descriptor())
                && !owner.getField(field.descriptor()).equals(value)) {
            throw InputErrors.create(name + " is given twice, with different values");
        }
        owner.setField(field.descriptor(), value);
    }

    /** Escapes every control and format character, so that the result is safe on a terminal. */
    public static String print(MessageOrBuilder message) {
        return ControlCharacters.escape(new String(printUtf8(message), UTF_8));
    }

    public static byte[] printUtf8(MessageOrBuilder message) {
        return write(message, null);
    }

    /** As {@link #print}, indented by two spaces. The result has no final newline. */
    public static String printPretty(MessageOrBuilder message) {
        DefaultIndenter indenter = new DefaultIndenter("  ", "\n");
        Separators separators = Separators.createDefaultInstance()
                .withObjectFieldValueSpacing(Separators.Spacing.AFTER)
                .withObjectEmptySeparator("")
                .withArrayEmptySeparator("");
        PrettyPrinter printer = new DefaultPrettyPrinter(separators)
                .withObjectIndenter(indenter)
                .withArrayIndenter(indenter);
        return ControlCharacters.escape(new String(write(message, printer), UTF_8));
    }

    private static byte[] write(MessageOrBuilder message, @Nullable PrettyPrinter printer) {
        ByteArrayOutputStream output = new ByteArrayOutputStream();
        try (JsonGenerator generator = FACTORY.createGenerator(output)) {
            new MessageWriter(generator.setPrettyPrinter(printer)).writeObject(message);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return output.toByteArray();
    }
}
