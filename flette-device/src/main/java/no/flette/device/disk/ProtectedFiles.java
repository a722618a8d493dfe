package no.flette.device.disk;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.function.Supplier;
import java.util.stream.Stream;
import no.flette.core.PathKeys;
import no.flette.device.disk.Protection.State;
import no.flette.platform.fs.DirectoryEntry;
import no.flette.platform.fs.FileStat;
import no.flette.platform.fs.FileSystem;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/**
 * The files that this device has made read-only because of a claim. {@link SharedFileSystem}
 * reports them as writable, so the mode reaches neither the index nor the log. A file is durably
 * listed before its mode changes, and until it is durably writable. Thread-safe; all paths are
 * those on disk.
 */
public final class ProtectedFiles {
  /** Bounds the entries of files that were deleted or moved out of the folder, and may return. */
  private static final int MAX_ABSENT_FILE_COUNT = 1_000;

  interface DiskOperation {
    void run() throws IOException;
  }

  private final FileSystem fileSystem;
  private final ProtectionList storedList;

  /** The paths at which a file was found since it left its listed path. */
  private final ConcurrentSkipListSet<String> foundPaths = new ConcurrentSkipListSet<>();

  /** The entries of {@link #followRow} that {@link #protections} lacks. */
  private final Queue<Protection> movedEntries = new ConcurrentLinkedQueue<>();

  private volatile List<Protection> protections;
  private volatile Set<String> claimedPaths = Set.of();
  private volatile Runnable moveObserver = () -> {};

  private ProtectedFiles(
      FileSystem fileSystem, ProtectionList storedList, List<Protection> protections) {
    this.fileSystem = fileSystem;
    this.storedList = storedList;
    this.protections = protections;
  }

  /** Blocking if {@code hasList}, which is {@link RootEvidence#hasProtectedFiles}. */
  public static ProtectedFiles loadFiles(FileSystem fileSystem, boolean hasList)
      throws IOException {
    ProtectionList storedList = new ProtectionList(fileSystem);
    return new ProtectedFiles(fileSystem, storedList, hasList ? storedList.readList() : List.of());
  }

  /** {@code observer} runs on a worker that finds a protected file at a new path. */
  public void setMoveObserver(Runnable observer) {
    moveObserver = observer;
  }

  /**
   * Reports that the index has the file {@code indexed} at a new path. A save may have replaced it
   * there already, so that only the path identifies it. Does not block.
   */
  public void followRow(Supplier<String> getDiskPath, FileStat indexed) {
    if (protections.isEmpty() || indexed.permissions().isReadOnly()) {
      return;
    }
    String path = getDiskPath.get();
    for (Protection entry : protections) {
      if (!entry.diskPath().equals(path) && entry.isSameFile(path, indexed)) {
        // Without inodes, the row may be that of a writable copy, which is no override.
        State state = entry.state() == State.APPLIED ? State.PENDING : entry.state();
        movedEntries.add(Protection.of(path, state, indexed));
        foundPaths.add(path);
        return;
      }
    }
  }

  /** Returns false if {@link #updateFiles} of an empty set would do nothing. */
  public boolean hasFiles() {
    return !claimedPaths.isEmpty()
        || !foundPaths.isEmpty()
        || streamListedPaths().findAny().isPresent();
  }

  /**
   * Protects the files at {@code paths}, and no others. A path that fails stays listed, for the
   * next call. Blocking.
   */
  public synchronized void updateFiles(Set<String> paths) throws IOException {
    claimedPaths = paths;
    addMovedEntries();
    Set<String> examinedPaths = new TreeSet<>(paths);
    streamListedPaths().forEach(examinedPaths::add);
    for (String path; (path = foundPaths.pollFirst()) != null; ) {
      examinedPaths.add(path);
    }
    for (String path : examinedPaths) {
      runLogged(path, paths.contains(path) ? () -> listFile(path) : () -> unprotectFile(path));
    }
    storedList.writeList(protections);
    for (Protection protection : protections) {
      if (protection.state() == State.PENDING && paths.contains(protection.diskPath())) {
        runLogged(protection.diskPath(), () -> applyProtection(protection));
      }
    }
  }

  /**
   * Runs an {@code operation} of this device that moves, replaces or changes the mode of {@code
   * paths}. Otherwise a read-only version that takes a listed path would appear writable.
   */
  void runUnprotected(List<String> paths, DiskOperation operation) throws IOException {
    if (paths.stream().noneMatch(this::isListedOrClaimed)) {
      operation.run();
      return;
    }
    synchronized (this) {
      addMovedEntries();
      for (String path : paths) {
        unprotectFile(path);
      }
      storedList.writeList(protections);
      operation.run();
    }
  }

  /** Call before the metadata is read, because a file may be unprotected during that read. */
  Mask createMask() {
    return new Mask(listEntries());
  }

  /** Removes the effect of a protection from metadata that was read since its creation. */
  final class Mask {
    private final List<Protection> previous;

    private Mask(List<Protection> previous) {
      this.previous = previous;
    }

    FileStat maskStat(String path, FileStat stat) {
      Protection current = findCause(listEntries(), path, stat);
      if (current != null && !current.diskPath().equals(path) && foundPaths.add(path)) {
        moveObserver.run();
      }
      return current == null && findCause(previous, path, stat) == null
          ? stat
          : stat.withPermissions(stat.permissions().withReadOnly(false));
    }

