package dev.troth.core.rules;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import com.google.protobuf.Descriptors.Descriptor;
import com.google.protobuf.Descriptors.EnumValueDescriptor;
import com.google.protobuf.Descriptors.FieldDescriptor;
import dev.troth.core.validation.Validation;
import dev.troth.proto.Block;
import dev.troth.proto.Command;
import dev.troth.proto.Condition;
import dev.troth.proto.ConditionList;
import dev.troth.proto.OptionsProto;
import dev.troth.proto.StreamMessage;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

final class WireSchemaTest {
    private static final WireSchema COMMAND_SCHEMA =
            WireSchema.createAll(Command.getDescriptor()).apply(Rules.VERSION_1);

    /** The resource lists the schema of release 0.1.0. A new field or enum value that fails this test lacks its option. */
    @Test
    void inputsOfVersion1HaveTheFieldsOfTheRelease() throws IOException {
        SortedMap<String, String> types = describeInputs(Rules.VERSION_1);
        // Execution ignores the first and compares the second with ACKNOWLEDGE only, so neither needs hiding.
        types.computeIfPresent("Federation", (_, fields) -> fields.replace(" 3:UINT32", ""));
        types.computeIfPresent("StreamControl", (_, values) -> values.replace(" 3", ""));

        assertMatchesResource(types, "version-1-inputs.txt");
    }

    /** The resource lists the schema of release 0.2.0. */
    @Test
    void inputsOfVersion2HaveTheFieldsOfTheRelease() throws IOException {
        assertMatchesResource(describeInputs(Rules.VERSION_2), "version-2-inputs.txt");
    }

    /** The resource lists the schema of release 0.3.0. */
    @Test
    void inputsOfVersion3HaveTheFieldsOfTheRelease() throws IOException {
        assertMatchesResource(describeInputs(Rules.VERSION_3), "version-3-inputs.txt");
    }

    /** The resource lists the schema of release 0.4.0. */
    @Test
    void inputsOfVersion4HaveTheFieldsOfTheRelease() throws IOException {
        assertMatchesResource(describeInputs(Rules.VERSION_4), "version-4-inputs.txt");
    }

    /** The fixture lists the schema of release 0.5.0. */
    @Test
    void inputsOfVersion5HaveTheFieldsOfTheRelease() throws IOException {
        Path file = Path.of("src/test/resources/dev/troth/core/rules/version-5-inputs.txt");
        List<String> lines = describeInputs(Rules.VERSION_5).entrySet().stream()
                .map(type -> type.getKey() + type.getValue())
                .toList();
        if (Boolean.getBoolean("troth.fixtures.write") && Files.notExists(file)) {
            Files.write(file, lines);
        }

        assertThat(lines).containsExactlyElementsOf(Files.readAllLines(file));
    }

    private static SortedMap<String, String> describeInputs(Rules rules) {
        SortedMap<String, String> types = new TreeMap<>();
        describeType(Block.getDescriptor(), rules, types);
        describeType(StreamMessage.getDescriptor(), rules, types);
        return types;
    }

    private void assertMatchesResource(SortedMap<String, String> types, String resourceName) throws IOException {
        try (InputStream expected = getClass().getResourceAsStream(resourceName)) {
            assertThat(types.entrySet().stream().map(type -> type.getKey() + type.getValue()))
                    .containsExactlyElementsOf(
                            new String(expected.readAllBytes(), UTF_8).lines().toList());
        }
    }

    @Test
    void newestVersionHidesNothing() {
        assertThat(WireSchema.createAll(Block.getDescriptor())
                        .apply(Rules.NEWEST)
                        .canHideContent())
                .isFalse();
        assertThat(WireSchema.createAll(StreamMessage.getDescriptor())
                        .apply(Rules.NEWEST)
                        .canHideContent())
                .isFalse();
    }

    @Test
    void contentOfTheSameVersionIsNotCopied() {
        ByteString bytes = createPledge(0).toByteString();

        assertThat(COMMAND_SCHEMA.hideNewerContent(bytes)).isSameAs(bytes);
    }

    @Test
    void refusalNamesTheFieldAndItsVersion() throws IOException {
        Command command = Command.parseFrom(
                COMMAND_SCHEMA.hideNewerContent(createPledge(5).toByteString()));

        assertThat(Validation.validateCommand(command, "east").getMessage())
                .isEqualTo("condition.all_of.conditions[0] has min_kw, which needs rules version 2;"
                        + " this organization has not activated that version yet");
    }

    private static Command createPledge(long conditionKw) {
        Command.Builder command = Command.newBuilder();
        command.getSubmitPledgeBuilder()
                .setRoundId("home:r")
                .setName("p")
                .getTermsBuilder()
                .setResource("east:plant")
                .setKw(1)
                .getConditionBuilder()
                .setAllOf(ConditionList.newBuilder()
                        .addConditions(Condition.newBuilder()
                                .setRequiresPledge("west:line")
                                .setMinKw(conditionKw)));
        return command.build();
    }

    private static void describeType(Descriptor type, Rules rules, SortedMap<String, String> types) {
        if (types.putIfAbsent(type.getName(), "") != null) {
            return;
        }
        for (FieldDescriptor field : type.getFields()) {
            if (rules.precedes(WireSchema.getFirstVersion(field))) {
                continue;
            }
            String typeName = field.getType().name();
            if (field.getType() == FieldDescriptor.Type.MESSAGE) {
                typeName = field.getMessageType().getName();
                describeType(field.getMessageType(), rules, types);
            } else if (field.getType() == FieldDescriptor.Type.ENUM) {
                typeName = field.getEnumType().getName();
                types.put(typeName, describeValues(field, rules));
            }
            types.merge(
                    type.getName(),
                    " " + field.getNumber() + ":" + typeName + (field.isRepeated() ? "[]" : ""),
                    String::concat);
        }
    }

    private static String describeValues(FieldDescriptor field, Rules rules) {
        var numbers = new StringBuilder();
        for (EnumValueDescriptor value : field.getEnumType().getValues()) {
            assertThat(value.getNumber()).isBetween(0, WireSchema.HIDDEN_ENUM_VALUE - 1);
            if (!rules.precedes(value.getOptions().getExtension(OptionsProto.valueSinceRules))) {
                numbers.append(' ').append(value.getNumber());
            }
        }
        return numbers.toString();
    }
}
