package dev.troth.cli;

/** The service interface of the subcommands that are in the test tools' archive instead of the release. */
public interface TestToolCommand {}
