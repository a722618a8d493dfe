package no.flette.cli.command;

import picocli.CommandLine.Option;

/** The option of every command that prints a result. */
final class JsonOption {
  @Option(names = "--json", description = "Print JSON.")
  boolean isEnabled;
}
