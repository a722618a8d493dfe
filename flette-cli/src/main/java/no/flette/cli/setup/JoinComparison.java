package no.flette.cli.setup;

import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import no.flette.core.CopyNames;
import no.flette.core.Dot;
import no.flette.core.DotSet;
import no.flette.core.FileId;
import no.flette.core.Hash;
import no.flette.core.Item;
import no.flette.core.PathKeys;
import no.flette.core.Version;
import no.flette.device.disk.WorkingCopy;
import no.flette.device.filter.PathFilter;
import no.flette.device.filter.Selection;
import no.flette.device.index.rows.LocalFile;
import no.flette.device.index.rows.Snapshot;
import no.flette.device.recovery.PreviousState;
import no.flette.device.recovery.ShownVersionTable;
import no.flette.grid.coding.ContentHasher;
import no.flette.grid.history.PathChange;
import no.flette.platform.fs.DirectoryEntry;
import no.flette.platform.fs.FileHandle;
import no.flette.platform.fs.FileStat;
import no.flette.platform.fs.FileSystem;
import no.flette.platform.fs.WriterState;

/** Compares the files of a directory with a folder's versions, as a join does. Changes nothing. */
public final class JoinComparison {
  /** What a join does with an existing file. */
  public enum Verdict {
    /** It equals a live version. */
    SAME,
    /** It equals a replaced or deleted version, so the join updates or removes it. */
    OUTDATED,
    UPLOAD,
    CONFLICT,
    /** It matches no version, and is older than the history. */
    WITHHELD,
    /** It is ignored, is unreadable or cannot be synced. */
    SKIPPED,
    /** It is outside the selection, so it leaves the device once the grid has it. */
    UNSELECTED
  }

  /** A file, and what it is if its content has one of the hashes. */
  private static final class Candidate {
    final String diskPath;
    final FileStat stat;
    final Map<Hash, Verdict> verdictsByHash = new HashMap<>(2);
    boolean isPathLive;

    Candidate(String diskPath, FileStat stat) {
      this.diskPath = diskPath;
      this.stat = stat;
    }
  }

  private final FileSystem directory;
  private final Selection selection;
  private final Set<String> matchedIncludes = new HashSet<>();
  private final ShownVersionTable shownVersions;
  private final Map<String, Candidate> candidatesByPath = new TreeMap<>();
  private final Set<String> copyDirectories = new HashSet<>();
  private final Set<String> directoryPaths = new HashSet<>();
  private final List<String> listedDirectories = new ArrayList<>();
  private final Map<String, Verdict> decidedPaths = new TreeMap<>();
  private final Map<FileId, Set<String>> movedPathsByFile = new HashMap<>();
  private DotSet folderDots = DotSet.EMPTY;

  JoinComparison(FileSystem directory, Selection selection) throws IOException {
    this.directory = directory;
    this.selection = selection;
    this.shownVersions = PreviousState.readShownVersions(directory);
  }

  /** Lists the tree at {@code parentDiskPath}. Blocks. */
  void addTree(String parentDiskPath, PathFilter filter) throws IOException {
    for (DirectoryEntry entry : directory.listDirectory(parentDiskPath)) {
      String diskPath = PathKeys.joinPath(parentDiskPath, entry.name());
      String path = PathKeys.normalizePath(diskPath);
      FileStat stat = entry.stat();
      boolean isDirectory = stat != null && stat.type() == FileStat.Type.DIRECTORY;
      if (path.equals(PathKeys.METADATA_DIRECTORY)) {
        continue;
      }
      matchedIncludes.addAll(selection.listMatchedIncludes(path));
      if (stat == null
          || PathKeys.findProblem(path).isPresent()
          || WorkingCopy.findTypeProblem(stat).isPresent()
          || filter.classifyPath(path, isDirectory) == PathFilter.Verdict.IGNORED) {
        decidedPaths.put(path, Verdict.SKIPPED);
      } else if (isDirectory) {
        directoryPaths.add(path);
        try {
          addTree(diskPath, filter);
          listedDirectories.add(diskPath);
        } catch (IOException _) {
          decidedPaths.put(path, Verdict.SKIPPED);
        }
      } else {
        candidatesByPath.put(path, new Candidate(diskPath, stat));
        if (CopyNames.hasMarker(entry.name())) {
          copyDirectories.add(PathKeys.getParent(path));
        }
      }
    }
  }

  /** Returns whether a file may have the content of {@code version}. */
  boolean addLiveVersion(String path, Version version) {
    matchedIncludes.addAll(selection.listMatchedIncludes(path));
    for (String livePath = path; !livePath.isEmpty(); livePath = PathKeys.getParent(livePath)) {
      Candidate candidate = candidatesByPath.get(livePath);
      if (candidate != null) {
        candidate.isPathLive = true;
      }
    }
    if (directoryPaths.contains(path) && !(version.item() instanceof Item.Directory)) {
      decidedPaths.put(path, Verdict.CONFLICT);
    }
    return addVersion(path, version, Verdict.SAME);
  }

  /** Call for every retained change, before {@link #addFormerVersion}. */
  void addMove(PathChange change) {
    if (change.sourcePath() != null) {
      for (String path : List.of(change.sourcePath(), change.getPath())) {
        if (candidatesByPath.containsKey(path)
            || copyDirectories.contains(PathKeys.getParent(path))) {
          movedPathsByFile.computeIfAbsent(change.getNode(), _ -> new HashSet<>()).add(path);
        }
      }
    }
  }

