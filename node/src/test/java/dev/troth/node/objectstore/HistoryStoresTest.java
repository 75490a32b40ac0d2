package dev.troth.node.objectstore;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.google.protobuf.ByteString;
import com.sun.net.httpserver.HttpServer;
import dev.troth.ledger.hash.Hashes;
import dev.troth.ledger.store.LostObjectException;
import dev.troth.ledger.store.MirroredStore;
import dev.troth.ledger.store.StoreException;
import dev.troth.node.runtime.OffloadSettings;
import dev.troth.proto.Federation;
import dev.troth.proto.KeySet;
import dev.troth.proto.NodeConfig;
import dev.troth.proto.Organization;
import dev.troth.protocol.json.Json;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Proxy;
import java.net.ProxySelector;
import java.net.SocketAddress;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermission;
import java.nio.file.attribute.PosixFilePermissions;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.time.Duration;
import java.util.Base64;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class HistoryStoresTest {
    private static final Federation FEDERATION = Federation.newBuilder()
            .setId("grid")
            .addOrganizations(Organization.newBuilder().setId("north").setKeySet(KeySet.getDefaultInstance()))
            .build();
    private static final ByteString CONTENT = createContent();
    private static final ByteString HASH = Hashes.sha256(CONTENT);
    private static final String KEY = "segment/chunk";

    @TempDir
    Path directory;

    @Test
    @Timeout(180)
    void storesObjectsOnAnS3Server() throws Exception {
        assumeTrue(Files.isExecutable(SeaweedServer.EXECUTABLE), SeaweedServer.EXECUTABLE + " is not installed");
        Files.createDirectory(directory.resolve("mount"));
        try (var server = new SeaweedServer(Files.createDirectory(directory.resolve("server")))) {
            String stores = formatStores(server.getEndpoint().toString());
            writeCredentials(SeaweedServer.SECRET_ACCESS_KEY);
            waitUntilWritable(server, stores);
            MirroredStore store = openStores(stores).store();

            store.requireDistinctStores("replica-1");
            assertThat(store.listCopies(KEY)).isEmpty();
            assertThatThrownBy(() -> store.verifyCopies(KEY, HASH)).isInstanceOf(LostObjectException.class);
            store.putVerifiedCopies(KEY, CONTENT);
            Files.delete(findFile("chunk"));
            assertThat(store.readObject(KEY, HASH)).isEqualTo(CONTENT);
            store.verifyCopies(KEY, HASH);
            assertThat(findFile("chunk")).hasBinaryContent(CONTENT.toByteArray());

            writeCredentials("wrong");
            assertThatThrownBy(() -> openStores(stores).store().listCopies(KEY))
                    .isExactlyInstanceOf(StoreException.class)
                    .hasMessageContainingAll("store=" + server.getEndpoint() + "/history", "403");

            server.kill();
            assertThat(store.readObject(KEY, HASH)).isEqualTo(CONTENT);
            assertThatThrownBy(() -> store.verifyCopies(KEY, HASH)).isExactlyInstanceOf(StoreException.class);
        }
    }

    @Test
    void writesNothingWhileADirectoryIsNotMounted() throws IOException {
        OffloadSettings settings = openStores("{\"directory\": \"a\"}, {\"directory\": \"b\"}");

        assertThatThrownBy(() -> settings.store().putCopies(KEY, CONTENT))
                .isExactlyInstanceOf(StoreException.class)
                .hasMessageContaining("mount or create it");
        assertThat(directory.resolve("a")).doesNotExist();
        assertThat(settings.localRetention()).isEqualTo(Duration.ofDays(7));
    }

    @Test
    void givesTheGroupOfAGroupWritableDirectoryAccessToItsObjects() throws IOException {
        Files.setPosixFilePermissions(
                Files.createDirectory(directory.resolve("a")), PosixFilePermissions.fromString("rwxrwx---"));
        Files.createDirectory(directory.resolve("b"));

        openStores("{\"directory\": \"a\"}, {\"directory\": \"b\"}").store().putCopies(KEY, CONTENT);

        try (var paths = Files.walk(directory.resolve("a"))) {
            assertThat(paths.toList())
                    .hasSize(4)
                    .allSatisfy(path -> assertThat(Files.getPosixFilePermissions(path))
                            .contains(PosixFilePermission.GROUP_READ, PosixFilePermission.GROUP_WRITE));
        }
    }

    @Test
    @Timeout(60)
    void sendsTheChecksumThatABucketWithObjectLockRequires() throws IOException, NoSuchAlgorithmException {
        List<String> checksums = new CopyOnWriteArrayList<>();
        HttpServer server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
        server.createContext("/", exchange -> {
            checksums.add(exchange.getRequestHeaders().getFirst("Content-MD5"));
            exchange.getRequestBody().readAllBytes();
            exchange.sendResponseHeaders(200, -1);
            exchange.close();
        });
        server.start();
        try {
            Files.createDirectory(directory.resolve("mount"));
            writeCredentials("secret");
            openStores(formatStores("http://127.0.0.1:" + server.getAddress().getPort()))
                    .store()
                    .putCopies(KEY, CONTENT);
        } finally {
            server.stop(0);
        }

        assertThat(checksums)
                .containsExactly(Base64.getEncoder()
                        .encodeToString(MessageDigest.getInstance("MD5").digest(CONTENT.toByteArray())));
    }

    @Test
    void detectsTwoNamesOfOneDirectory() throws IOException {
        Files.createSymbolicLink(directory.resolve("b"), Files.createDirectory(directory.resolve("a")));
        MirroredStore store =
                openStores("{\"directory\": \"a\"}, {\"directory\": \"b\"}").store();

        assertThatThrownBy(() -> store.requireDistinctStores("replica-1")).hasMessageContaining("the same storage");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            {"directory": "a"} | expected at least 2
            {"directory": "a"}, {"directory": "./a"} | twice
            {"directory": "a"}, {"directory": "data/b"} | inside data_directory
            {"directory": "a"}, {"directory": "b", "bucket": "history"} | also has a field of a bucket
            {"directory": "a"}, {"bucket": "history"} | needs either directory, or endpoint
            {"directory": "a"}, {"endpoint": "http://s3.invalid", "credentials_file": "s3.json"} | must be https
            {"directory": "a"}, {"endpoint": "https://key:secret@s3.invalid", "credentials_file": "s3.json"} | must be https
            {"directory": "a"}, {"endpoint": "https://s3.invalid", "credentials_file": "s3.json"} | not a region name
            {"directory": "a"}, {"endpoint": "https://s3.invalid", "region": "r", "bucket": "a/b", "credentials_file": "s3.json"} | not a bucket name
            {"directory": "a"}, {"endpoint": "https://s3.invalid", "region": "r", "bucket": "abc", "credentials_file": "s3.json"} | needs access_key_id and secret_access_key
            """)
    void refusesAnInvalidConfiguration(String stores, String expectedMessage) throws IOException {
        writeCredentials("");

        assertThatThrownBy(() -> openStores(stores)).hasMessageContainingAll("history_storage", expectedMessage);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "{\"access_key_id\": \"id\", \"secret_access_key\": wJalrXUtnFEMI}",
                "{\"id\": \"wJalrXUtnFEMI\"}",
                "{\"wJalrXUtnFEMI\": \"\"}",
                "\"wJalrXUtnFEMI\"",
                "wJalrXUtnFEMI"
            })
    void quotesNoPartOfAMalformedCredentialsFile(String content) throws IOException {
        Files.writeString(directory.resolve("s3.json"), content);

        assertThatThrownBy(() -> openStores(formatStores("https://s3.invalid")))
                .hasMessageContaining("s3.json")
                .hasMessageNotContaining("wJalrXUtnFEMI")
                .hasNoCause();
    }

    @Test
    @Timeout(60)
    void usesNoProxyAndFollowsNoRedirect() throws IOException {
        List<String> requestPaths = new CopyOnWriteArrayList<>();
        List<URI> proxySelections = new CopyOnWriteArrayList<>();
        HttpServer server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
        server.createContext("/", exchange -> {
            requestPaths.add(exchange.getRequestURI().getPath());
            exchange.getResponseHeaders().set("Location", "/redirected");
            exchange.sendResponseHeaders(307, -1);
            exchange.close();
        });
        server.start();
        int port = server.getAddress().getPort();
        ProxySelector original = ProxySelector.getDefault();
        ProxySelector.setDefault(new ProxySelector() {
            @Override
            public List<Proxy> select(URI uri) {
                proxySelections.add(uri);
                return List.of(Proxy.NO_PROXY);
            }

            @Override
            public void connectFailed(URI uri, SocketAddress address, IOException cause) {}
        });
        try {
            writeCredentials("secret");
            MirroredStore store =
                    openStores(formatStores("http://127.0.0.1:" + port)).store();

            assertThatThrownBy(() -> store.listCopies(KEY)).hasMessageContaining("307");
        } finally {
            ProxySelector.setDefault(original);
            server.stop(0);
        }
        assertThat(requestPaths).isNotEmpty().allMatch(path -> path.startsWith("/history/north-"));
        assertThat(proxySelections).noneMatch(uri -> uri.getPort() == port);
    }

    private static String formatStores(String endpoint) {
        return """
                {"endpoint": "%s", "region": "local", "bucket": "history", "credentials_file": "s3.json"},
                {"directory": "mount"}""".formatted(endpoint);
    }

    private OffloadSettings openStores(String stores) throws IOException {
        Path configFile = Files.writeString(directory.resolve("node.json"), """
                {"organization_id": "north", "data_directory": "data", "history_storage": {"stores": [%s]}}
                """.formatted(stores));
        return new HistoryStores(
                        configFile,
                        Json.readFile(configFile, NodeConfig.newBuilder()).build())
                .openStores(FEDERATION, HistoryStores::waitForCall);
    }

    private void writeCredentials(String secret) throws IOException {
        Files.writeString(
                directory.resolve("s3.json"),
                "{\"access_key_id\": \"%s\", \"secret_access_key\": \"%s\"}"
                        .formatted(SeaweedServer.ACCESS_KEY_ID, secret));
    }

    /** A new server creates the bucket at the first write, and blocks the second until it has run for 15 s. */
    private void waitUntilWritable(SeaweedServer server, String stores) throws IOException, InterruptedException {
        while (true) {
            try {
                MirroredStore store = openStores(stores).store();
                store.putCopies("first", ByteString.copyFromUtf8("first"));
                store.putCopies("second", ByteString.copyFromUtf8("second"));
                return;
            } catch (StoreException e) {
                assertThat(server.isRunning())
                        .as("the server runs; last error: %s", e)
                        .isTrue();
                Thread.sleep(200);
            }
        }
    }

    private Path findFile(String name) throws IOException {
        try (Stream<Path> paths = Files.walk(directory.resolve("mount"))) {
            return paths.filter(path -> path.endsWith(name)).findFirst().orElseThrow();
        }
    }

    private static ByteString createContent() {
        byte[] bytes = new byte[2 << 20];
        new Random(1).nextBytes(bytes);
        return ByteString.copyFrom(bytes);
    }
}
