package no.flette.device.engine;

import java.time.Duration;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.SequencedMap;
import no.flette.core.MoveRules;
import no.flette.core.PathKeys;
import no.flette.device.filter.PathFilter;
import no.flette.device.index.DirectoryInodes;
import no.flette.device.index.Entry;
import no.flette.device.index.FolderIndex;
import no.flette.device.index.LocalFile;
import no.flette.device.index.MergedMoves;
import no.flette.device.index.Snapshot;
import no.flette.device.publish.RenameProbe;
import no.flette.platform.fs.FileStat;
import org.jspecify.annotations.Nullable;

/** Proposes the old path of a new entry, from the index and from what scans have found. */
final class RenameCandidates {
  private static final int MAX_CANDIDATE_COUNT = 16;
  private static final Duration MAX_VANISHED_AGE = Duration.ofSeconds(5);
  private static final int SAMPLED_CHILD_COUNT = 32;

  /** The inode number or, on a platform without one, the other metadata that a rename preserves. */
  private record FileKey(long inode, long size, long modifiedNanos) {
    static FileKey of(FileStat stat) {
      return stat.inode() != 0
          ? new FileKey(stat.inode(), 0, 0)
          : new FileKey(0, stat.size(), stat.modifiedNanos());
    }
  }

  private final FolderIndex index;
  private final SetMultimap<FileKey, String> vanishedFiles = new SetMultimap<>();
  private final SetMultimap<FileKey, String> newFiles = new SetMultimap<>();
  private Map<String, FileKey> keysByPath = new HashMap<>();
  private final SequencedMap<String, Long> vanishedDirectories = new LinkedHashMap<>();

  RenameCandidates(FolderIndex index) {
    this.index = index;
  }

  /**
   * Records that a scan found {@code stat}, or nothing. Returns the new files that it may explain.
   */
  List<String> addChange(Entry entry, @Nullable FileStat stat, long nowNanos) {
    String path = entry.path();
    LocalFile main = entry.getMain();
    removePath(path);
    if (stat == null && main != null && main.isDirectory()) {
      if (PathKeys.findAncestor(path, vanishedDirectories::containsKey) == null
          && vanishedDirectories.put(path, nowNanos) == null
          && vanishedDirectories.size() > MAX_CANDIDATE_COUNT) {
        vanishedDirectories.pollFirstEntry();
      }
      return List.of();
    }
    FileStat known =
        stat == null && main != null ? main.snapshot().stat() : entry.local() == null ? stat : null;
    if (known == null
        || known.type() == FileStat.Type.DIRECTORY
        || path.equals(PathFilter.IGNORE_FILE_PATH)) {
      return List.of();
    }
    FileKey key = FileKey.of(known);
    keysByPath.put(path, key);
    (stat == null ? vanishedFiles : newFiles).addValue(key, path);
    return stat != null ? List.of(path) : listFileTargets(path);
  }

  /** Returns the new files that the vanished file at {@code path} may have become. */
  List<String> listFileTargets(String path) {
    return newFiles.listValues(keysByPath.get(path), MAX_CANDIDATE_COUNT);
  }

  void removePath(String path) {
    vanishedDirectories.remove(path);
    FileKey key = keysByPath.remove(path);
    if (key != null) {
      vanishedFiles.removeValue(key, path);
      newFiles.removeValue(key, path);
      if (keysByPath.isEmpty()) {
        keysByPath = new HashMap<>(); // A hash table never shrinks.
      }
    }
  }

  /** Returns the paths that the new file at {@code path} may have had, the likeliest first. */
  List<String> listFileSources(String path) {
    List<String> sources = vanishedFiles.listValues(keysByPath.get(path), MAX_CANDIDATE_COUNT);
    return sources.isEmpty()
        ? sources
        : sources.stream()
            .filter(source -> !MoveRules.isBackupName(source, path))
            .sorted(orderByLikelihood(path))
            .toList();
  }

  /** Returns the directories that the new directory with {@code stat} may be. */
  List<RenameProbe.Source> listDirectorySources(String targetPath, FileStat stat, long nowNanos) {
    DirectoryInodes.Directory known = index.getMoves().inodes().findDirectory(stat.inode());
    if (known != null && index.isLocalDirectory(known.path())) {
      FileStat before =
          new FileStat(stat.type(), 0, 0, known.changeNanos(), stat.inode(), false, false);
      return findSource(known.path(), before).stream().toList();
    }
    return vanishedDirectories.entrySet().stream()
        .filter(vanished -> nowNanos - vanished.getValue() < MAX_VANISHED_AGE.toNanos())
        .map(Map.Entry::getKey)
        .filter(path -> !index.getMoves().inodes().containsPath(path))
        .sorted(orderByLikelihood(targetPath))
        .flatMap(path -> findSource(path, null).stream())
        .toList();
  }

  /**
   * Describes the main file at {@code path}, with {@code stat} instead of its row's if not null.
   */
  Optional<RenameProbe.Source> findSource(String path, @Nullable FileStat stat) {
    LocalFile main = index.getEntry(path).getMain();
    MergedMoves moves = new MergedMoves(index);
    if (main == null) {
      return Optional.empty();
    }
    Map<String, Snapshot> children = new LinkedHashMap<>();
    for (Entry child :
        main.isDirectory() ? index.listChildren(path, "", SAMPLED_CHILD_COUNT) : List.<Entry>of()) {
      LocalFile file = child.getMain();
      if (file != null && !file.hasUnknownBase() && !moves.isShownAtTarget(child.path())) {
        children.put(
            Objects.requireNonNullElse(file.diskName(), PathKeys.getName(child.path())),
            file.snapshot());
      }
    }
    // What a merged move has left behind is only a duplicate.
    return children.isEmpty() && moves.isShownAtTarget(path)
        ? Optional.empty()
        : Optional.of(
            new RenameProbe.Source(
                path,
                index.getDiskPath(path),
                stat == null ? main.snapshot().stat() : stat,
                main.snapshot().hash(),
                children));
  }

  /** Decides between identical copies. A rename keeps the directory, and a move keeps the name. */
  private static Comparator<String> orderByLikelihood(String targetPath) {
    return Comparator.comparing(
            (String source) -> !PathKeys.getParent(source).equals(PathKeys.getParent(targetPath)))
        .thenComparing(source -> !PathKeys.getName(source).equals(PathKeys.getName(targetPath)))
        .thenComparingInt(
            source -> -Arrays.mismatch(source.toCharArray(), targetPath.toCharArray()));
  }
}
