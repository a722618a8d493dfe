package no.flette.bench.row;

import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.stream.Stream;

/** Measures a directory that a running node may be changing. */
final class DirectorySize {
  private DirectorySize() {}

  /** Returns 0 if the directory is missing or an entry disappears during the walk. */
  static long sumFileSizes(Path directory) throws IOException {
    try (Stream<Path> paths = Files.walk(directory)) {
      return paths.map(Path::toFile).filter(File::isFile).mapToLong(File::length).sum();
    } catch (NoSuchFileException | UncheckedIOException _) {
      return 0;
    }
  }
}
