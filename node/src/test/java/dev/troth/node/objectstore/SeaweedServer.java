package dev.troth.node.objectstore;

import dev.troth.node.deployment.PortRange;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** A SeaweedFS process with an S3 endpoint. It listens only on loopback, and sends no telemetry. */
final class SeaweedServer implements AutoCloseable {
    /** {@code .ci/run} installs it. */
    static final Path EXECUTABLE = Path.of(System.getProperty("user.home"), ".cache/troth/seaweedfs/bin/weed");

    static final String ACCESS_KEY_ID = "troth";
    static final String SECRET_ACCESS_KEY = "test-secret";

    private static final List<String> SERVICES = List.of("s3", "master", "volume", "filer");

    private final PortRange ports = PortRange.reserve(2 * SERVICES.size());
    private final Process process;

    SeaweedServer(Path directory) throws IOException {
        Path identities = Files.writeString(
                directory.resolve("identities.json"), """
                {"identities": [{"name": "troth", "actions": ["Admin"],
                  "credentials": [{"accessKey": "%s", "secretKey": "%s"}]}]}
                """.formatted(ACCESS_KEY_ID, SECRET_ACCESS_KEY));
        List<String> command = new ArrayList<>(List.of(
                EXECUTABLE.toString(),
                "-logtostderr",
                "server",
                "-dir=" + directory,
                "-ip=127.0.0.1",
                "-ip.bind=127.0.0.1",
                "-master.telemetry=false",
                "-master.volumeSizeLimitMB=64",
                "-volume.max=32",
                "-volume.minFreeSpace=0",
                "-filer.localSocket=filer.sock",
                "-s3",
                "-s3.localSocket=s3.sock",
                "-s3.port.iceberg=0",
                "-s3.config=" + identities));
        for (int index = 0; index < SERVICES.size(); index++) {
            command.add("-" + SERVICES.get(index) + ".port=" + (ports.getBasePort() + 2 * index));
            command.add("-" + SERVICES.get(index) + ".port.grpc=" + (ports.getBasePort() + 2 * index + 1));
        }
        process = new ProcessBuilder(command)
                .directory(directory.toFile())
                .redirectErrorStream(true)
                .redirectOutput(directory.resolve("server.log").toFile())
                .start();
    }

    URI getEndpoint() {
        return URI.create("http://127.0.0.1:" + ports.getBasePort());
    }

    boolean isRunning() {
        return process.isAlive();
    }

    void kill() {
        process.destroyForcibly().onExit().join();
    }

    @Override
    public void close() {
        kill();
        ports.close();
    }
}
