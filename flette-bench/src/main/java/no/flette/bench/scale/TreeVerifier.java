package no.flette.bench.scale;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Compares every name and byte of a working copy with what the workload has written. */
final class TreeVerifier {
  private static final int MAX_REPORTED_COUNT = 10;

  private TreeVerifier() {}

  /** Fails unless {@code root} has exactly {@code expected}, outside the {@code skippedNames}. */
  static void verifyTree(Path root, Map<String, GeneratedFile> expected, Set<String> skippedNames)
      throws IOException {
    Set<String> paths = listFiles(root, skippedNames);
    List<String> differences;
    try {
      differences =
          Stream.concat(
                  paths.stream()
                      .filter(path -> !expected.containsKey(path))
                      .map(path -> path + " is unexpected"),
                  expected.values().parallelStream()
                      .filter(file -> !paths.contains(file.path()) || !hasBytes(root, file))
                      .map(file -> file.path() + " is missing or has other bytes"))
              .toList();
    } catch (UncheckedIOException error) {
      throw new IOException("cannot read the tree " + root, error);
    }
    if (!differences.isEmpty()) {
      throw new IOException(
          "%s differs at %d paths: %s"
              .formatted(
                  root,
                  differences.size(),
                  differences.stream().limit(MAX_REPORTED_COUNT).toList()));
    }
  }

  private static Set<String> listFiles(Path root, Set<String> skippedNames) throws IOException {
    List<Path> files = new ArrayList<>();
    try (Stream<Path> entries = Files.list(root)) {
      for (Path entry : entries.toList()) {
        if (!skippedNames.contains(entry.getFileName().toString())) {
          try (Stream<Path> found =
              Files.find(entry, Integer.MAX_VALUE, (_, attributes) -> !attributes.isDirectory())) {
            found.forEach(files::add);
          }
        }
      }
    }
    return files.stream().map(file -> root.relativize(file).toString()).collect(Collectors.toSet());
  }

  private static boolean hasBytes(Path root, GeneratedFile file) {
    try {
      return Arrays.equals(Files.readAllBytes(root.resolve(file.path())), file.generateBytes());
    } catch (IOException error) {
      throw new UncheckedIOException(error);
    }
  }
}
