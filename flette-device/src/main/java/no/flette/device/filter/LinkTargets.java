package no.flette.device.filter;

import java.util.Optional;
import java.util.regex.Pattern;
import no.flette.core.PathKeys;

/** Resolves the targets of symbolic links lexically. */
public final class LinkTargets {
  private static final Pattern ABSOLUTE_PATH = Pattern.compile("[/\\\\]|[A-Za-z]:");

  private LinkTargets() {}

  /** Returns the path that a link at {@code linkPath} names, unless it is outside the folder. */
  public static Optional<String> resolveTarget(String linkPath, String target) {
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
    return Optional.of(PathKeys.normalizePath(path));
  }
}
