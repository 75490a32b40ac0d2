package dev.troth.node.api.server;

import com.google.protobuf.Descriptors.Descriptor;
import com.google.protobuf.Descriptors.FieldDescriptor;
import dev.troth.proto.ApiError;
import dev.troth.protocol.json.JsonField;
import dev.troth.protocol.json.JsonLayout;
import io.vertx.core.json.JsonArray;
import io.vertx.core.json.JsonObject;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;

/** Derives the OpenAPI 3.1 document from the route table and the JSON layout that the server itself uses. */
final class OpenApiDocument {
    static final String TEXT = print();

    private final Map<String, Object> schemas = new TreeMap<>();
    private final Map<String, JsonObject> paths = new TreeMap<>();

    private OpenApiDocument() {}

    private static String print() {
        OpenApiDocument document = new OpenApiDocument();
        Endpoints.UNARY.forEach(endpoint -> document.addOperation(endpoint.route()));
        document.addOperation(Endpoints.EXPORT_ROUND);
        Endpoints.WITHOUT_TOKEN.forEach(document::addOperation);
        return document.toJson().encodePrettily() + '\n';
    }

    private JsonObject toJson() {
        JsonObject error = describeResponse(
                "400, 401, 403, 404, 409 or 413: refused. 429 or 503: the result is unknown, so send the request again.",
                ApiError.getDescriptor());
        return JsonObject.of(
                "openapi", "3.1.0",
                "info", JsonObject.of("title", "Troth", "version", "1"),
                "security", JsonArray.of(JsonObject.of("token", JsonArray.of())),
                "paths", new JsonObject(new TreeMap<String, Object>(paths)),
                "components",
                        JsonObject.of(
                                "securitySchemes",
                                        JsonObject.of("token", JsonObject.of("type", "http", "scheme", "bearer")),
                                "responses", JsonObject.of("Error", error),
                                "schemas", new JsonObject(schemas)));
    }

    private void addOperation(Route route) {
        // Opening a round takes its name where reading one takes its id, and OpenAPI allows one name for the segment.
        boolean sharesPath = route.rpc().getName().equals("OpenRound");
        JsonArray parameters = new JsonArray();
        List<JsonField> bodyFields = new ArrayList<>();
        for (JsonField field : JsonLayout.of(route.rpc().getInputType()).getFields()) {
            boolean inPath = route.path().contains('{' + field.name() + '}');
            if (inPath || !route.hasBody()) {
                JsonObject parameter = JsonObject.of(
                        "name",
                        field.name(),
                        "in",
                        inPath ? "path" : "query",
                        "required",
                        inPath,
                        "schema",
                        describeField(field));
                if (sharesPath) {
                    parameter
                            .put("name", "round_id")
                            .put("description", "The new round's name, without the organization");
                }
                parameters.add(parameter);
            } else {
                bodyFields.add(field);
            }
        }
        JsonObject operation = JsonObject.of("operationId", route.rpc().getName(), "parameters", parameters);
        if (Endpoints.WITHOUT_TOKEN.contains(route)) {
            operation.put("security", new JsonArray());
        }
        if (!bodyFields.isEmpty()) {
            operation.put(
                    "requestBody",
                    JsonObject.of("required", true, "content", describeContent(describeObject(bodyFields))));
        }
        paths.computeIfAbsent(sharesPath ? "/v1/rounds/{round_id}" : route.path(), _ -> new JsonObject())
                .put(
                        route.httpMethod().name().toLowerCase(Locale.ROOT),
                        operation.put("responses", describeResponses(route)));
    }

    private JsonObject describeResponses(Route route) {
        Descriptor type = route.rpc().getOutputType();
        JsonObject responses = JsonObject.of(
                "200",
                route.rpc().isServerStreaming()
                        ? JsonObject.of(
                                "description",
                                "A file",
                                "content",
                                JsonObject.of(HttpBundleStream.CONTENT_TYPE, new JsonObject()))
                        : describeResponse("Certified", type));
        if (route.waitsForHome()) {
            responses.put("202", describeResponse("The round's home has not answered yet", type));
        }
        return responses.put("default", JsonObject.of("$ref", "#/components/responses/Error"));
    }

    private JsonObject describeResponse(String description, Descriptor type) {
        return JsonObject.of("description", description, "content", describeContent(getReference(type)));
    }

    private static JsonObject describeContent(JsonObject schema) {
        return JsonObject.of(HttpCall.JSON_TYPE, JsonObject.of("schema", schema));
    }

    private JsonObject getReference(Descriptor type) {
        // The placeholder ends the recursion of a type that contains itself.
        if (schemas.putIfAbsent(type.getName(), new JsonObject()) == null) {
            schemas.put(type.getName(), describeObject(JsonLayout.of(type).getFields()));
        }
        return JsonObject.of("$ref", "#/components/schemas/" + type.getName());
    }

    private JsonObject describeObject(Collection<JsonField> fields) {
        JsonObject properties = new JsonObject();
        fields.forEach(field -> properties.put(field.name(), describeField(field)));
        return JsonObject.of("type", "object", "additionalProperties", false, "properties", properties);
    }

    private JsonObject describeField(JsonField field) {
        JsonObject value = switch (field.form()) {
            case JSON_FORM_TIME -> JsonObject.of("type", "string", "format", "date-time");
            case JSON_FORM_DURATION -> JsonObject.of("type", "string", "format", "duration");
            default -> describeType(field.descriptor());
        };
        return field.descriptor().isRepeated() ? JsonObject.of("type", "array", "items", value) : value;
    }

    private JsonObject describeType(FieldDescriptor field) {
        return switch (field.getJavaType()) {
            case INT, LONG -> JsonObject.of("type", "integer", "format", "int64");
            case FLOAT, DOUBLE -> JsonObject.of("type", "number");
            case BOOLEAN -> JsonObject.of("type", "boolean");
            case STRING -> JsonObject.of("type", "string");
            case BYTE_STRING -> JsonObject.of("type", "string", "contentEncoding", "base64");
            case ENUM ->
                JsonObject.of(
                        "type",
                        "string",
                        "enum",
                        new JsonArray(JsonLayout.listEnumValues(field.getEnumType()).stream()
                                .map(JsonLayout::getEnumName)
                                .toList()));
            case MESSAGE -> getReference(field.getMessageType());
        };
    }
}
