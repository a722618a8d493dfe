package no.flette.bench.workload;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.nio.file.attribute.FileTime;
import java.util.Optional;

/**
 * Recognizes a version of a file without reading it. Both systems preserve modification times and
 * install by rename, so a matching file is complete. Its bytes are verified after the timing.
 */
public record FileStamp(String path, long size, FileTime modifiedTime) {
  public static FileStamp readStamp(Path root, String path) throws IOException {
    BasicFileAttributes attributes =
        Files.readAttributes(root.resolve(path), BasicFileAttributes.class);
    return new FileStamp(path, attributes.size(), attributes.lastModifiedTime());
  }

  public static Optional<FileStamp> findStamp(Path root, String path) throws IOException {
    try {
      // The first test avoids the cost of an exception for each poll.
      return Files.exists(root.resolve(path))
          ? Optional.of(readStamp(root, path))
          : Optional.empty();
    } catch (NoSuchFileException _) {
      return Optional.empty();
    }
  }

  boolean isPresent(Path root) throws IOException {
    return findStamp(root, path).filter(this::equals).isPresent();
  }
}