  void addFolderDots(DotSet dots) {
    folderDots = folderDots.computeUnion(dots);
  }

  void addFormerVersion(PathChange change) {
    Version version = change.record().findVersion();
    if (version != null) {
      addVersion(change.getPath(), version, Verdict.OUTDATED);
      movedPathsByFile
          .getOrDefault(change.getNode(), Set.of())
          .forEach(path -> addVersion(path, version, Verdict.OUTDATED));
    }
  }

  /** Reports every path. Blocks, but reads only the files that can match some version. */
  void reportVerdicts(
      long historyStartMillis, PathFilter filter, BiConsumer<String, Verdict> consumer) {
    decidedPaths.forEach(consumer);
    boolean areIncludesMatched = matchedIncludes.containsAll(selection.getIncludedPaths());
    candidatesByPath.forEach((path, candidate) -> {
      Verdict verdict = decideVerdict(path, candidate, historyStartMillis);
      boolean isRemoved =
          (verdict == Verdict.SAME || verdict == Verdict.OUTDATED || verdict == Verdict.UPLOAD)
              && filter.classifyPath(path, false) != PathFilter.Verdict.SYNCED
              && selection.allowsEviction(path, areIncludesMatched);
      consumer.accept(path, isRemoved ? Verdict.UNSELECTED : verdict);
    });
  }

  /**
   * Deletes the closed files that equal a live version, and the directories that are then empty.
   * Blocks.
   *
   * @return the paths that stay
   */
  List<String> deleteSameFiles() throws IOException {
    List<String> keptPaths = new ArrayList<>(decidedPaths.keySet());
    for (Candidate candidate : candidatesByPath.values()) {
      if (isUnchangedCopy(candidate)) {
        directory.deleteFile(candidate.diskPath);
      } else {
        keptPaths.add(candidate.diskPath);
      }
    }
    for (String diskPath : listedDirectories) {
      if (directory.listDirectory(diskPath).isEmpty()) {
        directory.deleteDirectory(diskPath);
      }
    }
    return keptPaths;
  }

  private boolean isUnchangedCopy(Candidate candidate) {
    try {
      return !candidate.verdictsByHash.isEmpty()
          && candidate.verdictsByHash.get(hashContent(candidate)) == Verdict.SAME
          && (candidate.stat.type() != FileStat.Type.FILE
              || directory.probeWriters(candidate.diskPath) != WriterState.OPEN)
          && isUnmodified(candidate);
    } catch (IOException _) {
      return false;
    }
  }

  /** Ignores the change time, which the delete of another hard link sets. */
  private boolean isUnmodified(Candidate candidate) throws IOException {
    FileStat stat = directory.statPath(candidate.diskPath);
    return stat != null
        && stat.inode() == candidate.stat.inode()
        && stat.size() == candidate.stat.size()
        && stat.modifiedNanos() == candidate.stat.modifiedNanos();
  }

  private boolean addVersion(String path, Version version, Verdict verdict) {
    boolean hasMatch = addMatch(path, version, verdict);
    if (copyDirectories.contains(PathKeys.getParent(path))) {
      for (Map.Entry<String, LocalFile.Copy> copy :
          LocalFile.Copy.listCopies(path, version).entrySet()) {
        hasMatch |=
            addMatch(
                copy.getKey(), version, copy.getValue().isIncoming() ? Verdict.OUTDATED : verdict);
      }
    }
    return hasMatch;
  }

  private boolean addMatch(String path, Version version, Verdict verdict) {
    Candidate candidate = candidatesByPath.get(path);
    if (candidate != null
        && candidate.stat.type() == Snapshot.getType(version.item())
        && (candidate.stat.type() != FileStat.Type.FILE
            || candidate.stat.size() == version.item().getFileSize())) {
      candidate.verdictsByHash.merge(
          Snapshot.getHash(version.item()),
          verdict,
          (first, second) -> first == Verdict.SAME ? first : second);
      return true;
    }
    return false;
  }

  private Verdict decideVerdict(String path, Candidate candidate, long historyStartMillis) {
    Snapshot snapshot;
    try {
      boolean needsHash = !candidate.verdictsByHash.isEmpty() || !shownVersions.isEmpty();
      snapshot =
          new Snapshot(
              candidate.stat, needsHash ? hashContent(candidate) : Snapshot.DIRECTORY_HASH, false);
    } catch (IOException _) {
      return Verdict.SKIPPED;
    }
    Verdict match = candidate.verdictsByHash.get(snapshot.hash());
    if (match != null) {
      return match;
    }
    // The journal may be that of another folder, which has used this directory.
    Dot shownDot = shownVersions.findDot(path, snapshot);
    if (shownDot != null && folderDots.containsDot(shownDot)) {
      return Verdict.OUTDATED;
    } else if (shownVersions.mustWithhold(path, snapshot, historyStartMillis)) {
      return Verdict.WITHHELD;
    }
    return candidate.isPathLive ? Verdict.CONFLICT : Verdict.UPLOAD;
  }

  private Hash hashContent(Candidate candidate) throws IOException {
    if (candidate.stat.type() == FileStat.Type.SYMLINK) {
      return Snapshot.hashSymlink(directory.readSymlink(candidate.diskPath));
    }
    try (FileHandle file = directory.openYielding(candidate.diskPath)) {
      return ContentHasher.hashFile(file, candidate.stat.size());
    }
  }
}
