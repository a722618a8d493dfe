package no.flette.cli.home;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import no.flette.platform.fs.FileOperations;
import no.flette.platform.fs.FileSystems;

/** Writes files that a crash leaves with either their old or their new content. */
public final class DurableFiles {
  private DurableFiles() {}

  public static void writeFile(Path file, byte[] content) throws IOException {
    if (Files.isDirectory(file)) {
      throw new IOException(file + " is a directory; expected a file name");
    }
    FileOperations.writeAtomically(
        FileSystems.openRoot(file.toAbsolutePath().resolveSibling("")),
        file.getFileName().toString(),
        content);
  }
}
