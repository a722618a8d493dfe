package no.flette.device.rebuild;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;
import no.flette.core.Chain;
import no.flette.core.FileId;
import no.flette.core.LiveRecord;
import no.flette.core.PathKeys;
import no.flette.device.filter.PathFilter;
import no.flette.device.index.FolderIndex;
import no.flette.device.index.rows.Entry;
import no.flette.device.index.rows.LocalFile;
import no.flette.device.index.rows.StoredNode;
import no.flette.device.reconcile.RebuildPhase;
import no.flette.device.recovery.ShownVersionTable;
import no.flette.device.work.FolderContext;
import org.jspecify.annotations.Nullable;

/**
 * Finds the directories that were renamed while no index described them: a recorded directory is
 * missing or has none of its recorded files, and an unknown one has them. Also finds the renames
 * that a lost index had published in part. Serves one search.
 */
public final class UnrecordedRenames {
  /** More missing directories are a partial restore. Each costs one hash per unmatched file. */
  private static final int MAX_SOURCE_COUNT = 32;

  /** Receives the renames. */
  public interface MoveListener {
    /** The user has created the directories {@code reusedPaths} at or below {@code sourcePath}. */
    void onMove(String sourcePath, String targetPath, List<String> reusedPaths);
  }

  /** A missing directory, which a colleague may have renamed from {@code recordedPath}. */
  private record Source(String path, String recordedPath) {}

  private record Rename(Source source, String targetPath) {
    boolean isPartOf(Rename other) {
      return !equals(other)
          && PathKeys.isWithin(source.path(), other.source.path())
          && targetPath.equals(
              PathKeys.replacePrefix(source.path(), other.source.path(), other.targetPath));
    }

    boolean overlapsRename(Rename other) {
      return source.equals(other.source)
          || PathKeys.isWithin(targetPath, other.targetPath)
          || PathKeys.isWithin(other.targetPath, targetPath);
    }
  }

  private final FolderContext context;
  private final FolderIndex index;
  private final Rebuild rebuild;
  private final ShownVersionTable records;

  private final Map<String, Source> sourcesByPath = new LinkedHashMap<>();
  private final Set<Rename> interruptedRenames = new LinkedHashSet<>();
  private final Map<String, Integer> fileCountsByTarget = new HashMap<>();
  private final Map<Rename, Integer> matchCountsByRename = new LinkedHashMap<>();

  public UnrecordedRenames(FolderContext context, Rebuild rebuild) {
    this.context = context;
    this.index = context.index();
    this.rebuild = rebuild;
    this.records =
        index.getMetadata().isRebuilding() && !index.getMetadata().isJoin()
            ? rebuild.records().getTable()
            : ShownVersionTable.EMPTY;
  }

  /** The first pass, parents first: reports each entry after the hashing. */
  public void addEntry(Entry entry) {
    addInterruptedRenames(entry);
    if (sourcesByPath.size() <= MAX_SOURCE_COUNT
        && !records.isEmpty()
        && isSource(entry)
        && PathKeys.findAncestor(
                entry.path(),
                path -> sourcesByPath.containsKey(path) && isMissingDirectory(index.getEntry(path)))
            == null) {
      String recordedPath = findRecordedPath(entry);
      if (recordedPath != null) {
        sourcesByPath.put(entry.path(), new Source(entry.path(), recordedPath));
      }
    }
  }

  /** The guarded KEEPs of a directory's rename precede its last record, and have its new name. */
  private void addInterruptedRenames(Entry entry) {
    for (StoredNode node : entry.listNodes()) {
      for (LiveRecord record : node.published()) {
        if (node.unappliedKeeps().containsDot(record.dot())
            && record.author().equals(context.deviceName())) {
          record.getGuard().forEach(guard -> addInterruptedRename(guard.node(), record.chain()));
        }
      }
    }
  }

  private void addInterruptedRename(FileId directory, Chain keptChain) {
    Chain source = index.findChain(directory);
    Chain target = keptChain.findPrefix(directory);
    if (source != null && target != null) {
      interruptedRenames.add(
          new Rename(new Source(source.getPath(), source.getPath()), target.getPath()));
    }
  }

