package no.flette.device.disk;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import no.flette.core.PathKeys;
import no.flette.device.index.rows.RootIdentity;
import no.flette.grid.FolderId;
import no.flette.platform.fs.FileOperations;
import no.flette.platform.fs.FileStat;
import no.flette.platform.fs.FileSystem;
import org.jspecify.annotations.Nullable;

/**
 * The file in {@code .flette} whose name ties a working copy to one state of its index. Without it,
 * the root is unmounted or replaced, and nothing in it is evidence of a change.
 *
 * <p>The name changes with the index, so a rolled-back index expects another, and a backup that is
 * written over the working copy adds a second one. A {@link ChangeCounter} shows that the working
 * copy is rolled back. An identity file, which never changes, shows that it is a copy. Thread-safe
 * and blocking.
 */
public final class RootMarker {
  /** The log of shown versions, which releases without a recovery journal wrote. */
  public static final String SHOWN_LOG_PATH = PathKeys.METADATA_DIRECTORY + "/shown-v1";

  private final FileSystem fileSystem;
  private final FolderId folderId;
  private final Consumer<RestoredBackupException> onRestore;
  private final long birthNanos;
  private final long inode;
  private volatile RootIdentity identity;
  private volatile String name;
  private final AtomicLong durableChangeCount;
  private long changeCount;

  /**
   * Durably makes {@code name} the only marker in the working copy.
   *
   * @param isKnown whether the index was kept, and so requires the present change count
   * @param onRestore is called, on any thread, when {@link #verifyMarker} finds a restore
   */
  public RootMarker(
      FileSystem fileSystem,
      FolderId folderId,
      RootEvidence evidence,
      boolean isKnown,
      String name,
      Consumer<RestoredBackupException> onRestore)
      throws IOException {
    this.fileSystem = fileSystem;
    this.folderId = folderId;
    this.onRestore = onRestore;
    this.name = name;
    List<String> obsoleteNames = new ArrayList<>(evidence.markerNames());
    if (obsoleteNames.isEmpty()) {
      FileOperations.ensureDirectory(fileSystem, PathKeys.METADATA_DIRECTORY);
      fileSystem.openFile(getPath(name), FileSystem.OpenMode.CREATE_NEW).close();
    } else {
      fileSystem.renamePath(getPath(obsoleteNames.removeLast()), getPath(name));
    }
    obsoleteNames.addAll(evidence.foreignNames());
    for (String obsoleteName : obsoleteNames) {
      FileOperations.deleteIfExists(fileSystem, getPath(obsoleteName));
    }
    String identityPath = getIdentityPath(folderId);
    if (evidence.identity() == null) {
      fileSystem.openFile(identityPath, FileSystem.OpenMode.CREATE_NEW).close();
    }
    changeCount = isKnown ? evidence.changeCount() : ChangeCounter.getFirstCount(name);
    durableChangeCount = new AtomicLong(changeCount);
    if (!isKnown || changeCount == 0) {
      ChangeCounter.createFile(fileSystem, changeCount);
    }
    fileSystem.syncPaths(
        List.of(getPath(name), identityPath, ChangeCounter.PATH, PathKeys.METADATA_DIRECTORY, ""));
    RootIdentity current = readIdentity(fileSystem, folderId, null);
    if (current == null) {
      throw createMissingError();
    }
    identity = current;
    birthNanos = fileSystem.readBirthNanos(getPath(name));
    inode = readInode(fileSystem, name);
  }

  /** Fails if the root is unreadable or is the working copy of another folder only. */
  public static RootEvidence readEvidence(FileSystem fileSystem, FolderId folderId)
      throws IOException {
    return readEvidence(fileSystem, folderId, null);
  }

  /** Unties the root from its former index, so that no later absence of a file is a delete. */
  public static void removeMarkers(FileSystem fileSystem, FolderId folderId) throws IOException {
    for (String markerName : readEvidence(fileSystem, folderId).markerNames()) {
      FileOperations.deleteIfExists(fileSystem, getPath(markerName));
    }
  }

  public static IOException createMissingError() {
    return new IOException(
        "the root marker in "
            + PathKeys.METADATA_DIRECTORY
            + " is missing; mount or restore the directory, or run 'flette folder leave --force' and join again with the files that are there now");
  }

  public RootIdentity getIdentity() {
    return identity;
  }

  public long getBirthNanos() {
    return birthNanos;
  }

  public long getInode() {
    return inode;
  }

  public String getIdentityPath() {
    return getIdentityPath(folderId);
  }

  /** Fails unless the root is the directory that the index describes. */
  public void verifyMarker() throws IOException {
    // Only a mismatch takes the lock, since a concurrent rename or write can be its cause.
    RootEvidence evidence = readEvidence(fileSystem, folderId, identity);
    if (!evidence.markerNames().equals(List.of(name))
        || !identity.equals(evidence.identity())
        || evidence.changeCount() < getDurableChangeCount()) {
      verifyExclusively();
    }
  }

