package dev.troth.node.api.server;

import com.google.protobuf.Descriptors.MethodDescriptor;
import com.google.protobuf.Descriptors.ServiceDescriptor;
import dev.troth.proto.ApiProto;
import io.vertx.core.http.HttpMethod;

/**
 * The HTTP route of an RPC.
 *
 * @param path has a {@code {field}} segment for each request field that the URL carries
 */
record Route(MethodDescriptor rpc, HttpMethod httpMethod, String path) {
    static final ServiceDescriptor SERVICE = ApiProto.getDescriptor().findServiceByName("Troth");

    Route(String rpcName, HttpMethod httpMethod, String path) {
        this(SERVICE.findMethodByName(rpcName), httpMethod, path);
    }

    /** Without a body, the request's other fields are query parameters. */
    boolean hasBody() {
        return httpMethod.equals(HttpMethod.PUT) || httpMethod.equals(HttpMethod.POST);
    }

    /** Returns whether the response is 202 while the round's home has not answered. */
    boolean waitsForHome() {
        return rpc.getName().equals("SubmitPledge") || rpc.getName().equals("WithdrawPledge");
    }
}