  /**
   * Reports, after the first pass, each rename whose last record was never published. Returns
   * whether there was one.
   */
  public boolean visitInterruptedMoves(MoveListener listener) {
    boolean hasRename = false;
    for (Rename rename : interruptedRenames) {
      Entry source = index.getEntry(rename.source().path());
      if (index.getMetadata().isRebuilding()
          && rebuild.scope().getPhase(source.path()) == RebuildPhase.SEARCHING
          && source.hasLiveDirectory()
          && isSynced(source.path())
          && listTree(source.path()).stream()
              .noneMatch(entry -> wasFile(entry) && !isUnmatched(entry))
          && canMove(rename)) {
        hasRename = true;
        reportMove(rename, listener);
      }
    }
    return hasRename;
  }

  /** Returns whether the second pass can find a rename. An unread directory may still exist. */
  public boolean hasSources() {
    return !sourcesByPath.isEmpty()
        && sourcesByPath.size() <= MAX_SOURCE_COUNT
        && !rebuild.scope().hasUnreadRoots();
  }

  /** The second pass: reports each entry after the search of the history. */
  public void compareEntry(Entry entry) {
    LocalFile file = entry.local();
    // Equal empty files are no evidence.
    if (file == null
        || !file.hasUnknownBase()
        || file.isDirectory()
        || file.snapshot().stat().size() == 0) {
      return;
    }
    for (String target = PathKeys.getParent(entry.path());
        isUnknownDirectory(target);
        target = PathKeys.getParent(target)) {
      fileCountsByTarget.merge(target, 1, Integer::sum);
      for (Source source : sourcesByPath.values()) {
        String recordedPath = PathKeys.replacePrefix(entry.path(), target, source.recordedPath());
        if (records.findDot(recordedPath, file.snapshot()) != null) {
          matchCountsByRename.merge(new Rename(source, target), 1, Integer::sum);
        }
      }
    }
  }

  /**
   * Reports the source and target of each unambiguous rename after the second pass. Returns whether
   * there was one.
   *
   * @param historyStartMillis the time before which records may have been collected
   */
  public boolean visitMoves(MoveListener listener, long historyStartMillis) {
    List<Rename> likely = matchCountsByRename.keySet().stream().filter(this::isLikely).toList();
    List<Rename> candidates =
        likely.stream().filter(rename -> likely.stream().noneMatch(rename::isPartOf)).toList();
    boolean hasRename = false;
    for (Rename rename : candidates) {
      if (candidates.stream().filter(rename::overlapsRename).count() == 1
          && isSource(index.getEntry(rename.source().path()))
          && canMove(rename)) {
        hasRename = true;
        if (mayBeSuperseded(rename.source(), historyStartMillis)) {
          // Its files are matched as outdated ones, and so follow the later rename.
          rebuild.matcher().addMove(rename.source().recordedPath(), rename.targetPath());
        } else {
          reportMove(rename, listener);
        }
      }
    }
    return hasRename;
  }

  /**
   * Returns whether this device may have published the rename after its backup, in a record that is
   * collected, and the directory has been renamed since.
   */
  private boolean mayBeSuperseded(Source source, long historyStartMillis) {
    return !source.path().equals(source.recordedPath())
        && index.getMetadata().hasLaterRecords()
        && historyStartMillis > records.getModifiedMillis();
  }

  private void reportMove(Rename rename, MoveListener listener) {
    String sourcePath = rename.source().path();
    rebuild.matcher().addMove(rename.source().recordedPath(), rename.targetPath());
    listener.onMove(
        sourcePath,
        rename.targetPath(),
        listTree(sourcePath).stream()
            .filter(entry -> entry.isLocalDirectory() && !wasAbsent(entry))
            .map(Entry::path)
            .toList());
  }

  private boolean isSource(Entry entry) {
    return isMissingDirectory(entry) || isReplacedDirectory(entry);
  }

  private boolean isMissingDirectory(Entry entry) {
    return entry.hasLiveDirectory() && wasAbsent(entry) && isSynced(entry.path());
  }

  /** Returns whether the disk has a directory at this path with none of its recorded files. */
  private boolean isReplacedDirectory(Entry entry) {
    if (!entry.hasLiveDirectory() || !entry.isLocalDirectory() || !isSynced(entry.path())) {
      return false;
    }
    return !hadRecordedFile(entry) && lackedRecordedEntry(entry);
  }

