package dev.troth.node.objectstore;

import com.google.common.net.InetAddresses;
import com.google.protobuf.ByteString;
import dev.troth.ledger.hash.Hashes;
import dev.troth.ledger.key.KeySets;
import dev.troth.ledger.store.MirroredStore;
import dev.troth.ledger.store.ObjectStore;
import dev.troth.node.runtime.OffloadSettings;
import dev.troth.proto.Federation;
import dev.troth.proto.HistoryStorage;
import dev.troth.proto.HistoryStore;
import dev.troth.proto.Member;
import dev.troth.proto.NodeConfig;
import dev.troth.proto.S3Credentials;
import dev.troth.protocol.ApiException;
import dev.troth.protocol.json.InputErrors;
import dev.troth.protocol.json.Json;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.net.URISyntaxException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.BiPredicate;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Validates a {@code history_storage} setting and opens its stores. It calls none, so a start does not depend on them. */
public final class HistoryStores {
    private static final Duration DEFAULT_LOCAL_RETENTION = Duration.ofDays(7);
    private static final Pattern BUCKET_NAME = Pattern.compile("[a-z0-9][a-z0-9.-]{1,61}[a-z0-9]");
    private static final Pattern REGION_NAME = Pattern.compile("[A-Za-z0-9][A-Za-z0-9-]{0,62}");
    private static final int OWNER_HASH_BYTES = 8;

    private final Path configFile;
    private final NodeConfig config;
    private final List<SubprocessDirectoryStore> directoryStores = new ArrayList<>();

    public HistoryStores(Path configFile, NodeConfig config) {
        this.configFile = configFile;
        this.config = config;
    }

    /**
     * Returns null if the configuration has no {@code history_storage}.
     *
     * @param waiter blocks until the future is done or the timeout elapses, and returns whether it is done
     */
    public @Nullable OffloadSettings openStores(
            Federation federation, BiPredicate<CompletableFuture<?>, Duration> waiter) {
        if (!config.hasHistoryStorage()) {
            return null;
        }
        HistoryStorage storage = config.getHistoryStorage();
        require(
                storage.getStoresCount() >= MirroredStore.MIN_STORE_COUNT,
                "stores has " + storage.getStoresCount() + " entries, expected at least "
                        + MirroredStore.MIN_STORE_COUNT);
        require(storage.getLocalRetentionMillis() >= 0, "local_retention is negative");
        List<ObjectStore> stores = new ArrayList<>();
        for (HistoryStore entry : storage.getStoresList()) {
            ObjectStore store = entry.getDirectory().isEmpty() ? openBucket(entry) : openDirectory(entry);
            require(
                    stores.stream().map(ObjectStore::getLocation).noneMatch(store.getLocation()::equals),
                    "stores lists " + store.getLocation() + " twice");
            stores.add(new TimeLimitedStore(store, waiter, System::nanoTime));
        }
        return new OffloadSettings(
                new MirroredStore(stores, createKeyPrefix(federation)),
                storage.hasLocalRetentionMillis()
                        ? Duration.ofMillis(storage.getLocalRetentionMillis())
                        : DEFAULT_LOCAL_RETENTION);
    }

    /**
     * Starts the processes that write to the opened directory stores. The first write can be weeks later, and a JVM cannot
     * start a process once its JDK has been updated in place.
     */
    public void startWriters() {
        for (SubprocessDirectoryStore store : directoryStores) {
            try {
                store.getOrStartWriter();
            } catch (IOException e) {
                throw new UncheckedIOException("cannot start the process that writes to " + store.getLocation(), e);
            }
        }
    }

    /** A waiter for a thread that no replica owns. */
    public static boolean waitForCall(CompletableFuture<?> call, Duration timeout) {
        return call.handle((_, _) -> true)
                .completeOnTimeout(false, timeout.toNanos(), TimeUnit.NANOSECONDS)
                .join();
    }

    private ObjectStore openDirectory(HistoryStore entry) {
        require(
                entry.toBuilder().clearDirectory().build().equals(HistoryStore.getDefaultInstance()),
                "the store with directory=" + entry.getDirectory() + " also has a field of a bucket");
        Path directory = resolvePath(entry.getDirectory());
        require(
                !directory.startsWith(resolvePath(config.getDataDirectory())),
                "directory=" + directory + " is inside data_directory");
        directoryStores.add(new SubprocessDirectoryStore(directory));
        return directoryStores.getLast();
    }

    private ObjectStore openBucket(HistoryStore entry) {
        require(
                !entry.getEndpoint().isEmpty() && !entry.getCredentialsFile().isEmpty(),
                "a store needs either directory, or endpoint, region, bucket and credentials_file");
        URI endpoint = parseEndpoint(entry.getEndpoint());
        require(
                REGION_NAME.matcher(entry.getRegion()).matches(),
                "region=" + entry.getRegion() + " is not a region name");
        require(
                BUCKET_NAME.matcher(entry.getBucket()).matches(),
                "bucket=" + entry.getBucket() + " is not a bucket name");
        Path credentialsFile = resolvePath(entry.getCredentialsFile());
        S3Credentials credentials = readCredentials(credentialsFile);
        require(
                !credentials.getAccessKeyId().isBlank()
                        && !credentials.getSecretAccessKey().isBlank(),
                credentialsFile + " needs access_key_id and secret_access_key");
        return new S3Store(endpoint, entry.getRegion(), entry.getBucket(), credentials);
    }

    /** Omits the parser's message, which can quote the secret. */
    private S3Credentials readCredentials(Path file) {
        try {
            return Json.parse(Files.readAllBytes(file), S3Credentials.newBuilder())
                    .build();
        } catch (IOException e) {
            throw InputErrors.createUnreadable(file, e);
        } catch (ApiException _) {
            throw createError(file + " is not a JSON object with only the strings access_key_id and secret_access_key");
        }
    }

    private URI parseEndpoint(String text) {
        String message = "an endpoint must be https://HOST[:PORT], or an http URL of a loopback address";
        try {
            URI endpoint = new URI(text);
            require(
                    endpoint.getHost() != null
                            && endpoint.getUserInfo() == null
                            && endpoint.getQuery() == null
                            && List.of("", "/").contains(endpoint.getPath())
                            && (Objects.equals(endpoint.getScheme(), "https")
                                    || (Objects.equals(endpoint.getScheme(), "http")
                                            && isLoopback(endpoint.getHost()))),
                    message);
            return endpoint;
        } catch (URISyntaxException _) {
            throw createError(message);
        }
    }

    private static boolean isLoopback(String host) {
        return InetAddresses.isUriInetAddress(host)
                ? InetAddresses.forUriString(host).isLoopbackAddress()
                : host.equals("localhost");
    }

    /** The initial keys tell apart two organizations that have the same names. */
    private String createKeyPrefix(Federation federation) {
        ByteString owner = Objects.requireNonNull(KeySets.findInitialKeySet(federation, config.getOrganizationId()))
                .getMembersList()
                .stream()
                .map(Member::getPublicKey)
                .reduce(ByteString.copyFromUtf8(federation.getId()), ByteString::concat);
        return config.getOrganizationId() + "-"
                + Hashes.toHex(Hashes.sha256(owner).substring(0, OWNER_HASH_BYTES));
    }

    private Path resolvePath(String path) {
        return configFile.resolveSibling(path).toAbsolutePath().normalize();
    }

    private void require(boolean condition, String message) {
        if (!condition) {
            throw createError(message);
        }
    }

    private RuntimeException createError(String message) {
        return InputErrors.create(configFile + ": history_storage: " + message);
    }
}
