package dev.troth.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Runs the containers of a rendered StatefulSet as processes, with a directory in place of each mount. */
final class RenderedPod implements AutoCloseable {
    private final Path directory;
    private final String name;
    private final JsonNode spec;
    private Process process;

    /** {@code directory} has the {@code troth} command, and a subdirectory for each Secret and ConfigMap. */
    RenderedPod(Path directory, JsonNode statefulSet) {
        this.directory = directory;
        name = statefulSet.at("/metadata/name").asText();
        spec = statefulSet.at("/spec/template/spec");
    }

    void start() throws IOException, InterruptedException {
        int exitStatus = startContainer(spec.at("/initContainers/0")).waitFor();
        assertThat(exitStatus).as(Files.readString(getLogFile())).isZero();
        process = startContainer(spec.at("/containers/0"));
    }

    Path getVolume(String volumeName) throws IOException {
        for (JsonNode volume : spec.get("volumes")) {
            if (volume.get("name").asText().equals(volumeName) && !volume.has("emptyDir")) {
                return directory.resolve(volume.at("/secret/secretName")
                        .asText(volume.at("/configMap/name").asText()));
            }
        }
        return Files.createDirectories(directory.resolve(name + "-" + volumeName));
    }

    /** Returns the probe's URL at {@code host}. */
    String getProbeUrl(String probeName, String host) {
        JsonNode container = spec.at("/containers/0");
        JsonNode request = container.get(probeName).get("httpGet");
        JsonNode port = container
                .get("ports")
                .valueStream()
                .filter(candidate -> candidate.get("name").equals(request.get("port")))
                .findFirst()
                .orElseThrow();
        return "%s://%s:%s%s"
                .formatted(
                        request.get("scheme").asText(),
                        host,
                        port.get("containerPort"),
                        request.get("path").asText());
    }

    @Override
    public void close() {
        if (process != null) {
            process.destroyForcibly().onExit().join();
        }
    }

    private Path getLogFile() {
        return directory.resolve(name + ".log");
    }

    private Process startContainer(JsonNode container) throws IOException {
        Map<String, String> volumesByMount = new HashMap<>();
        for (JsonNode mount : spec.findParents("mountPath")) {
            volumesByMount.put(
                    mount.get("mountPath").asText(),
                    getVolume(mount.get("name").asText()).toString());
        }
        Pattern mounts = Pattern.compile(String.join("|", volumesByMount.keySet()));
        var builder = new ProcessBuilder("env");
        for (JsonNode argument : container.get("command")) {
            builder.command()
                    .add(mounts.matcher(argument.asText())
                            .replaceAll(mount -> Matcher.quoteReplacement(volumesByMount.get(mount.group()))));
        }
        builder.environment().put("PATH", directory + File.pathSeparator + System.getenv("PATH"));
        return builder.redirectErrorStream(true)
                .redirectOutput(ProcessBuilder.Redirect.appendTo(getLogFile().toFile()))
                .start();
    }
}
