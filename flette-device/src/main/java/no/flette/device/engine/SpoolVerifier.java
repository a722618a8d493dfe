package no.flette.device.engine;

import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import java.util.stream.Stream;
import no.flette.core.Dot;
import no.flette.core.DotSet;
import no.flette.core.FileId;
import no.flette.core.FileState;
import no.flette.core.Hash;
import no.flette.core.Item;
import no.flette.core.Version;
import no.flette.device.filter.PathFilter;
import no.flette.device.index.Entry;
import no.flette.device.index.FolderIndex;
import no.flette.device.index.LocalFile;
import no.flette.device.index.Snapshot;
import no.flette.device.index.SpooledFile;
import no.flette.device.index.UnverifiedSaves;
import no.flette.device.publish.Spool;
import no.flette.device.rebuild.FileMatcher;
import no.flette.device.reconcile.LocalState;
import no.flette.device.work.Generations;
import no.flette.platform.Lane;
import org.jspecify.annotations.Nullable;

/**
 * Compares the {@link UnverifiedSaves} with the history, and releases the unpublished ones. Serves
 * one search.
 */
public final class SpoolVerifier {
  /** Identifies a save. A symbolic link has no modification time on the grid. */
  private record SaveKey(Hash hash, long modifiedNanos) {
    static SaveKey fromSnapshot(Snapshot snapshot) {
      return new SaveKey(snapshot.hash(), snapshot.isFile() ? snapshot.stat().modifiedNanos() : 0);
    }
  }

  private final EngineState state;
  private final FolderIndex index;
  private final Spool spool;
  private final UnverifiedSaves unverified;
  private final Map<SaveKey, Set<Version>> versionsByKey = new HashMap<>();

  /** By the path of an unverified save, the files that the history has had there. */
  private final Map<String, Set<FileId>> idsByPath = new HashMap<>();

  SpoolVerifier(EngineState state) {
    this.state = state;
    this.index = state.context().index();
    this.spool = state.spool();
    this.unverified = index.getJournal().getUnverifiedSaves();
    for (SpooledFile file : listFiles()) {
      versionsByKey.put(SaveKey.fromSnapshot(file.snapshot()), new LinkedHashSet<>());
      idsByPath.put(file.path(), new HashSet<>());
    }
  }

  /** Reports a version of the history, with its home path. */
  public void addVersion(String homePath, Version version) {
    if (versionsByKey.isEmpty()) {
      return;
    }
    FileId id = version.getFileId(homePath);
    addFilePath(id, version.lineage().getWrittenPath(homePath));
    if (version.item() instanceof Item.Location location) {
      addFilePath(id, location.sourcePath());
    } else if (!version.isAttribute()
        && version.getSaveAuthor().equals(state.context().deviceName())) {
      Set<Version> versions =
          versionsByKey.get(SaveKey.fromSnapshot(Snapshot.ofItem(version.item())));
      if (versions != null) {
        versions.add(version.changePath(homePath, ""));
      }
    }
  }

  private void addFilePath(FileId id, String path) {
    Set<FileId> ids = idsByPath.get(path);
    if (ids != null) {
      ids.add(id);
    }
  }

  /** Returns whether the newest queued save of {@code path} has the content of {@code snapshot}. */
  public boolean isSpooled(String path, Snapshot snapshot) {
    List<SpooledFile> saves = spool.listPredecessors(path);
    return !saves.isEmpty() && saves.getLast().snapshot().hasContentOf(snapshot);
  }

  /**
   * Call after the search and the recovery of deletes.
   *
   * @param historyStartMillis the time before which versions may have been collected
   * @param isRemovedCopy whether the user has deleted a conflict copy at a path
   */
  public void verifySaves(long historyStartMillis, Predicate<String> isRemovedCopy) {
    for (String path : listFiles().stream().map(SpooledFile::path).distinct().toList()) {
      discardPublishedSaves(path);
      verifyRemovals(path);
      keepRecreatedFile(index.getEntry(path));
      verifyPredecessors(index.getEntry(path), historyStartMillis, isRemovedCopy.test(path));
    }
  }

  private List<SpooledFile> listFiles() {
    return index.getMetadata().isRebuilding()
        ? index.getJournal().listSpooled().stream().filter(unverified::containsFile).toList()
        : List.of();
  }

