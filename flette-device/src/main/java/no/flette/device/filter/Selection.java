package no.flette.device.filter;

import java.util.List;
import java.util.Locale;
import no.flette.core.PathKeys;

/**
 * The subdirectories of a folder that one device keeps. Letter case and Unicode form are ignored,
 * and a no-break space is a space.
 *
 * @param includedPaths if not empty, only these directories, and the files directly in their
 *     ancestors, are kept
 * @param excludedPaths never kept
 */
public record Selection(List<String> includedPaths, List<String> excludedPaths) {
  public static final Selection ALL = new Selection(List.of(), List.of());

  public Selection {
    includedPaths = includedPaths.stream().map(Selection::foldPath).toList();
    excludedPaths = excludedPaths.stream().map(Selection::foldPath).toList();
  }

  public boolean isAll() {
    return includedPaths.isEmpty() && excludedPaths.isEmpty();
  }

  boolean containsPath(String path, boolean isDirectory) {
    String folded = foldPath(path);
    String directory = isDirectory ? folded : PathKeys.getParent(folded);
    return excludedPaths.stream().noneMatch(excluded -> PathKeys.isWithin(folded, excluded))
        && (includedPaths.isEmpty()
            || includedPaths.stream()
                .anyMatch(included ->
                    PathKeys.isWithin(directory, included)
                        || PathKeys.isWithin(included, directory)));
  }

  static String foldPath(String path) {
    return PathKeys.normalizePath(path).toLowerCase(Locale.ROOT).replace('\u00a0', ' ');
  }
}
