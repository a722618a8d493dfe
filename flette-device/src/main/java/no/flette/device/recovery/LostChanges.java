package no.flette.device.recovery;

import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.BinaryOperator;
import no.flette.core.CopyNames;
import no.flette.core.Dot;
import no.flette.core.DotSet;
import no.flette.core.FileId;
import no.flette.core.FileMove;
import no.flette.core.FileState;
import no.flette.core.Hash;
import no.flette.core.Item;
import no.flette.core.PathKeys;
import no.flette.core.Version;
import no.flette.device.index.Entry;
import no.flette.device.index.FolderIndex;
import no.flette.device.index.LocalFile;
import no.flette.device.index.Snapshot;
import org.jspecify.annotations.Nullable;

/**
 * Gives a rebuilt index the moves and deletes that the lost one had not published. It relies on
 * their records in the log of shown versions, and never on the mere absence of a file (I7).
 */
public final class LostChanges {
  private final FolderIndex index;
  private final String deviceName;
  private final ShownVersionTable records;
  private final Set<FileId> changedIds = new HashSet<>();
  private final Map<FileId, Version> lastOwnLocationsById = new HashMap<>();
  private final Map<Dot, Version> versionsByDot = new HashMap<>();
  private final Map<Dot, FileId> idsByDot = new LinkedHashMap<>();
  private final Map<FileId, FileMove> movesById = new LinkedHashMap<>();
  private final Map<String, FileMove> directoryMovesByTarget = new HashMap<>();
  private final Map<String, String> directoryTargetsBySource = new HashMap<>();
  private final Set<Hash> removedHashes = new HashSet<>();

  public LostChanges(FolderIndex index, String deviceName, ShownVersionTable records) {
    this.deviceName = deviceName;
    this.index = index;
    this.records = records;
  }

  /** The first pass: reports a version of the history, with its home path. */
  public void addVersion(String homePath, Version version) {
    FileId id = version.getFileId(homePath);
    if (version.item() instanceof Item.Location) {
      if (changedIds.contains(id) && version.author().equals(deviceName)) {
        lastOwnLocationsById.merge(
            id, version, BinaryOperator.maxBy(Comparator.comparingLong(Version::rank)));
      }
    } else if (records.getChangedDots().containsDot(version.dot())) {
      changedIds.add(id);
      versionsByDot.put(version.dot(), version);
      idsByDot.put(version.dot(), id);
      removedHashes.add(Snapshot.getHash(version.item()));
    }
  }

  /** The second pass, parents first: reports a file that no version matches at its path. */
  public void addUnmatchedFile(String path, Snapshot snapshot) {
    if (!snapshot.isDirectory()) {
      // It may be a removed file under a new name, whose delete must not be published before it.
      removedHashes.remove(snapshot.hash());
    }
    Dot dot = records.findDot(path, snapshot, ShownVersion.Kind.MOVED);
    Version version = versionsByDot.get(dot);
    FileId id = idsByDot.get(dot);
    if (version == null || id == null) {
      return;
    }
    FileState file = index.findFile(id);
    String source = file != null ? file.getPath() : version.lineage().getWrittenPath(id.homePath());
    LocalFile.Copy copy = LocalFile.Copy.findCopy(path, version, PathKeys.getName(source));
    String target = copy == null ? path : copy.ownerPath();
    Version published = lastOwnLocationsById.get(id);
    if ((file != null && target.equals(source))
        || (published != null
            && published.lineage().getWrittenPath(id.homePath()).equals(target))) {
      return; // The record can outlast the commit of its move.
    }
    FileMove parent = directoryMovesByTarget.get(PathKeys.getParent(target));
    int depth =
        parent != null
                && PathKeys.joinPath(parent.sourcePath(), PathKeys.getName(target)).equals(source)
            ? parent.depth() + 1
            : 0;
    FileMove sibling = movesById.get(id);
    DotSet dots =
        DotSet.of(version.dot()).computeUnion(sibling == null ? DotSet.EMPTY : sibling.shownDots());
    FileMove move = new FileMove(source, target, depth, dots);
    movesById.put(id, move);
    if (snapshot.isDirectory()) {
      directoryMovesByTarget.put(target, move);
      directoryTargetsBySource.put(source, target);
    }
  }

  /**
   * Reports the moves after the second pass.
   *
   * @param onVersion receives the moved versions with their new path, after their move
   */
  public void visitMoves(
      BiConsumer<FileId, FileMove> onMove, BiConsumer<String, Version> onVersion) {
    movesById.forEach(onMove);
    idsByDot.forEach((dot, id) -> {
      FileMove move = movesById.get(id);
      if (move != null) {
        onVersion.accept(
            move.targetPath(),
            Objects.requireNonNull(versionsByDot.get(dot))
                .changePath(id.homePath(), move.targetPath()));
      }
    });
  }

  public boolean hasDirectoryMoves() {
    return !directoryTargetsBySource.isEmpty();
  }

  /** Returns the path that {@code path} has after the renames of its directories. */
  public String mapPath(String path) {
    String source = PathKeys.findAncestor(path, directoryTargetsBySource::containsKey);
    return source == null
        ? path
        : PathKeys.replacePrefix(
            path, source, Objects.requireNonNull(directoryTargetsBySource.get(source)));
  }

  /** The third pass, parents first: returns the row of a file that the user has removed. */
  public @Nullable LocalFile findRemovedFile(Entry entry) {
    if (entry.local() != null || !index.isLocalDirectory(PathKeys.getParent(entry.path()))) {
      return null;
    }
    for (Version main : entry.getLive()) {
      if (isRemoved(entry.path(), main)) {
        List<Dot> dots =
            entry.getLive().stream()
                .filter(version ->
                    version.equals(main)
                        || isRemoved(CopyNames.getConflictPath(entry.path(), version), version))
                .map(Version::dot)
                .toList();
        return new LocalFile(
                null, DotSet.ofDots(dots), main, Snapshot.ofItem(main.item()), null, false)
            .markRemoved(records.getModifiedMillis());
      }
    }
    return null;
  }

  private boolean isRemoved(String path, Version version) {
    return removedHashes.contains(Snapshot.getHash(version.item()))
        && version
            .dot()
            .equals(
                records.findDot(path, Snapshot.ofItem(version.item()), ShownVersion.Kind.REMOVED));
  }
}
