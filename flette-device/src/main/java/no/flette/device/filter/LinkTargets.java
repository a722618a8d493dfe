package no.flette.device.filter;

import java.util.Optional;
import java.util.function.UnaryOperator;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import no.flette.core.PathKeys;

/** Resolves the targets of symbolic links lexically. */
public final class LinkTargets {
  private static final Pattern ABSOLUTE_PATH = Pattern.compile("[/\\\\]|[A-Za-z]:");

  private static final Pattern NAME = Pattern.compile("[^/\\\\]+");

  private LinkTargets() {}

  /**
   * Returns {@code target} with each name spelled as on the disk, unless it is outside the folder.
   *
   * @param getDiskPath maps a normalized path to its spelling on the disk
   */
  public static String spellTarget(
      String linkPath, String target, UnaryOperator<String> getDiskPath) {
    if (resolveTarget(linkPath, target).isEmpty()) {
      return target;
    }
    return NAME.matcher(target)
        .replaceAll(name -> {
          String path = resolveTarget(linkPath, target.substring(0, name.end())).orElseThrow();
          boolean isName = PathKeys.getName(path).equals(PathKeys.normalizePath(name.group()));
          return Matcher.quoteReplacement(
              isName && PathKeys.findProblem(path).isEmpty()
                  ? PathKeys.getName(getDiskPath.apply(path))
                  : name.group());
        });
  }

  /** Returns the path that a link at {@code linkPath} names, unless it is outside the folder. */
  public static Optional<String> resolveTarget(String linkPath, String target) {
    return resolveDiskTarget(linkPath, target).map(PathKeys::normalizePath);
  }

  /** The same without normalization. */
  static Optional<String> resolveDiskTarget(String linkPath, String target) {
    if (ABSOLUTE_PATH.matcher(target).lookingAt()) {
      return Optional.empty();
    }
    String path = PathKeys.getParent(linkPath);
    for (String name : target.split("[/\\\\]", -1)) {
      if (name.equals("..") && path.isEmpty()) {
        return Optional.empty();
      }
      path =
          switch (name) {
            case ".." -> PathKeys.getParent(path);
            case ".", "" -> path;
            default -> PathKeys.joinPath(path, name);
          };
    }
    return Optional.of(path);
  }
}
