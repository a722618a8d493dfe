package no.flette.device.capture;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.SequencedSet;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Stream;
import no.flette.core.BackupNames;
import no.flette.core.NodeOperation;
import no.flette.core.PathKeys;
import no.flette.core.Version;
import no.flette.device.filter.PathFilter;
import no.flette.device.index.FolderIndex;
import no.flette.device.index.RowCapture;
import no.flette.device.index.Save;
import no.flette.device.index.local.DirectoryInodes;
import no.flette.device.index.rows.Entry;
import no.flette.device.index.rows.LocalFile;
import no.flette.device.index.rows.Snapshot;
import no.flette.device.queue.Draft;
import no.flette.device.reconcile.DeleteRules;
import no.flette.device.reconcile.DiskState;
import no.flette.device.task.PathTable;
import no.flette.device.task.PathTask;
import no.flette.device.task.RenameSource;
import no.flette.platform.fs.FileStat;
import org.jspecify.annotations.Nullable;

/**
 * Relates the entries that have left their paths to those that scans have found elsewhere. A match
 * is only a hint: a probe decides whether it is a move, and the hash whether its content is reused.
 */
public final class RenameCandidates {
  private static final int MAX_CANDIDATE_COUNT = 16;
  private static final int MAX_SOURCE_COUNT = 200_000;
  private static final int MAX_CAPTURED_TARGET_COUNT = 4096;
  private static final Duration MAX_VANISHED_AGE = Duration.ofSeconds(5);
  private static final int SAMPLED_CHILD_COUNT = 32;

  /**
   * Sorts paths by inode number or, on a platform without one, by the other metadata that a rename
   * preserves.
   */
  private record Key(long inode, long size, long modifiedNanos, String path) {
    static final Comparator<Key> FILE_ORDER =
        Comparator.comparingLong(Key::inode)
            .thenComparingLong(Key::size)
            .thenComparingLong(Key::modifiedNanos);
    static final Comparator<Key> ORDER = FILE_ORDER.thenComparing(Key::path);

    static Key of(FileStat stat, String path) {
      return stat.inode() != 0
          ? new Key(stat.inode(), 0, 0, path)
          : new Key(0, stat.size(), stat.modifiedNanos(), path);
    }
  }

  private record CapturedTarget(String path, FileStat stat, long sequence) {}

  private final FolderIndex index;
  private final PathTable table;
  private final String deviceName;
  private final Predicate<Entry> isOnlyOnGrid;

  /** A source outlives its task, because a scan may reach the new name after the delete. */
  private final NavigableMap<Key, RenameSource> sources = new TreeMap<>(Key.ORDER);

  /** The tasks that have a {@code LocalChange#newFileStat}. */
  private final NavigableMap<Key, PathTask> targets = new TreeMap<>(Key.ORDER);

  /** The keys in {@link #sources} of each unfinished path. */
  private final Map<String, List<Key>> sourceKeysByPath = new HashMap<>();

  /** The last operations of the recently captured files that may have had another name. */
  private final SequencedMap<Key, CapturedTarget> capturedTargets = new LinkedHashMap<>();

  /** The other keys, oldest first. */
  private final SequencedSet<Key> finishedSourceKeys = new LinkedHashSet<>();

  private final SequencedMap<String, Long> vanishedDirectories = new LinkedHashMap<>();

  public RenameCandidates(
      FolderIndex index, PathTable table, String deviceName, Predicate<Entry> isOnlyOnGrid) {
    this.isOnlyOnGrid = isOnlyOnGrid;
    this.deviceName = deviceName;
    this.index = index;
    this.table = table;
  }

  /** Records that a scan found {@code stat}, or nothing, where the index has {@code entry}. */
  void addChange(PathTask task, Entry entry, @Nullable FileStat stat, long nowNanos) {
    LocalFile file = entry.local();
    // An unpublished save may have changed or replaced the indexed file.
    FileStat lastStat =
        task.change != null && task.change.scannedStat != null && !entry.isLocalDirectory()
            ? task.change.scannedStat
            : findFormerStat(entry);
    removeTask(task);
    task.vanishedStat = stat == null ? lastStat : null;
    if (file != null && file.isDirectory()) {
      if (stat == null
          && PathKeys.findAncestor(task.path, vanishedDirectories::containsKey) == null
          && vanishedDirectories.put(task.path, nowNanos) == null
          && vanishedDirectories.size() > MAX_CANDIDATE_COUNT) {
        vanishedDirectories.pollFirstEntry();
      }
    } else if (file != null
        && (stat == null
            || stat.type() == FileStat.Type.DIRECTORY
            || stat.inode() != file.snapshot().stat().inode())) {
      addSource(
          Key.of(Objects.requireNonNullElse(task.vanishedStat, file.snapshot().stat()), task.path),
          new RenameSource(task.path, file));
    }
    if (stat != null) {
      addTarget(task, file, stat);
    }
  }

