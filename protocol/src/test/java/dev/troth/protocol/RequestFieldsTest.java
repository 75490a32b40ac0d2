package dev.troth.protocol;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.Descriptors.Descriptor;
import com.google.protobuf.Descriptors.EnumValueDescriptor;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.Descriptors.MethodDescriptor;
import dev.troth.proto.ApiProto;
import dev.troth.proto.MembershipProto;
import dev.troth.proto.OptionsProto;
import java.io.IOException;
import java.io.InputStream;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

final class RequestFieldsTest {
    private static final int RELEASED_RULES_VERSION = 5;

    /** The client sends these without reading the rules version, so {@code since_rules} does not guard their fields. */
    private static final Set<String> UNCHECKED_METHODS =
            Set.of("GetStatus", "DeclareDiskIntact", "ProveMembership", "WatchOutcomes", "ExportRound");

    /**
     * The resource lists the requests of release 0.5.0, which are those of 0.4.0, with the {@code since_rules} of each field
     * that has one. A release ignores an unknown field. WireSchemaTest covers the commands.
     */
    @Test
    void everyNewRequestFieldHasAGuard() throws IOException {
        SortedMap<String, String> types = new TreeMap<>();
        Stream.of(ApiProto.getDescriptor(), MembershipProto.getDescriptor())
                .flatMap(file -> file.getServices().stream())
                .flatMap(service -> service.getMethods().stream())
                .forEach(method -> describeType(method.getInputType(), method, types));

        try (InputStream resource = getClass().getResourceAsStream("released-requests.txt")) {
            var expected = new String(resource.readAllBytes(), UTF_8).lines().toList();
            types.keySet()
                    .retainAll(
                            expected.stream().map(line -> line.split(" ", 2)[0]).toList());

            assertThat(types.entrySet().stream().map(type -> type.getKey() + type.getValue()))
                    .as(
                            "a new request field needs since_rules; in a request of %s it needs a guard of its own, such as"
                                    + " a signature that covers it, and then an entry in released-requests.txt",
                            UNCHECKED_METHODS)
                    .containsExactlyElementsOf(expected);
        }
    }

    private static void describeType(Descriptor type, MethodDescriptor method, SortedMap<String, String> types) {
        if (RequestFields.isCommand(type) || types.putIfAbsent(type.getName(), "") != null) {
            return;
        }
        int maxVersion = UNCHECKED_METHODS.contains(method.getName()) ? Integer.MAX_VALUE : RELEASED_RULES_VERSION;
        StringBuilder text = new StringBuilder();
        for (FieldDescriptor field : type.getFields()) {
            int version = field.getOptions().getExtension(OptionsProto.sinceRules);
            if (version > maxVersion) {
                continue;
            }
            text.append(' ').append(field.getName()).append(version == 0 ? "" : "@" + version);
            if (field.getType() == FieldDescriptor.Type.MESSAGE) {
                describeType(field.getMessageType(), method, types);
            } else if (field.getType() == FieldDescriptor.Type.ENUM) {
                text.append(field.getEnumType().getValues().stream()
                        .filter(value -> value.getOptions().getExtension(OptionsProto.valueSinceRules) <= maxVersion)
                        .map(EnumValueDescriptor::getNumber)
                        .toList());
            }
        }
        types.put(type.getName(), text.toString());
    }
}
