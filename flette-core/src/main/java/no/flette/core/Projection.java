package no.flette.core;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * What one device's working copy shows for a path.
 *
 * @param main the sibling under the path's own name; null if the path is absent, or a directory
 *     that only its descendants imply
 * @param copies the siblings shown as conflict copies, highest rank first; never directories
 */
public record Projection(boolean isDirectory, @Nullable Sibling main, List<Sibling> copies) {
  private static final Item DIRECTORY = new Item.Directory();
  private static final Comparator<Version> HIGHEST_RANK_FIRST =
      Comparator.comparingLong(Version::rank).thenComparing(Version::dot).reversed();

  public boolean isConflict() {
    return !copies.isEmpty();
  }

  /**
   * Assigns the path's name to a directory if there is one, else to the highest-ranked version that
   * {@code deviceName} wrote, else to the highest-ranked version. An author keeps its own version
   * under the name because its application may save again from memory, which would otherwise
   * replace a version that the user has not read.
   */
  public static Projection projectVersions(
      List<Version> live, String deviceName, boolean hasLiveDescendants) {
    if (live.isEmpty()) {
      return new Projection(hasLiveDescendants, null, List.of());
    }
    if (live.size() == 1 && !hasLiveDescendants) {
      Version version = live.getFirst();
      return new Projection(
          version.item() instanceof Item.Directory, toSibling(version), List.of());
    }
    List<Version> ranked = new ArrayList<>(live);
    ranked.sort(HIGHEST_RANK_FIRST);
    Map<Object, Sibling> siblings = new LinkedHashMap<>();
    for (Version version : ranked) {
      siblings.merge(
          getContentKey(version.item()),
          toSibling(version),
          (higher, lower) ->
              new Sibling(
                  selectShown(higher.version(), lower.version()),
                  higher.dots().computeUnion(lower.dots())));
    }
    boolean isDirectory = hasLiveDescendants || siblings.containsKey(DIRECTORY);
    Sibling main =
        siblings.remove(
            isDirectory ? DIRECTORY : getContentKey(selectMain(ranked, deviceName).item()));
    return new Projection(isDirectory, main, List.copyOf(siblings.values()));
  }

  private static Version selectMain(List<Version> ranked, String deviceName) {
    return ranked.stream()
        .filter(version -> version.getWriter().equals(deviceName))
        .findFirst()
        .orElse(ranked.getFirst());
  }

  /** Of two versions with equal content, one that is owner-only is shown whatever its rank. */
  private static Version selectShown(Version higher, Version lower) {
    return lower.item().permissions().isOwnerOnly() && !higher.item().permissions().isOwnerOnly()
        ? lower
        : higher;
  }

  private static Sibling toSibling(Version version) {
    return new Sibling(version, DotSet.of(version.dot()));
  }

  static Object getContentKey(Item item) {
    return switch (item) {
      case Item.File file -> file.content().hash();
      case Item.Directory _ -> DIRECTORY;
      default -> item;
    };
  }
}