  private void addSource(Key key, RenameSource source) {
    if (sources.size() >= MAX_SOURCE_COUNT && !finishedSourceKeys.isEmpty()) {
      sources.remove(finishedSourceKeys.removeFirst());
    }
    if (sources.size() < MAX_SOURCE_COUNT
        && (sources.put(key, source) == null || finishedSourceKeys.remove(key))) {
      sourceKeysByPath.computeIfAbsent(key.path(), _ -> new ArrayList<>(1)).add(key);
    }
  }

  /** Records that the task's path has {@code stat}, where the index has {@code file}. */
  public void addTarget(PathTask task, @Nullable LocalFile file, FileStat stat) {
    removeTask(task);
    if (stat.type() == FileStat.Type.DIRECTORY) {
      return;
    }
    task.getChange().scannedStat = stat;
    // A rebuild indexes the new name of a file before it knows that this is one.
    if (file == null
        || file.isUnpublished()
        || !Key.of(stat, "").equals(Key.of(file.snapshot().stat(), ""))) {
      task.getChange().newFileStat = stat;
      targets.put(Key.of(stat, task.path), task);
    }
  }

  /** Forgets the task's change, except as a source of content. */
  void removeTask(PathTask task) {
    task.vanishedStat = null;
    vanishedDirectories.remove(task.path);
    if (task.change != null && task.change.newFileStat != null) {
      targets.remove(Key.of(task.change.newFileStat, task.path));
      task.change.newFileStat = null;
    }
    if (task.change != null) {
      task.change.scannedStat = null;
    }
  }

  /** Reports that {@code task} has left the table. */
  public void finishTask(PathTask task) {
    removeTask(task);
    finishedSourceKeys.addAll(
        Objects.requireNonNullElse(sourceKeysByPath.remove(task.path), List.of()));
  }

  /**
   * Records that the operation {@code sequence} saves the file with {@code stat} at {@code path}.
   */
  void addCapturedTarget(String path, FileStat stat, long sequence) {
    capturedTargets.putLast(Key.of(stat, ""), new CapturedTarget(path, stat, sequence));
    if (capturedTargets.size() > MAX_CAPTURED_TARGET_COUNT) {
      capturedTargets.pollFirstEntry();
    }
  }

  /** The same for the queued {@code save} of an earlier run, whose old name may be uncaptured. */
  public void addQueuedTarget(NodeOperation save) {
    for (String path : index.listLocalPaths(save.getNode())) {
      LocalFile row = Objects.requireNonNull(index.getEntry(path).local());
      addCapturedTarget(path, row.snapshot().stat(), save.sequence());
    }
  }

  /** Returns the operations that have saved a former file of {@code entry} under another name. */
  List<Long> listCapturedTargets(Entry entry) {
    if (findFormerStat(entry) == null && !sourceKeysByPath.containsKey(entry.path())) {
      return List.of();
    }
    return Stream.concat(Stream.ofNullable(findFormerStat(entry)), streamSourceStats(entry.path()))
        .flatMap(stat ->
            Stream.ofNullable(capturedTargets.get(Key.of(stat, "")))
                .filter(target ->
                    !target.path().equals(entry.path())
                        && !RenameSource.isReusedInode(stat, target.stat())))
        .map(CapturedTarget::sequence)
        .distinct()
        .toList();
  }

  private Stream<FileStat> streamSourceStats(String path) {
    return sourceKeysByPath.getOrDefault(path, List.of()).stream()
        .map(sources::get)
        .filter(Objects::nonNull)
        .map(source -> source.file().snapshot().stat());
  }

