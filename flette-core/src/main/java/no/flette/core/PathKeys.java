package no.flette.core;

import java.nio.charset.StandardCharsets;
import java.text.Normalizer;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Operations on path keys: case-sensitive NFC names joined by '/', relative to the folder root. The
 * root is the empty string. A valid key can still be illegal on a particular file system. {@link
 * #getParent}, {@link #getName} and {@link #joinPath} apply to any relative path.
 */
public final class PathKeys {
  /** The top-level directory of a working copy that holds Flette's own files. */
  public static final String METADATA_DIRECTORY = ".flette";

  public static final int MAX_PATH_BYTES = 4096;

  /** Above 255 because NTFS counts UTF-16 units, each of which takes up to 3 bytes in UTF-8. */
  public static final int MAX_NAME_BYTES = 1024;

  public static final int MAX_DEPTH = 256;

  // U+0300 is the first code point that NFC can change or combine with its predecessor.
  private static final char FIRST_COMBINING_MARK = 0x300;

  /** Includes every default ignorable code point; HFS+ and ext4 skip them in a comparison. */
  private static final Pattern IGNORABLE_CODE_POINT =
      Pattern.compile(
          "[\\p{Cf}\\x{34f}\\x{115f}\\x{1160}\\x{17b4}\\x{17b5}\\x{180b}-\\x{180f}\\x{2065}"
              + "\\x{3164}\\x{fe00}-\\x{fe0f}\\x{ffa0}\\x{fff0}-\\x{fff8}\\x{e0000}-\\x{e0fff}]");

  /** The name or its 8.3 short name, with any suffix that Windows strips or reads as a stream. */
  private static final Pattern METADATA_ALIAS =
      Pattern.compile("(?s)(\\.FLETTE|FLETTE~\\d)[. ]*+([:\\\\].*)?");

  private PathKeys() {}

  /** Returns the parent's key; the empty string for a top-level path. */
  public static String getParent(String path) {
    return path.substring(0, Math.max(0, path.lastIndexOf('/')));
  }

  public static String getName(String path) {
    return path.substring(path.lastIndexOf('/') + 1);
  }

  public static String joinPath(String parent, String name) {
    return parent.isEmpty() ? name : parent + '/' + name;
  }

  /** Returns the ancestor {@code levelCount} levels above {@code path}, or else the root. */
  public static String getAncestor(String path, int levelCount) {
    String ancestor = path;
    for (int level = 0; level < levelCount && !ancestor.isEmpty(); level++) {
      ancestor = getParent(ancestor);
    }
    return ancestor;
  }

  /** Returns the number of components of {@code path}; 0 for the root. */
  public static int countLevels(String path) {
    return path.isEmpty() ? 0 : 1 + (int) path.chars().filter(unit -> unit == '/').count();
  }

  /**
   * Returns {@code path} after the move of {@code source}, which it is within, to {@code target}.
   */
  public static String replacePrefix(String path, String source, String target) {
    return target + path.substring(source.length());
  }

  /** Returns the nearest of {@code path} and its ancestors, the root included, that matches. */
  public static @Nullable String findAncestor(String path, Predicate<String> isMatch) {
    for (String candidate = path; ; candidate = getParent(candidate)) {
      if (isMatch.test(candidate)) {
        return candidate;
      }
      if (candidate.isEmpty()) {
        return null;
      }
    }
  }

  /** Returns the directories above {@code path}, nearest first, without the root. */
  public static List<String> listAncestors(String path) {
    return Stream.iterate(getParent(path), parent -> !parent.isEmpty(), PathKeys::getParent)
        .toList();
  }

  /** Returns whether {@code path} is {@code directory} or one of its descendants. */
  public static boolean isWithin(String path, String directory) {
    return directory.isEmpty()
        || (path.startsWith(directory)
            && (path.length() == directory.length() || path.charAt(directory.length()) == '/'));
  }

  /**
   * Compares in <em>index order</em>: by parent path, then by name, each by code point. The
   * children of a directory are adjacent and follow the directory.
   */
  public static int compareInIndexOrder(String left, String right) {
    int leftSlashIndex = left.lastIndexOf('/');
    int rightSlashIndex = right.lastIndexOf('/');
    int order =
        compareCodePoints(
            left, Math.max(0, leftSlashIndex), right, Math.max(0, rightSlashIndex), 0);
    return order != 0
        ? order
        : compareCodePoints(left, left.length(), right, right.length(), leftSlashIndex + 1);
  }

  /** Compares the substrings from {@code startIndex} to each end, without an allocation. */
  private static int compareCodePoints(
      String left, int leftEnd, String right, int rightEnd, int startIndex) {
    for (int index = startIndex; index < Math.min(leftEnd, rightEnd); index++) {
      if (left.charAt(index) != right.charAt(index)) {
        return Integer.compare(left.codePointAt(index), right.codePointAt(index));
      }
    }
    return Integer.compare(leftEnd, rightEnd);
  }

  /** Returns the text whose UTF-8 bytes sort in index order: the parent, a NUL and the name. */
  public static String getIndexKey(String path) {
    return getParent(path) + '\0' + getName(path);
  }

  /** Returns the NFC form of a name or path. */
  public static String normalizePath(String text) {
    for (int i = 0; i < text.length(); i++) {
      if (text.charAt(i) >= FIRST_COMBINING_MARK) {
        return Normalizer.normalize(text, Normalizer.Form.NFC);
      }
    }
    return text;
  }

  /** Returns the reason why {@code path} is not a valid key of an item, if there is one. */
  public static Optional<String> findProblem(String path) {
    if (path.isEmpty()) {
      return Optional.of("path is empty");
    }
    if (exceedsUtf8Bytes(path, MAX_PATH_BYTES)) {
      return Optional.of("path is longer than " + MAX_PATH_BYTES + " bytes in UTF-8");
    }
    return findEncodingProblem(path).or(() -> findNameProblem(path));
  }

  private static Optional<String> findEncodingProblem(String path) {
    for (int i = 0; i < path.length(); ) {
      int codePoint = path.codePointAt(i);
      if (codePoint == 0) {
        return Optional.of("path contains a NUL character");
      }
      if (codePoint >= Character.MIN_SURROGATE && codePoint <= Character.MAX_SURROGATE) {
        return Optional.of("path contains an unpaired surrogate");
      }
      i += Character.charCount(codePoint);
    }
    return normalizePath(path).equals(path)
        ? Optional.empty()
        : Optional.of("path is not in Unicode normalization form NFC");
  }

  private static Optional<String> findNameProblem(String path) {
    String[] names = path.split("/", -1);
    if (names.length > MAX_DEPTH) {
      return Optional.of("path has " + names.length + " components; the limit is " + MAX_DEPTH);
    }
    for (String name : names) {
      if (name.isEmpty()) {
        return Optional.of("path has an empty component");
      }
      if (name.equals(".") || name.equals("..")) {
        return Optional.of("path has the component \"" + name + "\"");
      }
      if (exceedsUtf8Bytes(name, MAX_NAME_BYTES)) {
        return Optional.of(
            "path has a component longer than " + MAX_NAME_BYTES + " bytes in UTF-8");
      }
    }
    if (isMetadataAlias(names[0])) {
      return Optional.of(
          "the top-level name \""
              + METADATA_DIRECTORY
              + "\" is reserved, also in the spelling \""
              + names[0]
              + "\"");
    }
    return Optional.empty();
  }

  /** Returns whether some file system resolves {@code name} to {@link #METADATA_DIRECTORY}. */
  private static boolean isMetadataAlias(String name) {
    if (name.indexOf('.') < 0 && name.indexOf('~') < 0) {
      return false;
    }
    // toUpperCase expands the "fl" ligature U+FB02, as full Unicode case folding does.
    String folded = IGNORABLE_CODE_POINT.matcher(name).replaceAll("").toUpperCase(Locale.ROOT);
    return METADATA_ALIAS.matcher(folded).matches();
  }

  static int countUtf8Bytes(String text) {
    return text.getBytes(StandardCharsets.UTF_8).length;
  }

  /** Returns the suffix of {@code name} from its last dot, or "" if only a leading dot exists. */
  public static String getExtension(String name) {
    int dotIndex = name.lastIndexOf('.');
    return dotIndex > 0 ? name.substring(dotIndex) : "";
  }

  private static boolean exceedsUtf8Bytes(String text, int maxBytes) {
    // A char takes 1 to 3 bytes, so most strings need no encoding.
    return text.length() > maxBytes
        || (text.length() * 3 > maxBytes && countUtf8Bytes(text) > maxBytes);
  }
}
