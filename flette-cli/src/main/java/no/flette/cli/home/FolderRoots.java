package no.flette.cli.home;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import no.flette.core.PathKeys;
import no.flette.platform.PastedText;
import no.flette.platform.fs.FileSystems;

/** The rules for the directory of a working copy. */
public final class FolderRoots {
  /** A '#' before a digit is a number sign, as in "Disk #2". */
  private static final Pattern POSSIBLE_COMMENT = Pattern.compile(" #(?!\\d)");

  private static final Pattern HOME_PREFIX =
      Pattern.compile("^(~|\\$HOME|\\$\\{HOME}|(?i:%USERPROFILE%))([/\\\\]|$)");

  /** The start of a variable, a URL, another system's absolute path or an unbalanced quotation. */
  private static final Pattern UNSUPPORTED_PREFIX =
      Pattern.compile("^([$~\\\\\"'`“”„‘«]|%\\w+%|\\w+:[/\\\\])");

  private FolderRoots() {}

  /**
   * Resolves a root as a user pastes it: in quotes, or starting with the home directory. Earlier
   * releases took such a {@code value} literally, so a working copy at that path has precedence.
   *
   * @throws IllegalArgumentException if {@code value} has another notation of a shell
   */
  public static Path resolveRoot(Path baseDirectory, String value) {
    Path literalRoot = baseDirectory.resolve(value);
    if (Path.of(value).isAbsolute()
        || Files.isDirectory(literalRoot.resolve(PathKeys.METADATA_DIRECTORY))) {
      return literalRoot;
    }
    String text = PastedText.removeQuotes(value.replaceAll("^\\p{Cf}++|\\p{Cf}$", ""));
    Matcher homePrefix = HOME_PREFIX.matcher(text);
    if (homePrefix.find()) {
      return Path.of(System.getProperty("user.home"), text.substring(homePrefix.end()));
    }
    if (!Path.of(text).isAbsolute() && UNSUPPORTED_PREFIX.matcher(text).find()) {
      throw new IllegalArgumentException(
          "the path %s starts with a variable, a quotation mark, a URL scheme or another system's root; write the absolute path, or './' before such a name"
              .formatted(value));
    }
    return baseDirectory.resolve(text);
  }

  static Path parseRoot(Home home, String value, boolean isQuoted) {
    // Resolving the links in a root takes time quadratic in its depth.
    if (Path.of(value).getNameCount() > PathKeys.MAX_DEPTH) {
      throw new IllegalArgumentException(
          "the path has more than " + PathKeys.MAX_DEPTH + " components");
    }
    Path root = resolveRoot(home.directory(), value);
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