  /** Forgets the sources at {@code path}, and returns the new files that match one. */
  List<PathTask> removeSources(String path) {
    List<PathTask> matches = new ArrayList<>(0);
    for (Key key : Objects.requireNonNullElse(sourceKeysByPath.remove(path), List.<Key>of())) {
      RenameSource source = sources.remove(key);
      if (source != null) {
        matches.addAll(listTargets(path, source.file().snapshot().stat()));
      }
    }
    return matches;
  }

  public void removeFinishedSources() {

    while (!finishedSourceKeys.isEmpty()) {
      sources.remove(finishedSourceKeys.removeFirst());
    }
  }

  /**
   * Returns the files that the one with {@code stat} at {@code path} may be, the likeliest first.
   */
  public Stream<RenameSource> streamSources(String path, FileStat stat) {
    if (sources.isEmpty()) {
      return Stream.empty(); // An import asks three times per file.
    }
    return streamMatches(sources, stat)
        .filter(source -> !source.path().equals(path))
        .sorted(Comparator.comparing(RenameSource::path, orderByLikelihood(path)));
  }

  /** Returns the new files that the former file of {@code entry} may have become, likewise. */
  public List<PathTask> listTargets(Entry entry) {
    FileStat stat = findFormerStat(entry);
    return stat == null || entry.isLocalDirectory() ? List.of() : listTargets(entry.path(), stat);
  }

  /** The same for a file whose row a new directory has taken over. Omits the files inside it. */
  List<PathTask> listReplacedFileTargets(Entry entry) {
    LocalFile row = entry.local();
    if (row == null || !row.isDirectory() || row.view().listFiles().isEmpty()) {
      return List.of();
    }
    return streamSourceStats(entry.path())
        .flatMap(stat -> listTargets(entry.path(), stat).stream())
        .filter(target -> !PathKeys.isWithin(target.path, entry.path()))
        .toList();
  }

  /** The same for a file that had {@code stat} at {@code path}. */
  List<PathTask> listTargets(String path, FileStat stat) {
    return stat.type() == FileStat.Type.DIRECTORY
        ? List.of()
        : streamMatches(targets, stat)
            .filter(task -> !(task.getChange().getState() instanceof DiskState.Absent))
            .filter(task ->
                !RenameSource.isReusedInode(
                    stat, Objects.requireNonNull(task.getChange().newFileStat)))
            .sorted(Comparator.comparing(task -> task.path, orderByLikelihood(path)))
            .toList();
  }

  /**
   * Returns the vacated or reused paths from which the new file of {@code target} may have been
   * moved.
   */
  public List<String> listMoveSources(PathTask target) {
    FileStat stat = target.getChange().newFileStat;
    if (stat == null || index.getEntry(target.path).local() != null) {
      return List.of();
    }
    return streamSources(target.path, stat)
        .map(source -> table.findTask(source.path()))
        .filter(Objects::nonNull)
        .filter(source -> source.vanishedStat != null || isFormerPath(source, stat))
        .map(source -> source.path)
        .filter(source -> keepsIdentity(source, target.path))
        .toList();
  }

  /** Returns whether the task's path has another file, and its indexed one has {@code stat}. */
  private boolean isFormerPath(PathTask task, FileStat stat) {
    LocalFile row = index.getEntry(task.path).getMain();
    return task.change != null
        && task.change.newFileStat != null
        && row != null
        && row.snapshot().hasInodeOf(stat);
  }

  /** Returns the save of {@code draft} at the task's path, with its relation to other paths. */
  Save describeSave(PathTask task, Draft draft) {
    Snapshot snapshot = draft.snapshot();
    FileStat stat = snapshot.stat();
    LocalFile row = index.getEntry(task.path).getMain();
    RenameSource source =
        !snapshot.isFile()
                || (row != null && Key.of(stat, "").equals(Key.of(row.snapshot().stat(), "")))
            ? null
            : streamSources(task.path, stat)
                .filter(other -> other.file().version() != null)
                .filter(other ->
                    other.matchesFile(stat, snapshot.hash())
                        || other.file().snapshot().hasInodeOf(stat))
                .findFirst()
                .orElse(task.getChange().renamedFrom);
    return new Save(
        task.path,
        draft.item(),
        snapshot,
        draft.diskName(),
        source == null ? null : source.file(),
        task.getChange().hasSettledDelete
            || task.getChange().hasRecreatedAncestor
            || (row != null && source != null && isReplacement(source, task.path, row, draft)),
        source == null || row != null ? null : findOwner(source, task.path, snapshot));
  }

