package dev.troth.cli.console;

import org.junit.jupiter.api.Tag;

@Tag("firefox")
class ConsoleFirefoxTest extends ConsoleTest {}