  /**
   * A cheaper {@link #verifyMarker} that finds a missing or replaced root, but not every restore.
   */
  public void verifyIdentity() throws IOException {
    if (!identity.equals(readIdentity(fileSystem, folderId, identity))) {
      verifyExclusively();
    }
  }

  /** Gives the marker {@code newName}, unless it already has that or a later name. */
  public synchronized void renameMarker(String newName) throws IOException {
    if (name.compareTo(newName) < 0) {
      fileSystem.renamePath(getPath(name), getPath(newName));
      name = newName;
    }
  }

  /** Returns a change count below which no power loss can set the working copy. */
  public long getDurableChangeCount() {
    return durableChangeCount.get();
  }

  /** Returns the new count, which is not durable. */
  synchronized long countChange() throws IOException {
    // The write would erase the sign of a restore.
    if (ChangeCounter.readCount(fileSystem) != changeCount) {
      verifyExclusively();
    }
    long nextCount = Math.max(changeCount + 1, ChangeCounter.getFirstCount(name));
    ChangeCounter.writeCount(fileSystem, nextCount);
    changeCount = nextCount;
    return nextCount;
  }

  /** Notes that the counter was synced after it reached {@code count}. */
  void confirmSync(long count) throws IOException {
    // A sync skips a file whose root was moved away meanwhile.
    verifyIdentity();
    durableChangeCount.accumulateAndGet(count, Math::max);
  }

  private synchronized void verifyExclusively() throws IOException {
    RootEvidence evidence = readEvidence(fileSystem, folderId, identity);
    Optional<String> sign = evidence.findRestoreSign(List.of(name), identity, changeCount);
    if (sign.isPresent()) {
      RestoredBackupException error = new RestoredBackupException(sign.get());
      onRestore.accept(error);
      throw error;
    }
    if (evidence.markerNames().isEmpty() || evidence.identity() == null) {
      throw createMissingError();
    }
    identity = evidence.identity();
  }

  private static RootEvidence readEvidence(
      FileSystem fileSystem, FolderId folderId, @Nullable RootIdentity cached) throws IOException {
    long changeCount = ChangeCounter.readCount(fileSystem);
    RootIdentity identity = readIdentity(fileSystem, folderId, cached);
    List<String> markerNames = new ArrayList<>();
    List<String> foreignNames = new ArrayList<>();
    boolean hasProtectedFiles = false;
    if (identity != null || fileSystem.statPath(PathKeys.METADATA_DIRECTORY) != null) {
      for (String name : fileSystem.listNames(PathKeys.METADATA_DIRECTORY)) {
        hasProtectedFiles |= name.startsWith(ProtectionList.NAME_PREFIX);
        if (name.startsWith(MarkerNames.PREFIX)) {
          (MarkerNames.belongsToFolder(name, folderId) ? markerNames : foreignNames).add(name);
        }
      }
    }
    if (markerNames.isEmpty() && !foreignNames.isEmpty()) {
      throw new IOException(
          "the root marker "
              + getPath(foreignNames.getFirst())
              + " belongs to another folder or format version");
    }
    Collections.sort(markerNames);
    // The checks of a running folder have a cached identity, and race with the marker's renames.
    long birthNanos =
        cached == null && markerNames.size() == 1
            ? fileSystem.readBirthNanos(getPath(markerNames.getFirst()))
            : 0;
    FileStat shownLog = cached == null ? fileSystem.statPath(SHOWN_LOG_PATH) : null;
    return new RootEvidence(
        markerNames,
        foreignNames,
        identity,
        changeCount,
        birthNanos,
        birthNanos == 0 ? 0 : readInode(fileSystem, markerNames.getFirst()),
        shownLog == null ? Long.MAX_VALUE : shownLog.size(),
        hasProtectedFiles);
  }

  /** Returns {@code cached} if the file is unchanged, which saves reading the birth time. */
  private static @Nullable RootIdentity readIdentity(
      FileSystem fileSystem, FolderId folderId, @Nullable RootIdentity cached) throws IOException {
    String path = getIdentityPath(folderId);
    FileStat stat = fileSystem.statPath(path);
    if (stat == null) {
      return null;
    }
    return cached != null
            && stat.changeNanos() != 0
            && cached.inode() == stat.inode()
            && cached.changeNanos() == stat.changeNanos()
        ? cached
        : new RootIdentity(stat.inode(), stat.changeNanos(), fileSystem.readBirthNanos(path));
  }

  public static String getIdentityPath(FolderId folderId) {
    return getPath("identity-" + folderId);
  }

  private static String getPath(String name) {
    return PathKeys.joinPath(PathKeys.METADATA_DIRECTORY, name);
  }

  private static long readInode(FileSystem fileSystem, String name) throws IOException {
    FileStat stat = fileSystem.statPath(getPath(name));
    return stat == null ? 0 : stat.inode();
  }
}
