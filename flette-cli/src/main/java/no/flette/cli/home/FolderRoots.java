package no.flette.cli.home;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import no.flette.core.PathKeys;
import no.flette.platform.fs.FileSystems;

/** The rules for the directory of a working copy. */
public final class FolderRoots {
  /** A '#' before a digit is a number sign, as in "Disk #2". */
  private static final Pattern POSSIBLE_COMMENT = Pattern.compile(" #(?!\\d)");

  private FolderRoots() {}

  static Path parseRoot(Home home, String value, boolean isQuoted) {
    // Resolving the links in a root takes time quadratic in its depth.
    if (Path.of(value).getNameCount() > PathKeys.MAX_DEPTH) {
      throw new IllegalArgumentException(
          "the path has more than " + PathKeys.MAX_DEPTH + " components");
    }
    Path root =
        value.startsWith("~/")
            ? Path.of(System.getProperty("user.home"), value.substring(2))
            : home.directory().resolve(value);
    if (!isQuoted && POSSIBLE_COMMENT.matcher(value).find() && !Files.isDirectory(root)) {
      throw new IllegalArgumentException(
          "no directory '%s' exists; a comment needs a space after its '#', and such a path needs double quotes"
              .formatted(value));
    }
    return root;
  }

  /** Fails if {@code root} overlaps one of {@code otherRoots} or the files of {@code home}. */
  public static void checkRoot(Home home, Map<String, Path> otherRoots, String name, Path root)
      throws IOException {
    Path file = home.getConfigFile(NodeKind.DEVICE);
    for (Map.Entry<String, Path> other : otherRoots.entrySet()) {
      if (areNested(root, other.getValue())) {
        throw new IOException(
            "%s: folder roots must not be equal or nested: '%s' is at %s and '%s' is at %s"
                .formatted(file, other.getKey(), other.getValue(), name, root));
      }
    }
    for (Path directory : List.of(home.getStateDirectory(), home.getRunDirectory())) {
      if (areNested(root, FileSystems.canonicalizePath(directory))) {
        throw new IOException(
            "%s: the root %s of folder '%s' overlaps the device's private directory %s"
                .formatted(file, root, name, directory));
      }
    }
  }

  private static boolean areNested(Path first, Path second) {
    return first.startsWith(second) || second.startsWith(first);
  }
}
