package no.flette.cli.desktop;

import java.io.IOException;
import java.io.InterruptedIOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Path;
import java.time.Duration;

/** Shows a file or directory in the application that the desktop has for it. */
public final class DesktopOpener {
  /** An opener that runs for longer is taken to be waiting for its application. */
  private static final Duration EXIT_TIMEOUT = Duration.ofSeconds(3);

  private DesktopOpener() {}

  public static void openPath(Path absolutePath) throws IOException {
    String system = System.getProperty("os.name");
    String program =
        system.startsWith("Windows") ? "explorer" : system.startsWith("Mac") ? "open" : "xdg-open";
    Process process =
        new ProcessBuilder(program, absolutePath.toString())
            .redirectOutput(Redirect.DISCARD)
            .redirectError(Redirect.DISCARD)
            .start();
    try {
      // Explorer exits with 1 even on success.
      if (!program.equals("explorer")
          && process.waitFor(EXIT_TIMEOUT)
          && process.exitValue() != 0) {
        throw new IOException("%s exited with code %d".formatted(program, process.exitValue()));
      }
    } catch (InterruptedException error) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException("interrupted while waiting for " + program);
    }
  }
}
