package dev.troth.node.api.server;

import com.google.protobuf.Descriptors.FileDescriptor;
import com.google.protobuf.Descriptors.ServiceDescriptor;
import io.grpc.health.v1.HealthProto;
import io.grpc.reflection.v1.ErrorResponse;
import io.grpc.reflection.v1.ServerReflectionRequest;
import io.grpc.reflection.v1.ServerReflectionResponse;
import io.vertx.grpc.common.GrpcStatus;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** Answers gRPC server reflection requests from the compiled descriptors. */
final class Reflection {
    private static final List<ServiceDescriptor> SERVICES = List.of(
            Route.SERVICE,
            Endpoints.PROVE_MEMBERSHIP.rpc().getService(),
            HealthProto.getDescriptor().findServiceByName("Health"));

    private Reflection() {}

    static ServerReflectionResponse answer(ServerReflectionRequest request) {
        ServerReflectionResponse.Builder response = ServerReflectionResponse.newBuilder()
                .setValidHost(request.getHost())
                .setOriginalRequest(request);
        switch (request.getMessageRequestCase()) {
            case LIST_SERVICES ->
                SERVICES.forEach(service -> response.getListServicesResponseBuilder()
                        .addServiceBuilder()
                        .setName(service.getFullName()));
            case FILE_BY_FILENAME -> addFile(response, file -> file.getName().equals(request.getFileByFilename()));
            case FILE_CONTAINING_SYMBOL -> addFile(response, file -> declares(file, request.getFileContainingSymbol()));
            default -> setNotFound(response);
        }
        return response.build();
    }

    /** Adds the first file that matches, and then its transitive imports. */
    private static void addFile(ServerReflectionResponse.Builder response, Predicate<FileDescriptor> matches) {
        SERVICES.stream()
                .flatMap(service -> streamWithImports(service.getFile()))
                .filter(matches)
                .findFirst()
                .ifPresentOrElse(
                        found -> streamWithImports(found)
                                .forEach(file -> response.getFileDescriptorResponseBuilder()
                                        .addFileDescriptorProto(file.toProto().toByteString())),
                        () -> setNotFound(response));
    }

    private static Stream<FileDescriptor> streamWithImports(FileDescriptor file) {
        return Stream.concat(Stream.of(file), file.getDependencies().stream().flatMap(Reflection::streamWithImports))
                .distinct();
    }

    private static boolean declares(FileDescriptor file, String symbol) {
        return Stream.of(file.getServices(), file.getMessageTypes(), file.getEnumTypes(), file.getExtensions())
                .flatMap(List::stream)
                .anyMatch(declared -> (symbol + '.').startsWith(declared.getFullName() + '.'));
    }

    private static void setNotFound(ServerReflectionResponse.Builder response) {
        response.setErrorResponse(ErrorResponse.newBuilder()
                .setErrorCode(GrpcStatus.NOT_FOUND.code)
                .setErrorMessage("no such file, symbol or extension"));
    }
}
