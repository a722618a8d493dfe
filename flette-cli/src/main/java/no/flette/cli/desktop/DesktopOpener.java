package no.flette.cli.desktop;

import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Path;

/** Shows a file or directory in the application that the desktop has for it. */
public final class DesktopOpener {
  private DesktopOpener() {}

  public static void openPath(Path absolutePath) throws IOException {
    String system = System.getProperty("os.name");
    String program =
        system.startsWith("Windows") ? "explorer" : system.startsWith("Mac") ? "open" : "xdg-open";
    new ProcessBuilder(program, absolutePath.toString())
        .redirectOutput(Redirect.DISCARD)
        .redirectError(Redirect.DISCARD)
        .start();
  }
}