  /**
   * A path's entries are published in order, so those before a published save are published too.
   */
  private void discardPublishedSaves(String path) {
    List<SpooledFile> published =
        Stream.concat(spool.listRemovals(path).stream(), spool.listPredecessors(path).stream())
            .filter(unverified::containsFile)
            .toList()
            .reversed()
            .stream()
            .dropWhile(file -> findVersion(file) == null)
            .toList();
    published.forEach(spool::discardFile);
    published.forEach(unverified::removeFile);
    if (!published.isEmpty() && published.getFirst().removal() != null) {
      SpooledFile last = published.getFirst();
      Version version = Objects.requireNonNull(findVersion(last)).changePath("", path);
      if (state.rebuild().matcher().hadConflictCopy(version.dot())) {
        return; // An install, not the user, has replaced the file with a directory.
      }
      state
          .getQueuedDeletes()
          .recordSave(
              last,
              new LocalFile(
                  null,
                  DotSet.of(version.dot()),
                  version,
                  last.snapshot(),
                  last.diskName(),
                  false));
    }
  }

  /**
   * Returns the version that published {@code file}. A version with the same key is only the source
   * of a copy if it was saved earlier, or belongs to a file that never had this path.
   */
  private @Nullable Version findVersion(SpooledFile file) {
    return versionsByKey.getOrDefault(SaveKey.fromSnapshot(file.snapshot()), Set.of()).stream()
        .filter(version ->
            !file.isDelete()
                && version.getSaveMillis() >= getSaveMillis(file)
                && hasHadPath(version.getFileId(""), file.path()))
        .max(Comparator.comparingLong(Version::rank))
        .orElse(null);
  }

  /** Only the index has the target of a recovered move. */
  private boolean hasHadPath(FileId id, String path) {
    FileState file = index.findFile(id);
    return idsByPath.getOrDefault(path, Set.of()).contains(id)
        || (file != null && file.getPath().equals(path));
  }

  /** A base that the log lacks is a commit that was lost with the index. */
  private void verifyRemovals(String path) {
    for (SpooledFile entry : spool.listRemovals(path)) {
      LocalFile removed = entry.getRemovedFile();
      if (unverified.containsFile(entry) && !index.getKnowledge().containsAll(removed.base())) {
        spool.setRemovedFile(
            entry,
            LocalFile.ofUnpublished(removed.snapshot(), removed.diskName())
                .markRemoved(removed.removedMillis())
                .withDeletedLevels(removed.deletedLevels()));
      }
      unverified.removeFile(entry);
    }
  }

  /**
   * A file that has returned with the bytes of a deleted one matches the version that the queued
   * delete removes, so it must be published after that.
   */
  private void keepRecreatedFile(Entry entry) {
    LocalFile main = entry.getMain();
    if (main != null
        && main.isPublished()
        && !main.isDirectory()
        && !main.isRemoved()
        && !state.table().isSwapping(entry.path())
        && spool.listRemovals(entry.path()).stream()
            .anyMatch(queued -> queued.getRemovedFile().base().containsAll(main.base()))) {
      state.republishFile(entry.path(), Lane.BULK, Generations.OLDEST);
    }
  }

  private void verifyPredecessors(Entry entry, long historyStartMillis, boolean isRemovedCopy) {
    List<SpooledFile> saves = spool.listPredecessors(entry.path());
    if (saves.isEmpty()) {
      return;
    }
    FileMatcher matcher = state.rebuild().matcher();
    Dot recordedDot = matcher.getShownVersions().findUncheckedDot(entry.path());
    boolean hasLiveBase =
        entry.getLive().stream().anyMatch(version -> version.dot().equals(recordedDot));
    LocalState local = state.getLocalState(entry);
    // The working copy's change follows the saves, so even collected ones would not return.
    boolean hasSuccessor =
        local instanceof LocalState.Removed
            || (local instanceof LocalState.Unmatched
                && !matcher.mustWithhold(entry, historyStartMillis));
    SpooledFile last = saves.getLast();
    if (!hasLiveBase && !hasSuccessor && getSaveMillis(last) < historyStartMillis) {
      return;
    }
    PathFilter filter = state.context().filter();
    if (local instanceof LocalState.Absent && unverified.containsFile(last) && isRemovedCopy) {
      // An edited copy is a new file, so its delete has no version that could be recovered.
      spool.addRemoval(
          entry.path(),
          LocalFile.ofUnpublished(last.snapshot(), null)
              .markRemoved(matcher.getShownVersions().getModifiedMillis())
              .withDeletedLevels(1),
          saves);
    } else if (local instanceof LocalState.Absent
        && unverified.containsFile(last)
        && filter.getProblem().isEmpty()
        && filter.classifyPath(entry.path(), false) != PathFilter.Verdict.IGNORED) {
      // No delete is recorded, so the file may have been lost with the index.
      spool.replaceFile(
          last.withDisplacedBase(
              hasLiveBase ? DotSet.of(Objects.requireNonNull(recordedDot)) : DotSet.EMPTY));
    }
    saves.forEach(unverified::removeFile);
  }

  private static long getSaveMillis(SpooledFile file) {
    return TimeUnit.NANOSECONDS.toMillis(file.snapshot().stat().getLastChangeNanos());
  }
}
