package no.flette.platform.fs;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.file.FileSystemException;
import java.util.Arrays;
import java.util.List;
import java.util.NavigableSet;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** The syntax of relative paths and names on every platform. */
final class PathRules {
  private static final int MAX_POSIX_NAME_BYTES = 255;

  private PathRules() {}

  /** Returns the components of {@code path}, or throws if it could leave the root. */
  static List<String> splitPath(String path) throws FileSystemException {
    return checkPath(path).isEmpty() ? List.of() : Arrays.asList(path.split("/", -1));
  }

  /** Returns {@code path}, or throws if it could leave the root. */
  static String checkPath(String path) throws FileSystemException {
    int startIndex = 0;
    while (!path.isEmpty() && startIndex <= path.length()) {
      int slashIndex = path.indexOf('/', startIndex);
      int endIndex = slashIndex < 0 ? path.length() : slashIndex;
      // A longer name can only have an encoding problem.
      if (endIndex - startIndex <= "..".length()) {
        checkProblem(path, findSyntaxProblem(path.substring(startIndex, endIndex)));
      }
      startIndex = endIndex + 1;
    }
    checkProblem(path, findEncodingProblem(path));
    return path;
  }

  private static void checkProblem(String path, Optional<String> problem)
      throws FileSystemException {
    if (problem.isPresent()) {
      throw new FileSystemException(path, null, "invalid path: " + problem.get());
    }
  }

  /** Returns why {@code name} is not a path component on any platform, if it is not. */
  static Optional<String> findSyntaxProblem(String name) {
    if (name.isEmpty() || name.equals(".") || name.equals("..") || name.indexOf('/') >= 0) {
      return Optional.of("'" + name + "' is not a file name");
    }
    return findEncodingProblem(name);
  }

  static Optional<String> findPosixNameProblem(String name) {
    int byteCount = name.getBytes(UTF_8).length;
    if (byteCount > MAX_POSIX_NAME_BYTES) {
      return Optional.of(
          "the name has " + byteCount + " bytes, and the limit is " + MAX_POSIX_NAME_BYTES);
    }
    return findSyntaxProblem(name);
  }

  static void checkSymlinkTarget(String path, String target) throws FileSystemException {
    Optional<String> problem =
        target.isEmpty() ? Optional.of("it is empty") : findEncodingProblem(target);
    if (problem.isPresent()) {
      throw new FileSystemException(path, null, "invalid link target: " + problem.get());
    }
  }

  /** Returns a view of the {@code paths} below {@code directory}, which is not the root. */
  static NavigableSet<String> getDescendants(NavigableSet<String> paths, String directory) {
    // '0' is the character after '/'.
    return paths.subSet(directory + "/", true, directory + "0", false);
  }

  /** Returns null if {@code bytes} are not valid UTF-8. */
  static @Nullable String decodeUtf8(byte[] bytes) {
    String text = new String(bytes, UTF_8);
    return Arrays.equals(text.getBytes(UTF_8), bytes) ? text : null;
  }

  private static Optional<String> findEncodingProblem(String text) {
    int index = 0;
    while (index < text.length()) {
      int codePoint = text.codePointAt(index);
      if (codePoint == 0) {
        return Optional.of("the character U+0000 is not allowed");
      }
      if (codePoint >= Character.MIN_SURROGATE && codePoint <= Character.MAX_SURROGATE) {
        return Optional.of("an unpaired surrogate is not valid Unicode");
      }
      index += Character.charCount(codePoint);
    }
    return Optional.empty();
  }
}
