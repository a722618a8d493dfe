package no.flette.platform.fs;

import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;
import no.flette.core.Permissions;
import no.flette.platform.Scheduler;
import org.jspecify.annotations.Nullable;

/**
 * One directory tree. Thread-safe and blocking.
 *
 * <p>Paths are relative to the root and separated by {@code /}; the root is the empty string. No
 * operation follows a symbolic link in any component or leaves the root. The root is resolved by
 * name in each operation, so a replaced root is visible. Nothing is durable before {@link
 * #syncPaths}. A rename is atomic across a power loss. Missing entries throw {@link
 * NoSuchFileException} and existing targets throw {@link FileAlreadyExistsException}.
 */
public interface FileSystem {
  /** A result of {@link #readTreeChangeNanos}: the tree may have changed at any time. */
  long UNKNOWN_CHANGE_NANOS = Long.MAX_VALUE;

  /**
   * A crash in a rename between two spellings of one name can leave the source with this suffix.
   */
  String RESPELLING_SUFFIX = ".flette-rename";

  /** How a file is opened. */
  enum OpenMode {
    READ,
    READ_WRITE,
    CREATE_NEW
  }

  /**
   * Returns null if no entry has exactly this spelling, even on a file system that folds case or
   * Unicode, or if an ancestor is not a directory. Every other failure throws.
   */
  @Nullable FileStat statPath(String path) throws IOException;

  /**
   * Returns when an entry was created, or 0 if the file system does not record that. Keeps the
   * locks on it.
   */
  default long readBirthNanos(String path) throws IOException {
    return 0;
  }

  /** Returns the children of a directory, sorted by name. */
  List<DirectoryEntry> listDirectory(String path) throws IOException;

  /** Returns the names of a directory's children in any order, without reading their metadata. */
  default List<String> listNames(String path) throws IOException {
    return listDirectory(path).stream().map(DirectoryEntry::name).toList();
  }

  /**
   * Returns the latest change time of the directories at and below the child of {@code directory}
   * that is listed as {@code listedName}, even if names are invalid. Lists each of those
   * directories. Returns 0 where the {@link Watcher} reports changes in such a tree by itself, and
   * {@link #UNKNOWN_CHANGE_NANOS} if the tree may have directories that can be reached but not
   * listed.
   */
  default long readTreeChangeNanos(String directory, String listedName) throws IOException {
    return 0;
  }

  /** Opens a regular file. Fails without blocking on any other type. */
  FileHandle openFile(String path, OpenMode mode) throws IOException;

  /**
   * Opens a file for reading without obstructing another program's exclusive open or rename. In
   * return, a read may fail once that has happened.
   */
  default FileHandle openYielding(String path) throws IOException {
    return openFile(path, OpenMode.READ);
  }

  String readSymlink(String path) throws IOException;

  void createSymlink(String path, String target) throws IOException;

  /**
   * Creates a link that will be moved to {@code finalPath}. On Windows it is a directory link if
   * {@code isKnownDirectory}, or if {@code target} names a directory from {@code finalPath}.
   */
  default void stageSymlink(String path, String target, String finalPath, boolean isKnownDirectory)
      throws IOException {
    createSymlink(path, target);
  }

  void createDirectory(String path) throws IOException;

  /** Moves an entry. Never replaces {@code target}. */
  void renamePath(String source, String target) throws IOException;

  /**
   * Moves the non-directory {@code source} to {@code target}, and the entry that was at {@code
   * target} to {@code displaced}. Atomic for observers of {@code target} where the platform allows
   * it. After a crash or failure the old entry is at one of the three paths, and the new one at
   * {@code source} or {@code target}.
   */
  void replaceFile(String source, String target, String displaced) throws IOException;

  /**
   * Sets those permissions of a file or directory that the platform has. Lifting a restriction
   * grants no more than the umask does.
   */
  void setPermissions(String path, Permissions permissions) throws IOException;

  /**
   * Sets or clears the owner's write permission of a regular file, and changes no other bit of its
   * mode. The default suits a platform that has only a read-only flag.
   */
  default void setOwnerWritable(String path, boolean isWritable) throws IOException {
    FileStat stat = statPath(path);
    if (stat == null) {
      throw new NoSuchFileException(path);
    }
    setPermissions(path, stat.permissions().withReadOnly(!isWritable));
  }

  /**
   * Gives the staged entry {@code source} the group, mode and access control lists of the entry of
   * its type at {@code target}, or else those that an entry created there would inherit, adjusted
   * to {@code permissions}. A change of the entry's {@link FileStat#permissions} is durable on
   * return.
   */
  void inheritAccess(String source, String target, Permissions permissions) throws IOException;

  /**
   * Returns false only if a file created in {@code directory} gets the same access rights as one
   * created in a {@linkplain #makePrivate private} directory.
   */
  default boolean hasInheritableAccess(String directory) throws IOException {
    return true;
  }

  /**
   * Closes a directory to other users, and stops it from passing access rights on to new entries,
   * as far as the file system can.
   */
  void makePrivate(String directory) throws IOException;

