package no.flette.device.index;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import no.flette.core.FileId;
import no.flette.core.FileState;
import no.flette.core.PathState;
import no.flette.core.Version;
import org.jspecify.annotations.Nullable;

/** Converts between the merge's states, by home path, and the entries, by shown path. */
final class HomeStates {
  private final EntryTable entries;

  HomeStates(EntryTable entries) {
    this.entries = entries;
  }

  /** Returns {@link #getState} without the locations that are not published. */
  PathState getPublishedState(Entry home) {
    PathState state = getState(home);
    return home.placement().isEmpty()
        ? state
        : new PathState(
            state.live().stream().filter(version -> !isUnpublished(version)).toList(),
            state.pending());
  }

  /** Returns {@code published} with the unpublished locations of {@code home}. */
  PathState addUnpublishedLocations(Entry home, PathState published) {
    return home.placement().isEmpty()
        ? published
        : addVersions(published, getState(home).live().stream().filter(HomeStates::isUnpublished));
  }

  /** Returns the state of {@code home} with another unpublished location of {@code id}, or none. */
  PathState replaceUnpublishedLocation(Entry home, FileId id, @Nullable Version location) {
    Stream<Version> others =
        getState(home).live().stream()
            .filter(
                version -> isUnpublished(version) && !version.getFileId(home.path()).equals(id));
    return addVersions(getPublishedState(home), Stream.concat(others, Stream.ofNullable(location)));
  }

  /** Returns the state of the files whose home path is that of {@code home}. */
  PathState getState(Entry home) {
    if (home.placement().files().isEmpty() && home.placement().forwardPaths().isEmpty()) {
      return home.state();
    }
    List<Version> live =
        Stream.concat(
                Stream.of(home), home.placement().forwardPaths().stream().map(entries::getEntry))
            .flatMap(entry -> entry.listFiles().stream())
            .filter(file -> file.id().homePath().equals(home.path()))
            .flatMap(file -> file.versions().stream())
            .sorted(Comparator.comparing(Version::dot))
            .toList();
    return new PathState(live, home.state().pending());
  }

  /**
   * Returns, by path, the updates that give {@code home} the state {@code state}. They are
   * functions because the update of one entry can change the child count of another.
   */
  Map<String, UnaryOperator<Entry>> planUpdates(Entry home, PathState state) {
    String homePath = home.path();
    if (home.placement().isEmpty() && state.live().stream().allMatch(HomeStates::isShownAtHome)) {
      return Map.of(homePath, entry -> entry.withState(state));
    }
    Map<String, List<FileState>> filesByPath = new LinkedHashMap<>();
    for (FileState file : FileState.listFiles(homePath, state.live())) {
      filesByPath.computeIfAbsent(file.getPath(), _ -> new ArrayList<>(1)).add(file);
    }
    List<String> forwardPaths =
        filesByPath.keySet().stream().filter(path -> !path.equals(homePath)).toList();
    List<String> previousPaths = new ArrayList<>(home.placement().forwardPaths());
    previousPaths.add(homePath);
    previousPaths.forEach(path -> filesByPath.putIfAbsent(path, List.of()));

    Map<String, UnaryOperator<Entry>> updates = new LinkedHashMap<>();
    filesByPath.forEach((path, files) -> {
      List<String> sourcePaths = listSourcePaths(path, files, previousPaths);
      updates.put(
          path,
          entry -> {
            Entry updated = replaceFiles(entry.withSourcePaths(sourcePaths), homePath, files);
            return path.equals(homePath)
                ? updated.withPending(state.pending()).withForwardPaths(forwardPaths)
                : updated;
          });
    });
    return updates;
  }

  boolean hasLocalFile(String path) {
    Entry entry = entries.getEntry(path);
    return entry.getMain() != null || !entry.copyPaths().isEmpty();
  }

  /** A file inherits the source paths of its previous entry, because moves can precede installs. */
  private List<String> listSourcePaths(
      String path, List<FileState> files, List<String> previousPaths) {
    Set<String> sourcePaths = new LinkedHashSet<>(entries.getEntry(path).placement().sourcePaths());
    for (String previousPath : previousPaths) {
      Entry previous = entries.getEntry(previousPath);
      if (previous.listFiles().stream()
          .anyMatch(before -> files.stream().anyMatch(file -> file.id().equals(before.id())))) {
        sourcePaths.add(previousPath);
        sourcePaths.addAll(previous.placement().sourcePaths());
      }
    }
    sourcePaths.remove(path);
    return sourcePaths.stream().filter(this::hasLocalFile).toList();
  }

  private static Entry replaceFiles(Entry entry, String homePath, List<FileState> files) {
    List<FileState> merged = new ArrayList<>(entry.listFiles());
    merged.removeIf(file -> file.id().homePath().equals(homePath));
    merged.addAll(files);
    return entry.withFiles(merged, entry.placement().departed());
  }

  private static boolean isShownAtHome(Version version) {
    return !version.isAttribute() && version.lineage().writtenPath() == null;
  }

  private static boolean isUnpublished(Version version) {
    return version.dot().equals(FileState.UNPUBLISHED_DOT);
  }

  private static PathState addVersions(PathState state, Stream<Version> versions) {
    return new PathState(
        Stream.concat(state.live().stream(), versions)
            .sorted(Comparator.comparing(Version::dot))
            .toList(),
        state.pending());
  }
}
