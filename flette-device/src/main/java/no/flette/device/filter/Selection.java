package no.flette.device.filter;

import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import no.flette.core.PathKeys;
import no.flette.platform.PastedText;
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

  /** The includes that are known to name a file. They select no other file of its ancestors. */
  private final Set<String> foldedFileIncludes;

  /**
   * Creates a selection.
   *
   * @param includedPaths if not empty, only these directories, and the files directly in their
   *     ancestors, are kept
   * @param excludedPaths never kept
   */
  public Selection(List<String> includedPaths, List<String> excludedPaths) {
    this(includedPaths, excludedPaths, Set.of());
  }

  private Selection(
      List<String> includedPaths, List<String> excludedPaths, Set<String> foldedFileIncludes) {
    this.foldedFileIncludes = foldedFileIncludes;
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

  /**
   * Returns this selection with more paths.
   *
   * @throws IllegalArgumentException if an added include is excluded
   */
  public Selection withPaths(List<String> addedIncludes, List<String> addedExcludes) {
    Selection changed =
        new Selection(
            mergePaths(includedPaths, addedIncludes), mergePaths(excludedPaths, addedExcludes));
    for (String path : addedIncludes) {
      if (changed.excludesPath(path)) {
        throw new IllegalArgumentException(
            "'%s' is excluded by one of %s; remove that from the selection first"
                .formatted(path, changed.excludedPaths));
      }
    }
    return changed;
  }

  /**
   * Returns this selection without the given includes and excludes.
   *
   * @throws IllegalArgumentException if a path is neither, or if no include would remain
   */
  public Selection withoutPaths(List<String> paths) {
    for (String path : paths) {
      if (!foldedIncludes.contains(foldPath(path)) && !foldedExcludes.contains(foldPath(path))) {
        throw new IllegalArgumentException(
            "'%s' is not in the selection (%s)".formatted(path, this));
      }
    }
    List<String> foldedPaths = paths.stream().map(Selection::foldPath).toList();
    Predicate<String> isRetained = path -> !foldedPaths.contains(foldPath(path));
    List<String> includes = includedPaths.stream().filter(isRetained).toList();
    if (includes.isEmpty() && !includedPaths.isEmpty()) {
      throw new IllegalArgumentException(
          "removing the last included path would download the whole folder; to do that, clear the selection");
    }
    return new Selection(includes, excludedPaths.stream().filter(isRetained).toList());
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof Selection selection
        && foldedIncludes.equals(selection.foldedIncludes)
        && foldedExcludes.equals(selection.foldedExcludes)
        && foldedFileIncludes.equals(selection.foldedFileIncludes);
  }

  @Override
  public int hashCode() {
    return Objects.hash(foldedIncludes, foldedExcludes, foldedFileIncludes);
  }

  @Override
  public String toString() {
    return "include " + includedPaths + ", exclude " + excludedPaths;
  }

  /**
   * Returns this selection with all or none of {@code directory}.
   *
   * @throws IllegalArgumentException if it is to be synced, and an ancestor is excluded
   */
  public Selection withDirectory(String directory, boolean isSynced) {
    String folded = foldPath(directory);
    Selection others =
        new Selection(
            includedPaths,
            excludedPaths.stream()
                .filter(path -> !PathKeys.isWithin(foldPath(path), folded))
                .toList());
    if (!isSynced) {
      return others.withPaths(List.of(), List.of(directory));
    }
    if (others.excludesPath(directory)) {
      throw new IllegalArgumentException(
          "a parent of '%s' is not synced; turn that on first".formatted(directory));
    }
    return foldedIncludes.isEmpty()
            || foldedIncludes.stream().anyMatch(included -> PathKeys.isWithin(folded, included))
        ? others
        : others.withPaths(List.of(directory), List.of());
  }

  /** A directory's path in a selection, and its present one. */
  record Move(String source, String target) {}

  /** Returns this selection after simultaneous moves. A path follows its nearest moved ancestor. */
  Selection followMoves(Collection<Move> moves) {
    UnaryOperator<String> follow =
        path -> {
          for (String ancestor = path;
              !ancestor.isEmpty();
              ancestor = PathKeys.getParent(ancestor)) {
            for (Move move : moves) {
              if (foldPath(ancestor).equals(foldPath(move.source()))) {
                return PathKeys.replacePrefix(path, ancestor, move.target());
              }
            }
          }
          return path;
        };
    return new Selection(
        includedPaths.stream().map(follow).toList(), excludedPaths.stream().map(follow).toList());
  }

  boolean hasRule(String path) {
    return includedPaths.contains(path) || excludedPaths.contains(path);
  }

  Selection addPaths(Selection other) {
    return new Selection(
        mergePaths(includedPaths, other.includedPaths),
        mergePaths(excludedPaths, other.excludedPaths));
  }

  Selection retainPaths(Predicate<String> isRetained) {
    return new Selection(
        includedPaths.stream().filter(isRetained).toList(),
        excludedPaths.stream().filter(isRetained).toList());
  }

  Selection withFileIncludes(Set<String> foldedPaths) {
    return new Selection(includedPaths, excludedPaths, Set.copyOf(foldedPaths));
  }

  boolean containsPath(String path, boolean isDirectory) {
    return isAll() || (!excludesPath(path) && includesPath(path, isDirectory));
  }

  /** While an include matches nothing, it may be mistyped, so only excluded files are removed. */
  public boolean allowsEviction(String unselectedPath, boolean areIncludesMatched) {
    return areIncludesMatched || excludesPath(unselectedPath);
  }

  /** Returns the includes that {@code path} matches, as itself or as a descendant. */
  public List<String> listMatchedIncludes(String path) {
    return includedPaths.stream()
        .filter(included -> PathKeys.isWithin(foldPath(path), foldPath(included)))
        .toList();
  }

  boolean excludesPath(String path) {
    String folded = foldPath(path);
    return foldedExcludes.stream().anyMatch(excluded -> PathKeys.isWithin(folded, excluded));
  }

  private boolean includesPath(String path, boolean isDirectory) {
    String folded = foldPath(path);
    String directory = isDirectory ? folded : PathKeys.getParent(folded);
    return foldedIncludes.isEmpty()
        || foldedIncludes.stream()
            .anyMatch(included ->
                PathKeys.isWithin(folded, included)
                    || (PathKeys.isWithin(included, directory)
                        && (isDirectory || !foldedFileIncludes.contains(included))));
  }

  private static List<String> mergePaths(List<String> paths, List<String> addedPaths) {
    Map<String, String> spellings = new LinkedHashMap<>();
    Stream.concat(paths.stream(), addedPaths.stream())
        .forEach(path -> spellings.putIfAbsent(foldPath(path), path));
    return List.copyOf(spellings.values());
  }

  static String foldPath(String path) {
    return PathKeys.normalizePath(PastedText.normalizeText(path)).toLowerCase(Locale.ROOT);
  }
}