  private boolean lackedRecordedEntry(Entry directory) {
    return index.listChildren(directory.path()).stream()
        .filter(child -> child.isLive() && isRecorded(child))
        .anyMatch(child -> wasAbsent(child) || lackedRecordedEntry(child));
  }

  private boolean hadRecordedFile(Entry directory) {
    return index.listChildren(directory.path()).stream()
        .filter(child -> isRecorded(child) && !wasAbsent(child))
        .anyMatch(child -> wasFile(child) || hadRecordedFile(child));
  }

  private boolean isRecorded(Entry entry) {
    return records.findUncheckedDot(entry.path()) != null;
  }

  private static boolean isUnmatched(Entry entry) {
    return entry.local() != null && entry.local().hasUnknownBase();
  }

  private boolean wasFile(Entry entry) {
    return !wasAbsent(entry) && !entry.isLocalDirectory();
  }

  private boolean wasAbsent(Entry entry) {
    return entry.local() == null || rebuild.createdEntries().containsPath(entry.path());
  }

  private boolean isUnknownDirectory(String path) {
    if (path.isEmpty()) {
      return false;
    }
    Entry entry = index.getEntry(path);
    LocalFile row = entry.local();
    return row != null
        && row.isDirectory()
        && row.hasUnknownBase()
        && !entry.isLive()
        && records.findUncheckedDot(path) == null
        && isSynced(path);
  }

  private boolean isSynced(String directory) {
    return context.filter().classifyPath(directory, true) == PathFilter.Verdict.SYNCED
        && !context.filter().isOnlyOnGrid(context.index().getEntry(directory));
  }

  /** Returns the path that showed the missing directory, unless the disk has had that one since. */
  private @Nullable String findRecordedPath(Entry entry) {
    for (StoredNode node : entry.listNodes()) {
      Stream<String> formerPaths =
          Stream.concat(
                  node.published().stream().map(record -> record.chain().getPath()),
                  Stream.of(node.id().homePath()))
              .filter(path ->
                  index.getEntry(path).local() == null
                      && !rebuild.records().isReplaced(path)
                      && isSynced(path));
      String recordedPath =
          Stream.concat(Stream.of(entry.path()), formerPaths)
              .filter(path ->
                  node.published().stream()
                      .map(LiveRecord::findVersion)
                      .filter(Objects::nonNull)
                      .anyMatch(version -> records.wasShowing(path, version.dot())))
              .findFirst()
              .orElse(null);
      if (node.state().isDirectory() && recordedPath != null) {
        return recordedPath;
      }
    }
    return null;
  }

  /** At least half of the files of each directory must match, which a shared template does not. */
  private boolean isLikely(Rename rename) {
    Source source = rename.source();
    long maxFileCount = 2L * Objects.requireNonNull(matchCountsByRename.get(rename));
    return Objects.requireNonNull(fileCountsByTarget.get(rename.targetPath())) <= maxFileCount
        && listTree(source.path()).stream()
                .filter(entry ->
                    entry.getLive().stream().anyMatch(version -> version.item().getFileSize() > 0))
                .map(entry ->
                    PathKeys.replacePrefix(entry.path(), source.path(), source.recordedPath()))
                .filter(path -> records.findUncheckedDot(path) != null)
                .count()
            <= maxFileCount;
  }

  private boolean canMove(Rename rename) {
    Source source = rename.source();
    return !PathKeys.isWithin(rename.targetPath(), source.path())
        && isUnknownDirectory(rename.targetPath())
        && listTree(source.path()).stream()
            .noneMatch(entry -> PathKeys.findProblem(mapPath(rename, entry)).isPresent());
  }

  private List<Entry> listTree(String root) {
    List<Entry> entries = new ArrayList<>(List.of(index.getEntry(root)));
    entries.addAll(index.listDescendants(root, "", Integer.MAX_VALUE));
    return entries;
  }

  private static String mapPath(Rename rename, Entry entry) {
    return PathKeys.replacePrefix(entry.path(), rename.source().path(), rename.targetPath());
  }
}