  /** Returns the main file with which the unchanged copy {@code source} has moved, if any. */
  private @Nullable String findOwner(RenameSource source, String path, Snapshot snapshot) {
    String ownerPath = source.findOwnerPathBeside(path);
    LocalFile main = ownerPath == null ? null : index.getEntry(ownerPath).getMain();
    Snapshot former = source.file().snapshot();
    if (ownerPath == null
        || main == null
        || !main.isPublished()
        || !former.hasContentOf(snapshot)) {
      return null;
    }
    String formerOwnerPath = source.file().getOwnerPath(source.path());
    // Only the rename of an ancestor leaves the change time as it is.
    long changeNanos = snapshot.stat().changeNanos();
    return (changeNanos != 0 && changeNanos == former.stat().changeNanos())
            || ownerPath.equals(formerOwnerPath)
            || streamSources(ownerPath, main.snapshot().stat())
                .anyMatch(other -> other.path().equals(formerOwnerPath))
        ? ownerPath
        : null;
  }

  /**
   * Returns whether {@code source} is another file that was renamed over {@code row}, not its save.
   */
  private boolean isReplacement(RenameSource source, String path, LocalFile row, Draft draft) {
    String ownerPath = source.file().getOwnerPath(source.path());
    return !ownerPath.equals(path)
        && (!mayBeSave(ownerPath, source.file(), path, deviceName)
            || (!path.equals(PathFilter.IGNORE_FILE_PATH)
                // A delete in a conflict would be a choice, which revives other versions.
                && index.getEntry(path).copyPaths().isEmpty()
                && hasSettledBefore(source.file(), draft)))
        && Collections.disjoint(source.file().listNodes(), row.listNodes());
  }

  /** An application renames its temporary file as soon as that is complete. */
  private static boolean hasSettledBefore(LocalFile source, Draft rename) {
    Version version = source.version();
    return version != null
        && source.snapshot().hasContentOf(rename.snapshot())
        && rename.saveMillis() - version.timeMillis() > DeleteRules.SETTLE_DELAY.toMillis();
  }

  /** An application writes its temporary entry on this device, and under another kind of name. */
  static boolean mayBeSave(
      String sourcePath, LocalFile source, String targetPath, String deviceName) {
    Version version = source.version();
    return !keepsIdentity(sourcePath, targetPath)
        && (version == null
            || version.author().equals(deviceName)
            || targetPath.equals(PathFilter.IGNORE_FILE_PATH));
  }

  static boolean keepsIdentity(String sourcePath, String targetPath) {
    return !sourcePath.equals(PathFilter.IGNORE_FILE_PATH)
        && !targetPath.equals(PathFilter.IGNORE_FILE_PATH)
        && !BackupNames.isBackupName(sourcePath, targetPath);
  }

  /** Returns the directories that the new directory with {@code stat} may be. */
  List<RenameProbe.Source> listDirectorySources(String targetPath, FileStat stat, long nowNanos) {
    DirectoryInodes.Directory known = index.getMoves().inodes().findDirectory(stat.inode());
    if (known != null && index.isLocalDirectory(known.path())) {
      return describeDirectory(known, stat);
    }
    return vanishedDirectories.entrySet().stream()
        .filter(vanished -> nowNanos - vanished.getValue() < MAX_VANISHED_AGE.toNanos())
        .map(Map.Entry::getKey)
        .filter(path -> !index.getMoves().inodes().hasRecordedInode(path))
        .sorted(orderByLikelihood(targetPath))
        .flatMap(path -> findSource(path, null).stream())
        .toList();
  }

  /** Describes the indexed directory {@code known}, whose inode is that of {@code stat}. */
  List<RenameProbe.Source> describeDirectory(DirectoryInodes.Directory known, FileStat stat) {
    FileStat before =
        new FileStat(stat.type(), 0, 0, known.changeNanos(), stat.inode(), false, false)
            .withGeneration(known.generation());
    return findSource(known.path(), before).stream().toList();
  }

