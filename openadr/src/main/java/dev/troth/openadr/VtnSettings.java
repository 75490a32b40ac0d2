package dev.troth.openadr;

import dev.troth.client.TrothClient;
import dev.troth.openadr.dispatch.VenSession;
import dev.troth.proto.ErrorCode;
import dev.troth.proto.GetResourceRequest;
import dev.troth.proto.Resource;
import dev.troth.proto.SignalSign;
import dev.troth.proto.VenConfig;
import dev.troth.proto.VtnConfig;
import dev.troth.protocol.ApiException;
import dev.troth.protocol.HostPort;
import dev.troth.protocol.Identifiers;
import dev.troth.protocol.json.InputErrors;
import dev.troth.protocol.json.Json;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.net.URI;
import java.net.URISyntaxException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.cert.CertificateException;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import java.util.regex.Pattern;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The validated contents of a configuration file, with the defaults applied. */
record VtnSettings(
        HostPort listenAddress,
        Path tlsCertificateFile,
        Path tlsKeyFile,
        Path stateDirectory,
        String vtnId,
        Duration pollInterval,
        List<VenProfile> vens) {
    private static final Logger LOGGER = LoggerFactory.getLogger(VtnSettings.class);
    private static final Duration DEFAULT_POLL_INTERVAL = Duration.ofSeconds(10);
    private static final String SHED_PRODUCT = "shed";
    private static final int MAX_SIMPLE_LEVEL = 3;
    private static final Pattern ID_PATTERN = Pattern.compile("[!-~]{1,128}");
    private static final Pattern SIGNAL_NAME_PATTERN = Pattern.compile("LOAD_DISPATCH|x-[!-~]{1,64}");

    /**
     * Reads each resource too, so that a misspelled one fails at startup instead of at dispatch. What an admin has changed
     * about one resource is only logged, because it must not keep the other VENs from being served.
     */
    static VtnSettings load(Path configFile, TrothClient client) {
        VtnConfig config = Json.readFile(configFile, VtnConfig.newBuilder()).build();
        long pollMillis = config.getPollIntervalMillis();
        if (pollMillis < 0 || pollMillis % 1000 != 0) {
            throw InputErrors.createMismatch("poll_interval", "whole seconds", pollMillis + " ms");
        }
        if (config.getVensCount() == 0) {
            throw InputErrors.create("vens must list at least one VEN");
        }
        Path stateDirectory = configFile.resolveSibling(
                applyDefault(config.getStateDirectory(), configFile.getFileName() + ".state"));
        List<VenProfile> vens = new ArrayList<>();
        for (VenConfig ven : config.getVensList()) {
            vens.add(createProfile("vens[" + vens.size() + "].", ven, configFile, stateDirectory, client));
        }
        // Two VENs on one resource would each deliver its whole effect.
        requireDistinct(vens, "resource", ven -> List.of(ven.resourceId()));
        requireDistinct(vens, "ven_id", ven -> List.of(ven.venId()));
        requireDistinct(vens, "certificate", VenProfile::certificates);
        return new VtnSettings(
                HostPort.parse(requirePresent("listen_address", config.getListenAddress())),
                configFile.resolveSibling(requirePresent("tls_certificate_file", config.getTlsCertificateFile())),
                configFile.resolveSibling(requirePresent("tls_key_file", config.getTlsKeyFile())),
                createStateDirectory(stateDirectory),
                requireMatch("vtn_id", applyDefault(config.getVtnId(), "TROTH"), ID_PATTERN),
                pollMillis == 0 ? DEFAULT_POLL_INTERVAL : Duration.ofMillis(pollMillis),
                List.copyOf(vens));
    }

    private static Path createStateDirectory(Path directory) {
        try {
            Files.delete(Files.createTempFile(Files.createDirectories(directory), null, null));
            return directory;
        } catch (IOException e) {
            throw InputErrors.create(
                    "state_directory: cannot write to " + directory + ": " + InputErrors.describeFileFailure(e));
        }
    }

    private static VenProfile createProfile(
            String prefix, VenConfig ven, Path configFile, Path stateDirectory, TrothClient client) {
        String resourceId = ven.getResource();
        String resourceProduct =
                readProduct(prefix + "resource", resourceId, client).orElse(SHED_PRODUCT);
        // A VEN without a product could start only with shed, and is sent no effect of another product.
        if (ven.getProduct().isEmpty()
                && !resourceProduct.equals(SHED_PRODUCT)
                && VenSession.hasStoredState(stateDirectory, resourceId)) {
            LOGGER.error(
                    "{}product is not set, so the VEN gets only effects of product={}, but {} now has product={}",
                    prefix,
                    SHED_PRODUCT,
                    resourceId,
                    resourceProduct);
            resourceProduct = SHED_PRODUCT;
        }
        String product = applyDefault(ven.getProduct(), resourceProduct);
        if (ven.getSign() == SignalSign.SIGNAL_SIGN_UNSPECIFIED && !product.equals(SHED_PRODUCT)) {
            throw InputErrors.create(prefix + "sign is required, because " + resourceId + " has product=" + product);
        }
        // A resource's product can change, and a sign that was meant for the earlier one would reverse the dispatch.
        if (ven.getProduct().isEmpty() && !product.equals(SHED_PRODUCT)) {
            throw InputErrors.create(prefix + "product is required, because " + resourceId + " has product=" + product
                    + "; state the product that the sign is for");
        }
        if (Integer.compareUnsigned(ven.getSimpleLevel(), MAX_SIMPLE_LEVEL) > 0) {
            throw InputErrors.createMismatch(
                    prefix + "simple_level", "from 1 to 3", Integer.toUnsignedString(ven.getSimpleLevel()));
        }
        if (ven.getCertificateFilesCount() == 0) {
            throw InputErrors.create(prefix + "certificate_files must list at least one file");
        }
        return new VenProfile(
                requireMatch(
                        prefix + "ven_id", applyDefault(ven.getVenId(), Identifiers.getName(resourceId)), ID_PATTERN),
                resourceId,
                ven.getCertificateFilesList().stream()
                        .map(file -> readCertificate(prefix + "certificate_files", configFile.resolveSibling(file)))
                        .toList(),
                product,
                requireUri(prefix + "market_context", applyDefault(ven.getMarketContext(), "urn:troth:" + product)),
                requireMatch(
                        prefix + "signal_name",
                        applyDefault(ven.getSignalName(), "LOAD_DISPATCH"),
                        SIGNAL_NAME_PATTERN),
                ven.getSign() == SignalSign.SIGNAL_SIGN_POSITIVE ? 1 : -1,
                ven.getSimpleLevel());
    }

    /** Returns nothing if the resource does not list this token's subject, as after its deletion. */
    private static Optional<String> readProduct(String field, String resourceId, TrothClient client) {
        if (!Identifiers.isValidId(resourceId)) {
            throw InputErrors.createMismatch(field, "organization:name", resourceId);
        }
        Resource resource;
        try {
            resource = TrothClient.await(client.getResource(GetResourceRequest.newBuilder()
                    .setName(Identifiers.getName(resourceId))
                    .build()));
        } catch (ApiException e) {
            if (e.getError().getCode() != ErrorCode.ERROR_CODE_PERMISSION_DENIED) {
                throw new ApiException(e.getError().toBuilder()
                        .setMessage(field + ": " + e.getError().getMessage())
                        .build());
            }
            requireOrganization(
                    field, resourceId, TrothClient.await(client.getStatus()).getOrganizationId());
            LOGGER.error(
                    "{}: {} is deleted, or does not list this token's subject in agents, so its VEN gets no new event",
                    field,
                    resourceId);
            return Optional.empty();
        }
        requireOrganization(field, resourceId, Identifiers.getOrganizationId(resource.getId()));
        return Optional.of(resource.getTerms().getProduct());
    }

    private static void requireOrganization(String field, String resourceId, String organizationId) {
        if (!Identifiers.getOrganizationId(resourceId).equals(organizationId)) {
            throw InputErrors.createMismatch(field, "a resource of " + organizationId, resourceId);
        }
    }

    private static X509Certificate readCertificate(String field, Path file) {
        try {
            return (X509Certificate) CertificateFactory.getInstance("X.509")
                    .generateCertificate(new ByteArrayInputStream(Files.readAllBytes(file)));
        } catch (IOException | CertificateException e) {
            throw InputErrors.create(field + ": cannot read a certificate from " + file + ": " + e);
        }
    }

    private static void requireDistinct(List<VenProfile> vens, String field, Function<VenProfile, List<?>> getValues) {
        Map<Object, Integer> indexesByValue = new HashMap<>();
        for (int index = 0; index < vens.size(); index++) {
            for (Object value : getValues.apply(vens.get(index))) {
                Integer earlierIndex = indexesByValue.putIfAbsent(value, index);
                if (earlierIndex != null && earlierIndex != index) {
                    throw InputErrors.create(
                            "vens[" + earlierIndex + "] and vens[" + index + "] have the same " + field);
                }
            }
        }
    }

    private static String requirePresent(String field, String value) {
        if (value.isEmpty()) {
            throw InputErrors.create(field + " is required");
        }
        return value;
    }

    private static String requireMatch(String field, String value, Pattern pattern) {
        if (!pattern.matcher(value).matches()) {
            throw InputErrors.createMismatch(field, "of the form " + pattern, value);
        }
        return value;
    }

    private static String requireUri(String field, String value) {
        try {
            return new URI(value).toString();
        } catch (URISyntaxException _) {
            throw InputErrors.createMismatch(field, "a URI", value);
        }
    }

    private static String applyDefault(String value, String defaultValue) {
        return value.isEmpty() ? defaultValue : value;
    }
}
