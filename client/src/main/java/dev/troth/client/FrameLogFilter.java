package dev.troth.client;

import io.netty.util.concurrent.FastThreadLocalThread;
import io.netty.util.internal.logging.InternalLogger;
import io.netty.util.internal.logging.InternalLoggerFactory;
import java.lang.reflect.Method;
import java.lang.reflect.Proxy;

/**
 * Keeps tokens out of the application's log. At DEBUG, which is Logback's default, gRPC logs the headers and the first
 * bytes of every frame, and it has no option against that. This decorates Netty's logger factory so that the frame logger
 * is disabled on the SDK's I/O threads. Other loggers, and other gRPC clients of the process, are unaffected.
 */
final class FrameLogFilter extends InternalLoggerFactory {
    private static final String FRAME_LOGGER_NAME = "io.grpc.netty.NettyClientHandler";

    private static final class IoThread extends FastThreadLocalThread {
        IoThread(Runnable task) {
            super(task, "troth-client");
            setDaemon(true);
        }
    }

    private final InternalLoggerFactory delegate;

    private FrameLogFilter(InternalLoggerFactory delegate) {
        this.delegate = delegate;
    }

    static Thread createIoThread(Runnable task) {
        return new IoThread(task);
    }

    /** Call it before anything that may connect, because the application can replace the factory at any time. */
    static void install() {
        InternalLoggerFactory current = getDefaultFactory();
        if (!(current instanceof FrameLogFilter)) {
            setDefaultFactory(new FrameLogFilter(current));
        }
    }

    @Override
    protected InternalLogger newInstance(String name) {
        InternalLogger logger = createUnfilteredLogger(name);
        if (!name.equals(FRAME_LOGGER_NAME)) {
            return logger;
        }
        return (InternalLogger) Proxy.newProxyInstance(
                InternalLogger.class.getClassLoader(),
                new Class<?>[] {InternalLogger.class},
                (proxy, method, arguments) ->
                        method.getName().equals("isEnabled") && Thread.currentThread() instanceof IoThread
                                ? false
                                : method.invoke(logger, arguments));
    }

    private InternalLogger createUnfilteredLogger(String name) {
        try {
            // The method is protected, so a decorator cannot call it directly.
            Method newInstance = InternalLoggerFactory.class.getDeclaredMethod("newInstance", String.class);
            newInstance.setAccessible(true);
            return (InternalLogger) newInstance.invoke(delegate, name);
        } catch (ReflectiveOperationException e) {
            throw new LinkageError("cannot create the logger " + name + " with " + delegate.getClass(), e);
        }
    }
}
