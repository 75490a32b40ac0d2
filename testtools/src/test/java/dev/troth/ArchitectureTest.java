package dev.troth;

import static com.tngtech.archunit.core.domain.JavaClass.Predicates.resideInAPackage;
import static com.tngtech.archunit.core.domain.JavaClass.Predicates.resideInAnyPackage;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;
import static com.tngtech.archunit.library.dependencies.SlicesRuleDefinition.slices;
import static org.assertj.core.api.Assertions.assertThat;

import com.tngtech.archunit.base.DescribedPredicate;
import com.tngtech.archunit.core.domain.JavaAccess;
import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import com.tngtech.archunit.lang.ArchRule;
import java.time.Instant;
import java.util.List;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;

class ArchitectureTest {
    static final JavaClasses CLASSES = new ClassFileImporter()
            .withImportOption(new ImportOption.DoNotIncludeTests())
            .withImportOption(location -> !location.contains("/dev/troth/proto/"))
            .importPackages("dev.troth");

    private static final List<String> MODULES = List.of(
            "protocol",
            "ledger",
            "checker",
            "core",
            "solver",
            "audit",
            "node",
            "client",
            "openadr",
            "grid",
            "testkit",
            "cli",
            "testtools");

    private static final Pattern NONDETERMINISTIC_MEMBER = Pattern.compile(String.join(
            "|",
            "java\\.lang\\.System\\.(currentTimeMillis|nanoTime|identityHashCode|getenv|getProperty)\\(.*",
            "java\\.time\\.\\w+\\.(now|system\\w*)\\(.*",
            "java\\.lang\\.Math\\.random\\(.*",
            "java\\.lang\\.Thread\\..*",
            "java\\.util\\.(Random|SplittableRandom)\\.<init>\\(\\)",
            "java\\.util\\.UUID\\.randomUUID.*",
            "java\\.security\\.SecureRandom\\..*",
            "java\\.util\\.concurrent\\.(ThreadLocalRandom|Executors|ForkJoinPool)\\..*",
            "java\\.nio\\.(file|channels)\\..*",
            "java\\.net\\.\\w*Socket.*"));

    private static final DescribedPredicate<JavaAccess<?>> USES_ENVIRONMENT = DescribedPredicate.describe(
            "uses a clock, a thread, a random source, a file or a socket",
            access -> NONDETERMINISTIC_MEMBER
                    .matcher(access.getTarget().getFullName())
                    .matches());

    @Test
    void modulesImportOnlyEarlierModules() {
        for (int index = 0; index < MODULES.size() - 1; index++) {
            forbidImports(MODULES.get(index), MODULES.subList(index + 1, MODULES.size()))
                    .check(CLASSES);
        }
    }

    @Test
    void releaseNeedsNoTestTools() {
        List<String> testModules = List.of("checker", "testkit", "testtools");
        MODULES.stream()
                .filter(module -> !testModules.contains(module))
                .forEach(module -> forbidImports(module, testModules).check(CLASSES));
    }

    @Test
    void clientNeedsNoServerCode() {
        forbidImports("client", List.of("core", "audit", "node")).check(CLASSES);
    }

    @Test
    void openAdrAdapterNeedsNoServerCode() {
        forbidImports("openadr", List.of("core", "audit", "node")).check(CLASSES);
    }

    /** It discards what has ended, which one wrong clock must not decide. */
    @Test
    void openAdrDispatchReadsNoClock() {
        noClasses()
                .that()
                .resideInAPackage("dev.troth.openadr..")
                .should()
                .callMethod(Instant.class, "now")
                .orShould()
                .callMethod(System.class, "currentTimeMillis")
                .check(CLASSES);
    }

    @Test
    void packagesHaveNoCycle() {
        slices().matching("dev.troth.(**)").should().beFreeOfCycles().check(CLASSES);
    }

    @Test
    void homeAndOwnerShareOnlyMessages() {
        slices().matching("dev.troth.core.(home|owner)..")
                .should()
                .notDependOnEachOther()
                .check(CLASSES);
    }

    @Test
    void onlyTheRoundsHostUsesLegacyRules() {
        noClasses()
                .that()
                .resideOutsideOfPackages("dev.troth.core.legacy..", "dev.troth.core.round")
                .should()
                .dependOnClassesThat(resideInAPackage("dev.troth.core.legacy.."))
                .check(CLASSES);
    }

    @Test
    void coreIsPure() {
        forbidEnvironment("dev.troth.core..").check(CLASSES);
    }

    @Test
    void simulatedNodeCodeUsesOnlyItsEnvironment() {
        forbidEnvironment(
                        "dev.troth.node.api",
                        "dev.troth.node.clock",
                        "dev.troth.node.group",
                        "dev.troth.node.health",
                        "dev.troth.node.peer",
                        "dev.troth.node.replica..",
                        "dev.troth.node.replication")
                .check(CLASSES);
    }

    @Test
    void rulesFailOnCodeThatBreaksThem() {
        assertThat(forbidEnvironment("dev.troth.node.process").evaluate(CLASSES).hasViolation())
                .isTrue();
        assertThat(forbidImports("core", List.of("ledger")).evaluate(CLASSES).hasViolation())
                .isTrue();
    }

    private static ArchRule forbidImports(String module, List<String> forbiddenModules) {
        return noClasses()
                .that(resideInAPackage(toPackagePattern(module)))
                .should()
                .dependOnClassesThat(resideInAnyPackage(forbiddenModules.stream()
                        .map(ArchitectureTest::toPackagePattern)
                        .toArray(String[]::new)));
    }

    private static ArchRule forbidEnvironment(String... packages) {
        return noClasses().that(resideInAnyPackage(packages)).should().accessTargetWhere(USES_ENVIRONMENT);
    }

    private static String toPackagePattern(String module) {
        return "dev.troth." + module + "..";
    }
}