    List<DirectoryEntry> maskEntries(String directory, List<DirectoryEntry> entries) {
      return previous.isEmpty() && protections.isEmpty()
          ? entries
          : entries.stream().map(entry -> maskEntry(directory, entry)).toList();
    }

    private DirectoryEntry maskEntry(String directory, DirectoryEntry entry) {
      FileStat stat = entry.stat();
      return stat == null || !stat.permissions().isReadOnly()
          ? entry
          : new DirectoryEntry(
              entry.name(),
              maskStat(PathKeys.joinPath(directory, entry.name()), stat),
              entry.changeNanos());
    }
  }

  /** Reads the queue first, which an entry leaves only once it is in the list. */
  private List<Protection> listEntries() {
    return movedEntries.isEmpty()
        ? protections
        : Stream.concat(List.copyOf(movedEntries).stream(), protections.stream()).toList();
  }

  private void addMovedEntries() {
    for (Protection entry; (entry = movedEntries.peek()) != null; movedEntries.remove()) {
      protections = Stream.concat(Stream.of(entry), protections.stream()).toList();
    }
  }

  /** Updates the entry of a claimed {@code path}. A file that was read-only before gets none. */
  private void listFile(String path) throws IOException {
    FileStat stat = statFile(path);
    if (stat == null) {
      // The entry must cover the file that a save in progress is about to create.
      return;
    }
    State state;
    if (stat.permissions().isReadOnly()) {
      state = findCause(protections, path, stat) == null ? null : State.APPLIED;
    } else {
      boolean isOverridden =
          listOwnEntries(path, stat).stream().anyMatch(entry -> entry.state() != State.PENDING);
      state = isOverridden ? State.OVERRIDDEN : State.PENDING;
    }
    replaceEntries(path, stat, state);
  }

  private void applyProtection(Protection protection) throws IOException {
    String path = protection.diskPath();
    FileStat stat = statFile(path);
    if (stat != null && protection.isSameFile(path, stat)) {
      fileSystem.setOwnerWritable(path, false);
      replaceEntries(path, stat, State.APPLIED);
    }
  }

  private void unprotectFile(String path) throws IOException {
    FileStat stat = statFile(path);
    if (stat != null && findCause(protections, path, stat) != null) {
      fileSystem.setOwnerWritable(path, true);
    }
    if (stat != null && protections.stream().anyMatch(entry -> entry.explainsMode(path, stat))) {
      fileSystem.syncPaths(List.of(path));
    }
    replaceEntries(path, stat, null);
  }

  /**
   * Sets the entry of the file {@code stat} at {@code path}, or removes it if {@code state} is
   * null. The entry of a former file of that path loses its path.
   */
  private void replaceEntries(String path, @Nullable FileStat stat, @Nullable State state)
      throws IOException {
    Protection added = stat == null || state == null ? null : Protection.of(path, state, stat);
    if (added != null && protections.contains(added)) {
      return;
    }
    List<Protection> updated = new ArrayList<>();
    if (added != null) {
      updated.add(added);
    }
    List<Protection> replaced = stat == null ? List.of() : listOwnEntries(path, stat);
    int absentCount = 0;
    for (Protection entry : protections) {
      Protection kept = entry.diskPath().equals(path) ? entry.withPath("") : entry;
      if (!replaced.contains(entry)
          && (!kept.diskPath().isEmpty() || ++absentCount <= MAX_ABSENT_FILE_COUNT)) {
        updated.add(kept);
      }
    }
    protections = List.copyOf(updated);
  }

  /** Omits the entry of another file that, without inodes, has the same size and time. */
  private List<Protection> listOwnEntries(String path, FileStat stat) throws IOException {
    List<Protection> entries = new ArrayList<>();
    for (Protection entry : protections) {
      if (entry.isSameFile(path, stat)) {
        String listedPath = entry.diskPath();
        FileStat other =
            listedPath.isEmpty() || listedPath.equals(path) ? null : statFile(listedPath);
        if (other == null || !entry.isSameFile(listedPath, other)) {
          entries.add(entry);
        }
      }
    }
    return entries;
  }

  private boolean isListedOrClaimed(String path) {
    return claimedPaths.contains(path)
        || foundPaths.contains(path)
        || streamListedPaths().anyMatch(path::equals);
  }

  private Stream<String> streamListedPaths() {
    return protections.stream().map(Protection::diskPath).filter(path -> !path.isEmpty());
  }

  private @Nullable FileStat statFile(String path) throws IOException {
    FileStat stat = fileSystem.statPath(path);
    return stat != null && stat.type() == FileStat.Type.FILE ? stat : null;
  }

  /** Returns null unless the file is read-only because of one of {@code candidates}. */
  private static @Nullable Protection findCause(
      List<Protection> candidates, String path, FileStat stat) {
    return stat.permissions().isReadOnly()
        ? candidates.stream()
            .filter(entry -> entry.explainsMode(path, stat))
            .findFirst()
            .orElse(null)
        : null;
  }

  private static void runLogged(String path, DiskOperation operation) {
    try {
      operation.run();
    } catch (IOException e) {
      LoggerFactory.getLogger(ProtectedFiles.class).debug("cannot change the mode of {}", path, e);
    }
  }
}
