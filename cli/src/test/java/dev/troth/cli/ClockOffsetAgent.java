package dev.troth.cli;

import java.io.IOException;
import java.lang.classfile.ClassFile;
import java.lang.classfile.ClassTransform;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.instrument.ClassFileTransformer;
import java.lang.instrument.Instrumentation;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.ProtectionDomain;
import java.time.Duration;
import java.util.jar.JarOutputStream;
import java.util.jar.Manifest;

/** A Java agent that gives one replica's process a wrong wall clock, and leaves the machine's clock alone. */
public final class ClockOffsetAgent implements ClassFileTransformer {
    private final long offsetMillis;

    private ClockOffsetAgent(long offsetMillis) {
        this.offsetMillis = offsetMillis;
    }

    /** Returns the JVM option for a process that has this class on its class path. */
    static String createJvmOption(Path directory, Duration offset) throws IOException {
        var manifest = new Manifest();
        manifest.getMainAttributes().putValue("Manifest-Version", "1.0");
        manifest.getMainAttributes().putValue("Premain-Class", ClockOffsetAgent.class.getName());
        Path jarFile = Files.createTempFile(directory, "agent", ".jar");
        new JarOutputStream(Files.newOutputStream(jarFile), manifest).close();
        return "-javaagent:" + jarFile + "=" + offset.toMillis();
    }

    public static void premain(String offsetMillis, Instrumentation instrumentation) {
        instrumentation.addTransformer(new ClockOffsetAgent(Long.parseLong(offsetMillis)));
    }

    @Override
    public byte[] transform(
            ClassLoader loader, String name, Class<?> redefined, ProtectionDomain domain, byte[] bytes) {
        if (!"dev/troth/node/process/ProcessEnvironment".equals(name)) {
            return null;
        }
        return ClassFile.of()
                .transformClass(
                        ClassFile.of().parse(bytes), ClassTransform.transformingMethodBodies((code, element) -> {
                            code.with(element);
                            if (element instanceof InvokeInstruction call
                                    && call.name().equalsString("currentTimeMillis")) {
                                code.loadConstant(offsetMillis).ladd();
                            }
                        }));
    }
}
