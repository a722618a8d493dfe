package no.flette.core;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The live versions of one file, and the projection of its attributes onto its content.
 *
 * @param versions content versions and attributes, in dot order; not empty
 */
public record FileState(FileId id, List<Version> versions) {
  /**
   * The dot of a location that this device has yet to publish. It exists only in the index, and its
   * rename count is the maximum, so the file is shown where the user has put it.
   */
  public static final Dot UNPUBLISHED_DOT = new Dot(0, 1L << 61);

  private static final Comparator<Version> RANK_ORDER =
      Comparator.comparingLong(Version::rank).thenComparing(Version::dot);

  /** Has no time, so that all files of a directory agree on the winner of two renames. */
  private static final Comparator<Version> LOCATION_ORDER =
      Comparator.<Version>comparingInt(version -> getMove(version).renameCount())
          .thenComparingInt(version -> getMove(version).depth())
          .thenComparing(Version::author)
          .thenComparing(RANK_ORDER);

  /** Groups the {@code live} versions of {@code homePath} by file. */
  public static List<FileState> listFiles(String homePath, List<Version> live) {
    if (live.size() <= 1) {
      return live.isEmpty()
          ? List.of()
          : List.of(new FileState(live.getFirst().getFileId(homePath), live));
    }
    Map<FileId, List<Version>> versionsById = new LinkedHashMap<>();
    for (Version version : live) {
      versionsById
          .computeIfAbsent(version.getFileId(homePath), _ -> new ArrayList<>())
          .add(version);
    }
    List<FileState> files = new ArrayList<>();
    versionsById.forEach((id, versions) -> files.add(new FileState(id, List.copyOf(versions))));
    return files;
  }

  /**
   * Returns the content versions that a path shows, in dot order.
   *
   * @param files the files whose {@link #getPath} is that path
   * @param departed its {@linkplain SegmentMerge#getDepartedDots departed dots}
   */
  public static List<Version> listShownVersions(List<FileState> files, DotSet departed) {
    List<Version> shown = new ArrayList<>();
    for (FileState file : files) {
      if (!file.hasDeparted(departed)) {
        shown.addAll(file.listContentVersions());
      }
    }
    shown.sort(Comparator.comparing(Version::dot));
    return List.copyOf(shown);
  }

  /** Returns the item of {@code location}, which is an element of {@link #listLocations}. */
  public static Item.Location getMove(Version location) {
    return (Item.Location) location.item();
  }

  /**
   * Returns the path of the winning location or, without one, of the highest-ranked content.
   * Content that was written away from the home path comes first, because it followed a move.
   */
  public String getPath() {
    if (versions.size() == 1) {
      return getWrittenPath(versions.getFirst());
    }
    Version location = findLocation();
    return getWrittenPath(
        location != null
            ? location
            : Collections.max(
                versions,
                Comparator.comparing((Version version) -> !version.isAttribute())
                    .thenComparing(version -> version.lineage().writtenPath() != null)
                    .thenComparing(RANK_ORDER)));
  }

  public String getWrittenPath(Version version) {
    return version.lineage().getWrittenPath(id.homePath());
  }

  /** Returns the location that decides the path, if the file has one. */
  public @Nullable Version findLocation() {
    List<Version> locations = listLocations();
    return locations.stream()
        .filter(location -> locations.stream().noneMatch(other -> overtakes(other, location)))
        .max(LOCATION_ORDER)
        .orElse(null);
  }

  /**
   * Returns whether a user has moved the file on from where a concurrent {@code followUp} puts it.
   */
  private boolean overtakes(Version move, Version followUp) {
    return getMove(followUp).shownDots().isEmpty()
        && !getMove(move).shownDots().isEmpty()
        && getMove(move).renameCount() >= getMove(followUp).renameCount()
        && getMove(move).depth() >= getMove(followUp).depth()
        && getMove(move).sourcePath().equals(getWrittenPath(followUp));
  }

  public @Nullable Version findUnpublishedLocation() {
    return versions.stream()
        .filter(version -> version.dot().equals(UNPUBLISHED_DOT))
        .findFirst()
        .orElse(null);
  }

