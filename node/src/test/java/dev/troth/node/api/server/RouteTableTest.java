package dev.troth.node.api.server;

import static org.assertj.core.api.Assertions.assertThat;

import io.vertx.core.json.JsonObject;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class RouteTableTest {
    private static final List<Route> ROUTES = Stream.concat(
                    Endpoints.UNARY.stream().map(Endpoint::route), Stream.of(Endpoints.EXPORT_ROUND))
            .toList();

    @Test
    void everyUnaryRpcHasAnEndpointOfItsRequestType() {
        assertThat(Endpoints.UNARY.stream().map(endpoint -> endpoint.route().rpc()))
                .containsExactlyInAnyOrderElementsOf(Route.SERVICE.getMethods().stream()
                        .filter(rpc -> !rpc.isServerStreaming())
                        .toList());
        assertThat(Endpoints.UNARY)
                .allSatisfy(endpoint -> assertThat(endpoint.requestPrototype().getDescriptorForType())
                        .isEqualTo(endpoint.route().rpc().getInputType()));
    }

    @Test
    void schemaAndManualNameEveryRoute() throws IOException {
        String schema = Files.readString(Path.of("../protocol/src/main/protobuf/troth/v1/api.proto"));
        String manual = Files.readString(Path.of("../docs/api.md"));

        for (Route route : ROUTES) {
            String target = route.httpMethod() + " " + route.path();
            assertThat(schema)
                    .containsPattern("// " + Pattern.quote(target) + "(\\..*)?\\s+rpc "
                            + route.rpc().getName() + "\\(");
            assertThat(manual).contains("`" + target + "` | `" + route.rpc().getName() + "`");
        }
    }

    /** OpenAPI forbids two paths that differ only in the names of their parameters. */
    @Test
    void openApiPathsAreDistinct() {
        Set<String> paths =
                new JsonObject(OpenApiDocument.TEXT).getJsonObject("paths").fieldNames();

        assertThat(paths.stream().map(path -> path.replaceAll("\\{\\w+}", "{}")))
                .doesNotHaveDuplicates();
    }
}
