package dev.troth.node.objectstore;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import dev.troth.ledger.store.ObjectStore;
import dev.troth.ledger.store.StoreException;
import dev.troth.proto.S3Credentials;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.HttpURLConnection;
import java.net.Proxy;
import java.net.URI;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.auth.credentials.AwsBasicCredentials;
import software.amazon.awssdk.auth.credentials.StaticCredentialsProvider;
import software.amazon.awssdk.awscore.defaultsmode.DefaultsMode;
import software.amazon.awssdk.core.checksums.RequestChecksumCalculation;
import software.amazon.awssdk.core.checksums.ResponseChecksumValidation;
import software.amazon.awssdk.core.exception.SdkException;
import software.amazon.awssdk.core.sync.RequestBody;
import software.amazon.awssdk.http.urlconnection.UrlConnectionHttpClient;
import software.amazon.awssdk.profiles.ProfileFile;
import software.amazon.awssdk.regions.Region;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.model.NoSuchKeyException;
import software.amazon.awssdk.utils.Md5Utils;

/** A bucket of an S3-compatible server. It contacts no host but the endpoint. */
final class S3Store implements ObjectStore {
    private static final int CONNECT_TIMEOUT_MILLIS = 3_000;
    private static final int READ_TIMEOUT_MILLIS = 10_000;

    private final S3Client client;
    private final String bucket;
    private final String location;

    S3Store(URI endpoint, String region, String bucket, S3Credentials credentials) {
        this.bucket = bucket;
        this.location = endpoint.resolve("/" + bucket).toString();
        // Each setting that is left out would be read from the environment, a profile or an instance metadata service.
        this.client = S3Client.builder()
                .endpointOverride(endpoint)
                .region(Region.of(region))
                .credentialsProvider(StaticCredentialsProvider.create(
                        AwsBasicCredentials.create(credentials.getAccessKeyId(), credentials.getSecretAccessKey())))
                .defaultsMode(DefaultsMode.STANDARD)
                .overrideConfiguration(override ->
                        override.defaultProfileFile(ProfileFile.aggregator().build()))
                .forcePathStyle(true)
                .dualstackEnabled(false)
                .fipsEnabled(false)
                .disableS3ExpressSessionAuth(true)
                // Not every server supports these checksums, and each object is verified by its SHA-256.
                .requestChecksumCalculation(RequestChecksumCalculation.WHEN_REQUIRED)
                .responseChecksumValidation(ResponseChecksumValidation.WHEN_REQUIRED)
                .httpClient(UrlConnectionHttpClient.create(S3Store::openConnection))
                .build();
    }

    /** The SDK's own factory uses the JVM's proxy selector, even if its proxy configuration is empty. */
    private static HttpURLConnection openConnection(URI uri) {
        try {
            var connection = (HttpURLConnection) uri.toURL().openConnection(Proxy.NO_PROXY);
            connection.setConnectTimeout(CONNECT_TIMEOUT_MILLIS);
            connection.setReadTimeout(READ_TIMEOUT_MILLIS);
            return connection;
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    @Override
    public void putObject(String key, ByteString content) {
        try {
            client.putObject(
                    // A bucket with a default Object Lock retention refuses an upload without a checksum.
                    request -> request.bucket(bucket).key(key).contentMD5(Md5Utils.md5AsBase64(content.toByteArray())),
                    RequestBody.fromContentProvider(content::newInput, content.size(), "application/octet-stream"));
        } catch (SdkException | UncheckedIOException e) {
            throw new StoreException(String.valueOf(e.getMessage()), e);
        }
    }

    @Override
    public @Nullable ByteString getObject(String key, int maxBytes) {
        try (var content = client.getObject(request -> request.bucket(bucket).key(key))) {
            return UnsafeByteOperations.unsafeWrap(content.readNBytes(maxBytes));
        } catch (NoSuchKeyException _) {
            return null;
        } catch (SdkException | IOException | UncheckedIOException e) {
            throw new StoreException(String.valueOf(e.getMessage()), e);
        }
    }

    @Override
    public String getLocation() {
        return location;
    }
}