  /** Returns the file as other devices see it; null if nothing of it is published. */
  public @Nullable FileState findPublishedState() {
    List<Version> published =
        versions.stream().filter(version -> !version.dot().equals(UNPUBLISHED_DOT)).toList();
    return published.isEmpty() ? null : new FileState(id, published);
  }

  public List<Version> listLocations() {
    return versions.stream().filter(version -> version.item() instanceof Item.Location).toList();
  }

  /** Returns the content versions as {@link #getPath} shows them. */
  public List<Version> listContentVersions() {
    String path = getPath();
    List<Version> content = new ArrayList<>(1);
    for (Version version : versions) {
      if (!version.isAttribute()) {
        content.add(applyModifiedTime(version).changePath(id.homePath(), path));
      }
    }
    return content;
  }

  /** Returns whether only attributes are live, as after a delete that was concurrent with them. */
  public boolean isOrphan() {
    return versions.stream().allMatch(Version::isAttribute);
  }

  /**
   * Returns the versions that {@code location} moved and that are dead, unless an edit may have
   * replaced them.
   */
  public DotSet getDeletedDots(Version location) {
    DotSet moved = getMove(location).shownDots();
    DotSet deleted = moved;
    for (Version version : versions) {
      if (moved.containsDot(version.dot()) || moved.containsDot(version.getOriginalDot())) {
        deleted =
            deleted.computeDifference(
                DotSet.ofDots(List.of(version.dot(), version.getOriginalDot())));
      } else if (!version.isAttribute() && version.lineage().originalDot() == null) {
        return DotSet.EMPTY;
      }
    }
    return deleted;
  }

  /** Returns {@code base} with the live versions that publish one of its dots again. */
  public DotSet addRepublishedDots(DotSet base) {
    DotSet dots = base;
    for (Version version : versions) {
      if (version.lineage().originalDot() != null && base.containsDot(version.getOriginalDot())) {
        dots = dots.computeUnion(DotSet.of(version.dot()));
      }
    }
    return dots;
  }

  public boolean isMovedBy(String deviceName) {
    return listLocations().stream().anyMatch(location -> location.author().equals(deviceName));
  }

  public boolean isDirectory() {
    return versions.stream().anyMatch(version -> version.item() instanceof Item.Directory);
  }

  public boolean hasDeparted(DotSet departed) {
    return !departed.isEmpty() && departed.containsAll(getDots());
  }

  public DotSet getDots() {
    return DotSet.ofDots(versions.stream().map(Version::dot).toList());
  }

  /** Returns the locations that a working copy with this file at {@code path} has yet to apply. */
  public List<Version> listUnappliedLocations(String path) {
    Version winner = findLocation();
    if (winner == null || getWrittenPath(winner).equals(path)) {
      return List.of();
    }
    long firstRank =
        listLocations().stream()
            .filter(location -> getMove(location).sourcePath().equals(path))
            .mapToLong(Version::rank)
            .reduce(winner.rank(), Math::min);
    return listLocations().stream()
        .filter(location -> !getWrittenPath(location).equals(path))
        .filter(location ->
            location.rank() >= firstRank
                || !hasSameSuffix(path, getWrittenPath(winner), getMove(location).depth() + 1))
        .toList();
  }

  /**
   * Compares the last {@code levelCount} components. Only a move with a depth below {@code
   * levelCount} changes them.
   */
  private static boolean hasSameSuffix(String path, String otherPath, int levelCount) {
    return IntStream.range(0, Math.min(levelCount, PathKeys.countLevels(path) + 1))
        .allMatch(level ->
            PathKeys.getName(PathKeys.getAncestor(path, level))
                .equals(PathKeys.getName(PathKeys.getAncestor(otherPath, level))));
  }

  private Version applyModifiedTime(Version content) {
    Version newest = null;
    for (Version version : versions) {
      if (version.item() instanceof Item.ModifiedTime time
          && time.versionDot().equals(content.dot())
          && (newest == null || RANK_ORDER.compare(version, newest) > 0)) {
        newest = version;
      }
    }
    return newest != null && newest.item() instanceof Item.ModifiedTime time
        ? content.withModifiedNanos(time.modifiedNanos())
        : content;
  }
}
