package no.flette.cli;

import java.io.PrintWriter;
import java.nio.charset.StandardCharsets;
import no.flette.cli.command.FletteCommand;

/** The entry point of {@code flette}. */
public final class Main {
  private Main() {}

  public static void main(String[] arguments) {
    System.exit(
        FletteCommand.executeCommand(
            new PrintWriter(System.out, true, StandardCharsets.UTF_8),
            new PrintWriter(System.err, true, StandardCharsets.UTF_8),
            arguments));
  }
}
