package dev.troth;

import static org.assertj.core.api.Assertions.assertThat;

import com.tngtech.archunit.core.domain.JavaClass;
import com.tngtech.archunit.core.domain.JavaClasses;
import dev.troth.protocol.Mutation;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import org.junit.jupiter.api.Test;

class MutationTest {
    private static final JavaClasses CLASSES = ArchitectureTest.CLASSES;

    @Test
    void everyMutationHasAMutationPoint() {
        JavaClass mutationClass = CLASSES.get(Mutation.class);
        assertThat(Mutation.values())
                .allMatch(mutation -> mutationClass.getField(mutation.name()).getAccessesToSelf().stream()
                        .anyMatch(access -> !access.getOriginOwner().equals(mutationClass)));
    }

    @Test
    void everyMutationNamesItsChecks() throws IOException {
        List<String> names = Files.readAllLines(Path.of("../testkit/planted-bugs/checks.txt")).stream()
                .filter(line -> !line.startsWith("#") && line.contains(" "))
                .map(line -> line.substring(0, line.indexOf(' '))
                        .toUpperCase(Locale.ROOT)
                        .replace('-', '_'))
                .toList();
        assertThat(names)
                .containsExactlyInAnyOrderElementsOf(
                        Arrays.stream(Mutation.values()).map(Mutation::name).toList());
    }

    @Test
    void releaseCannotActivateAMutation() {
        assertThat(CLASSES.get(Mutation.Selector.class).getAllSubclasses())
                .extracting(JavaClass::getPackageName)
                .containsExactly("dev.troth.checker");
    }
}
