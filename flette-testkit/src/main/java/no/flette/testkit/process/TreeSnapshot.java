package no.flette.testkit.process;

import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFileAttributes;
import java.nio.file.attribute.PosixFilePermission;
import java.security.DigestOutputStream;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Everything that Flette syncs about a directory tree: names, kinds, content, modification times,
 * executable bits and link targets. It shares no code with the product's scanner.
 *
 * @param descriptionsByPath keyed by the path relative to the root; the root's .flette is left out
 */
public record TreeSnapshot(SortedMap<String, String> descriptionsByPath) {
  private static final int MAX_REPORTED_DIFFERENCES = 20;

  /** Reads every byte under {@code root}, in parallel. The tree must not change meanwhile. */
  public static TreeSnapshot readTree(Path root) throws IOException {
    List<Path> paths = new ArrayList<>();
    collectPaths(root, root.resolve(".flette"), paths);
    try {
      return new TreeSnapshot(
          new TreeMap<>(
              paths.parallelStream()
                  .collect(
                      Collectors.toMap(
                          path -> root.relativize(path).toString(), TreeSnapshot::describePath))));
    } catch (UncheckedIOException error) {
      throw new IOException("cannot read the tree " + root, error);
    }
  }

  /** Returns one line for each path at which {@code actual} differs from this snapshot. */
  public List<String> listDifferences(TreeSnapshot actual) {
    TreeSet<String> paths = new TreeSet<>(descriptionsByPath.keySet());
    paths.addAll(actual.descriptionsByPath.keySet());
    return paths.stream()
        .filter(path -> !Objects.equals(getDescription(path), actual.getDescription(path)))
        .map(path ->
            "%s: expected %s, found %s"
                .formatted(path, getDescription(path), actual.getDescription(path)))
        .toList();
  }

  /** Fails with the first differences unless the tree under {@code root} equals this snapshot. */
  public void verifyTree(Path root) throws IOException {
    List<String> differences = listDifferences(readTree(root));
    if (!differences.isEmpty()) {
      throw new IOException(
          differences.stream()
              .limit(MAX_REPORTED_DIFFERENCES)
              .collect(
                  Collectors.joining(
                      "\n", "%s differs at %d paths:\n".formatted(root, differences.size()), "")));
    }
  }

  private String getDescription(String path) {
    return descriptionsByPath.getOrDefault(path, "nothing");
  }

  private static void collectPaths(Path directory, Path excludedPath, List<Path> paths)
      throws IOException {
    try (Stream<Path> entries = Files.list(directory)) {
      for (Path entry : entries.filter(path -> !path.equals(excludedPath)).toList()) {
        paths.add(entry);
        if (Files.isDirectory(entry, LinkOption.NOFOLLOW_LINKS)) {
          collectPaths(entry, excludedPath, paths);
        }
      }
    }
  }

  /** Returns the value that {@link #descriptionsByPath} would have for {@code path} now. */
  public static String describePath(Path path) {
    try {
      PosixFileAttributes attributes =
          Files.readAttributes(path, PosixFileAttributes.class, LinkOption.NOFOLLOW_LINKS);
      if (attributes.isDirectory()) {
        return "directory";
      }
      if (attributes.isSymbolicLink()) {
        return "link to " + Files.readSymbolicLink(path);
      }
      return "%s of %d bytes, modified %s, SHA-256 %s"
          .formatted(
              attributes.permissions().contains(PosixFilePermission.OWNER_EXECUTE)
                  ? "executable"
                  : "file",
              attributes.size(),
              attributes.lastModifiedTime(),
              hashFile(path));
    } catch (IOException error) {
      throw new UncheckedIOException(error);
    }
  }

  private static String hashFile(Path file) throws IOException {
    try (InputStream input = Files.newInputStream(file)) {
      MessageDigest digest = MessageDigest.getInstance("SHA-256");
      input.transferTo(new DigestOutputStream(OutputStream.nullOutputStream(), digest));
      return HexFormat.of().formatHex(digest.digest());
    } catch (NoSuchAlgorithmException error) {
      throw new IllegalStateException("every JDK has SHA-256", error);
    }
  }
}