  List<RenameProbe.Source> describeSources(List<String> paths) {
    return paths.stream()
        .flatMap(path -> findSource(path, null).stream())
        .filter(source -> !source.children().isEmpty() || !hasLocalChildren(source.path()))
        .toList();
  }

  /**
   * A directory with only unpublished or unscanned children must not match an unrelated empty one.
   */
  private boolean hasLocalChildren(String path) {
    return index.getDirectoryDigest(path) != 0
        || table.getRowChanges().hasTasks(path)
        || (index.getMetadata().isRebuilding() && index.isLocalDirectory(path));
  }

  /**
   * Describes the main file at {@code path}, with {@code stat} instead of its row's if not null.
   */
  private Optional<RenameProbe.Source> findSource(String path, @Nullable FileStat stat) {
    LocalFile main = index.getEntry(path).getMain();

    if (main == null) {
      return Optional.empty();
    }
    Map<String, Snapshot> children = new LinkedHashMap<>();
    boolean hasAbsentChild = false;
    for (Entry child :
        main.isDirectory() ? index.listChildren(path, "", SAMPLED_CHILD_COUNT) : List.<Entry>of()) {
      hasAbsentChild |= isOnlyOnGrid.test(child);
      LocalFile file = child.getMain();
      if (file != null
          && !file.hasUnknownBase()
          && !RowCapture.isDuplicate(index, child.path(), file)) {
        children.put(
            Objects.requireNonNullElse(file.diskName(), PathKeys.getName(child.path())),
            describeChild(child.path(), file.snapshot()));
      }
    }
    FileStat before =
        Objects.requireNonNull(stat != null ? stat : findFormerStat(index.getEntry(path)));
    if (main.isDirectory() && children.isEmpty() && before.inode() == 0) {
      // Children are better evidence, because the recorded generation may be that of a successor.
      before = before.withGeneration(index.getMoves().inodes().getGeneration(path));
    }
    // What a merged move has left behind is only a duplicate.
    return children.isEmpty() && RowCapture.isDuplicate(index, path, main) && !hasOwnFile(path)
        ? Optional.empty()
        : Optional.of(
            new RenameProbe.Source(
                path,
                index.getDiskPath(path),
                before,
                main.snapshot().hash(),
                children,
                hasAbsentChild));
  }

  /** Returns whether a file or conflict copy below {@code directory} has no duplicate elsewhere. */
  private boolean hasOwnFile(String directory) {
    return Stream.iterate(
            index.listDescendants(directory, "", SAMPLED_CHILD_COUNT),
            page -> !page.isEmpty(),
            page -> index.listDescendants(directory, page.getLast().path(), SAMPLED_CHILD_COUNT))
        .flatMap(List::stream)
        .anyMatch(entry -> {
          LocalFile row = entry.local();
          return row != null
              && !row.isDirectory()
              && !row.hasUnknownBase()
              && !RowCapture.isDuplicate(index, entry.path(), row);
        });
  }

  /** Adds the recorded generation of a vanished directory, which no successor has overwritten. */
  private Snapshot describeChild(String path, Snapshot snapshot) {
    PathTask task = table.findTask(path);
    if (!snapshot.isDirectory() || task == null || task.vanishedStat == null) {
      return snapshot;
    }
    int generation = index.getMoves().inodes().getGeneration(path);
    return new Snapshot(snapshot.stat().withGeneration(generation), snapshot.hash(), false);
  }

  private @Nullable FileStat findFormerStat(Entry entry) {
    PathTask task = table.findTask(entry.path());
    if (task != null && task.vanishedStat != null) {
      return task.vanishedStat;
    }
    return entry.local() == null ? null : entry.local().snapshot().stat();
  }

  private static <T> Stream<T> streamMatches(NavigableMap<Key, T> candidates, FileStat stat) {
    Key first = Key.of(stat, "");
    Stream.Builder<T> matches = Stream.builder();
    int matchCount = 0;
    // A stream of the tail would first count its entries.
    for (Map.Entry<Key, T> entry : candidates.tailMap(first).entrySet()) {
      if (Key.FILE_ORDER.compare(first, entry.getKey()) != 0
          || matchCount++ == MAX_CANDIDATE_COUNT) {
        break;
      }
      matches.add(entry.getValue());
    }
    return matches.build();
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
