package no.flette.bench.scale;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import no.flette.testkit.process.TestFiles;

/** A version of a file whose bytes every host can compute. */
record GeneratedFile(String path, int size, long seed) {
  byte[] generateBytes() {
    return TestFiles.generateBytes(size, seed);
  }

  /** Creates the file under {@code root}, or overwrites it in place. */
  void writeTo(Path root) throws IOException {
    Path file = root.resolve(path);
    if (!Files.isDirectory(file.resolveSibling(""))) {
      Files.createDirectories(file.resolveSibling(""));
    }
    Files.write(file, generateBytes());
  }
}
