package no.flette.device.filter;

import java.util.List;
import java.util.Locale;
import java.util.Objects;
import no.flette.core.PathKeys;
import org.jspecify.annotations.Nullable;

/**
 * The subdirectories of a folder that one device keeps. Letter case and Unicode form are ignored,
 * and a no-break space is a space.
 */
public final class Selection {
  public static final Selection ALL = new Selection(List.of(), List.of());

  private final List<String> includedPaths;
  private final List<String> excludedPaths;
  private final List<String> foldedIncludes;
  private final List<String> foldedExcludes;

  /**
   * Creates a selection.
   *
   * @param includedPaths if not empty, only these directories, and the files directly in their
   *     ancestors, are kept
   * @param excludedPaths never kept
   */
  public Selection(List<String> includedPaths, List<String> excludedPaths) {
    this.includedPaths = List.copyOf(includedPaths);
    this.excludedPaths = List.copyOf(excludedPaths);
    this.foldedIncludes = includedPaths.stream().map(Selection::foldPath).toList();
    this.foldedExcludes = excludedPaths.stream().map(Selection::foldPath).toList();
  }

  public List<String> getIncludedPaths() {
    return includedPaths;
  }

  public List<String> getExcludedPaths() {
    return excludedPaths;
  }

  public boolean isAll() {
    return includedPaths.isEmpty() && excludedPaths.isEmpty();
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof Selection selection
        && foldedIncludes.equals(selection.foldedIncludes)
        && foldedExcludes.equals(selection.foldedExcludes);
  }

  @Override
  public int hashCode() {
    return Objects.hash(foldedIncludes, foldedExcludes);
  }

  @Override
  public String toString() {
    return "include " + includedPaths + ", exclude " + excludedPaths;
  }

  boolean containsPath(String path, boolean isDirectory) {
    return isAll()
        || (!excludesPath(path)
            && includesDirectory(isDirectory ? path : PathKeys.getParent(path)));
  }

  boolean excludesPath(String path) {
    String folded = foldPath(path);
    return foldedExcludes.stream().anyMatch(excluded -> PathKeys.isWithin(folded, excluded));
  }

  private boolean includesDirectory(String directory) {
    String folded = foldPath(directory);
    return foldedIncludes.isEmpty()
        || foldedIncludes.stream()
            .anyMatch(included ->
                PathKeys.isWithin(folded, included) || PathKeys.isWithin(included, folded));
  }

  static String foldPath(String path) {
    return PathKeys.normalizePath(path).toLowerCase(Locale.ROOT).replace('\u00a0', ' ');
  }
}