  /** Deletes a file or a symbolic link. */
  void deleteFile(String path) throws IOException;

  /**
   * Deletes a file, or returns false if the system refuses because any process has it open or
   * mapped. Only macOS can refuse. It also puts back a file that was written since it had the size
   * and modification time of {@code expected}.
   */
  default boolean deleteUnlessBusy(String path, FileStat expected) throws IOException {
    deleteFile(path);
    return true;
  }

  /**
   * Returns whether a regular file has another name or, on macOS and NFS, a handle of any process
   * of this machine. Finds no handle on a volume without hard links. Sets the change time.
   *
   * @param linkPath a private path, which is the file's only name for a moment, and can stay so
   *     after a failure or a crash
   */
  default boolean isInUse(String path, String linkPath) throws IOException {
    return UnlinkProbe.isInUse(this, path, linkPath);
  }

  /** Deletes an empty directory, or throws {@link DirectoryNotEmptyException}. */
  void deleteDirectory(String path) throws IOException;

  /**
   * Makes the content and attributes of the listed files, and the entries of the listed
   * directories, durable. Skips paths that are missing or are symbolic links.
   *
   * @throws PartialSyncException if only some paths failed
   */
  void syncPaths(Collection<String> paths) throws IOException;

  /** Asks the operating system whether some process has the file open for writing. */
  WriterState probeWriters(String path) throws IOException;

  /**
   * Returns those {@code paths} that no process of this machine has open for writing, apart from
   * privileged ones that the system hides. Unlike {@link #probeWriters}, each call may list the
   * descriptors of all processes. Omits a path that is missing.
   */
  Set<String> selectClosedFiles(Collection<String> paths) throws IOException;

  /** Returns whether other machines can have a file open, which no probe and no reboot shows. */
  boolean isNetworkDrive() throws IOException;

  /** Returns whether the file is known to be open for writing. */
  default boolean isOpenForWriting(String path) throws IOException {
    return probeWriters(path) == WriterState.OPEN;
  }

  /** Returns whether another program's handle, even a reader's, prevents a rename of the file. */
  default boolean isRenameBlocked(String path) throws IOException {
    return false;
  }

  /** Returns why this file system cannot store the path component {@code name}, if it cannot. */
  Optional<String> findNameProblem(String name);

  long getUsableBytes() throws IOException;

  /**
   * Returns whether the group, mode or access control list of the file or directory at {@code path}
   * may deny access that a new entry there would grant.
   */
  default boolean hasRestrictedAccess(String path) throws IOException {
    FileStat stat = statPath(path);
    return stat != null && stat.permissions().isOwnerOnly();
  }

  /** Returns true only if two existing entries give other users the same rights. */
  default boolean hasEqualAccess(String firstPath, String secondPath) throws IOException {
    return false;
  }

  /** Returns false only if no process has read the file since its last change of any kind. */
  default boolean mayBeReadSinceChange(String path) throws IOException {
    return true;
  }

  /** Returns the absolute path of the root, or an empty string if the tree is not the host's. */
  default String getRootPath() {
    return "";
  }

  /** Starts a watcher that delivers batches of events on the event loop. */
  Watcher createWatcher(Scheduler scheduler, Consumer<List<Watcher.Event>> listener)
      throws IOException;

  /**
   * Returns whether the access time of a regular file shows a read, by any process. This and {@link
   * #recordsReads} are implemented only where there is no {@link ReadMonitor}. A write counts too.
   */
  default boolean showsRead(String path) throws IOException {
    return false;
  }

  /**
   * Returns whether access times show the first read after {@link FileHandle#setAttributes}. Where
   * there is no {@link ReadMonitor}, only then is {@link #showsReadOfVersion} implemented.
   *
   * @param scratchPath a vacant private path
   */
  default boolean recordsReads(String scratchPath) throws IOException {
    return false;
  }

  /** Gives the regular file at {@code path} the additional name {@code linkPath}. */
  void createHardLink(String path, String linkPath) throws IOException;

  /**
   * Returns whether the access time proves that another process has read a file before any write in
   * place replaced its content. The reads of this file system do not count.
   *
   * @param assignedNanos the argument of {@link FileHandle#setAttributes}
   * @param versionNanos the latest modification time at which the file had that content
   */
  default boolean showsReadOfVersion(String path, long assignedNanos, long versionNanos)
      throws IOException {
    return false;
  }

  /** Creates the one monitor of this tree, for the paths that {@code pathFilter} accepts. */
  default ReadMonitor createReadMonitor(
      Scheduler scheduler, Predicate<String> pathFilter, Consumer<ReadMonitor.Event> listener) {
    return ReadMonitor.NONE;
  }

  /**
   * Returns the files with a shared, writable memory mapping, as far as the system reports them.
   * The result may be {@code maxAge} old, which lets all trees share one listing of the processes.
   */
  default Set<String> listMappedFiles(Duration maxAge) throws IOException {
    return Set.of();
  }

  /** Returns when {@code path} was last read, or 0 if the file system does not record that. */
  default long readAccessMillis(String path) throws IOException {
    return 0;
  }
}
