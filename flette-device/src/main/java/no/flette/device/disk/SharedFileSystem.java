package no.flette.device.disk;

import java.io.IOException;
import java.time.Duration;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;
import no.flette.core.PathKeys;
import no.flette.core.Permissions;
import no.flette.platform.Scheduler;
import no.flette.platform.fs.DirectoryEntry;
import no.flette.platform.fs.FileHandle;
import no.flette.platform.fs.FileStat;
import no.flette.platform.fs.FileSystem;
import no.flette.platform.fs.FileSystem.OpenMode;
import no.flette.platform.fs.FlushDeniedException;
import no.flette.platform.fs.PartialSyncException;
import no.flette.platform.fs.ReadMonitor;
import no.flette.platform.fs.Watcher;
import no.flette.platform.fs.WriterState;
import org.jspecify.annotations.Nullable;

/**
 * A tree whose files other programs have open or write-protected. Reads yield to those programs,
 * and a sync also covers the files that cannot be flushed. Neither has an effect outside Windows.
 * {@link ProtectedFiles} appear with the permissions that they had before.
 */
public final class SharedFileSystem implements FileSystem {
  private final FileSystem delegate;
  private final UnflushedCopies copies;
  private final ProtectedFiles protectedFiles;

  private SharedFileSystem(
      FileSystem delegate, UnflushedCopies copies, ProtectedFiles protectedFiles) {
    this.protectedFiles = protectedFiles;
    this.delegate = delegate;
    this.copies = copies;
  }

  /** Repairs what a power loss has damaged, and returns the working copy to sync. Blocking. */
  public static WorkingCopy wrapWorkingCopy(WorkingCopy original) throws IOException {
    UnflushedCopies copies = new UnflushedCopies(original);
    copies.recoverFiles();
    return new WorkingCopy(
        new SharedFileSystem(original.fileSystem(), copies, original.protectedFiles()),
        original.clock(),
        original.marker(),
        original.protectedFiles());
  }

  @Override
  public FileHandle openFile(String path, OpenMode mode) throws IOException {
    if (mode != OpenMode.READ) {
      return delegate.openFile(path, mode);
    }
    return new MaskedFileHandle(
        isUserPath(path) ? delegate.openYielding(path) : delegate.openFile(path, mode),
        path,
        protectedFiles);
  }

  @Override
  public void syncPaths(Collection<String> paths) throws IOException {
    Map<String, IOException> failures = new LinkedHashMap<>();
    try {
      delegate.syncPaths(paths);
    } catch (PartialSyncException partial) {
      failures.putAll(partial.getFailures());
    }
    copies.releaseCopies(paths.stream().filter(path -> !failures.containsKey(path)).toList());
    List<String> deniedPaths =
        failures.keySet().stream()
            .filter(path -> failures.get(path) instanceof FlushDeniedException && isUserPath(path))
            .toList();
    if (!deniedPaths.isEmpty()) {
      deniedPaths.forEach(failures::remove);
      failures.putAll(copies.protectFiles(deniedPaths));
    }
    PartialSyncException.throwIfAny(failures);
  }

  @Override
  public @Nullable FileStat statPath(String path) throws IOException {
    ProtectedFiles.Mask mask = protectedFiles.createMask();
    FileStat stat = delegate.statPath(path);
    return stat == null ? null : mask.maskStat(path, stat);
  }

  @Override
  public List<DirectoryEntry> listDirectory(String path) throws IOException {
    return protectedFiles.createMask().maskEntries(path, delegate.listDirectory(path));
  }

  @Override
  public long readTreeChangeNanos(String directory, String listedName) throws IOException {
    return delegate.readTreeChangeNanos(directory, listedName);
  }

  @Override
  public List<String> listNames(String path) throws IOException {
    return delegate.listNames(path);
  }

  @Override
  public FileHandle openYielding(String path) throws IOException {
    return new MaskedFileHandle(delegate.openYielding(path), path, protectedFiles);
  }

  @Override
  public String readSymlink(String path) throws IOException {
    return delegate.readSymlink(path);
  }

  @Override
  public void createSymlink(String path, String target) throws IOException {
    delegate.createSymlink(path, target);
  }

  @Override
  public void stageSymlink(String path, String target, String finalPath, boolean isKnownDirectory)
      throws IOException {
    delegate.stageSymlink(path, target, finalPath, isKnownDirectory);
  }

  @Override
  public void createDirectory(String path) throws IOException {
    delegate.createDirectory(path);
  }

  @Override
  public void renamePath(String source, String target) throws IOException {
    protectedFiles.runUnprotected(
        List.of(source, target), () -> delegate.renamePath(source, target));
  }

  @Override
  public void replaceFile(String source, String target, String displaced) throws IOException {
    protectedFiles.runUnprotected(
        List.of(source, target), () -> delegate.replaceFile(source, target, displaced));
  }

  @Override
  public void setPermissions(String path, Permissions permissions) throws IOException {
    protectedFiles.runUnprotected(List.of(path), () -> delegate.setPermissions(path, permissions));
  }

  @Override
  public void inheritAccess(String source, String target, Permissions permissions)
      throws IOException {
    delegate.inheritAccess(source, target, permissions);
  }

  @Override
  public boolean hasInheritableAccess(String directory) throws IOException {
    return delegate.hasInheritableAccess(directory);
  }

  @Override
  public void makePrivate(String directory) throws IOException {
    delegate.makePrivate(directory);
  }

  @Override
  public void deleteFile(String path) throws IOException {
    delegate.deleteFile(path);
  }

  @Override
  public boolean deleteUnlessBusy(String path, FileStat expected) throws IOException {
    return delegate.deleteUnlessBusy(path, expected);
  }

  @Override
  public boolean isInUse(String path, String linkPath) throws IOException {
    return delegate.isInUse(path, linkPath);
  }

  @Override
  public void deleteDirectory(String path) throws IOException {
    delegate.deleteDirectory(path);
  }

  @Override
  public WriterState probeWriters(String path) throws IOException {
    return delegate.probeWriters(path);
  }

  @Override
  public boolean isRenameBlocked(String path) throws IOException {
    return delegate.isRenameBlocked(path);
  }

  @Override
  public boolean isNetworkDrive() throws IOException {
    return delegate.isNetworkDrive();
  }

  @Override
  public Set<String> selectClosedFiles(Collection<String> paths) throws IOException {
    return delegate.selectClosedFiles(paths);
  }

  @Override
  public boolean showsRead(String path) throws IOException {
    return delegate.showsRead(path);
  }

  @Override
  public boolean recordsReads(String scratchPath) throws IOException {
    return delegate.recordsReads(scratchPath);
  }

  @Override
  public void createHardLink(String path, String linkPath) throws IOException {
    delegate.createHardLink(path, linkPath);
  }

  @Override
  public boolean showsReadOfVersion(String path, long assignedNanos, long versionNanos)
      throws IOException {
    return delegate.showsReadOfVersion(path, assignedNanos, versionNanos);
  }

  @Override
  public Optional<String> findNameProblem(String name) {
    return delegate.findNameProblem(name);
  }

  @Override
  public boolean hasRestrictedAccess(String path) throws IOException {
    return delegate.hasRestrictedAccess(path);
  }

  @Override
  public boolean hasEqualAccess(String firstPath, String secondPath) throws IOException {
    return delegate.hasEqualAccess(firstPath, secondPath);
  }

  @Override
  public boolean mayBeReadSinceChange(String path) throws IOException {
    return delegate.mayBeReadSinceChange(path);
  }

  @Override
  public String getRootPath() {
    return delegate.getRootPath();
  }

  @Override
  public long getUsableBytes() throws IOException {
    return delegate.getUsableBytes();
  }

  @Override
  public Watcher createWatcher(Scheduler scheduler, Consumer<List<Watcher.Event>> listener)
      throws IOException {
    return delegate.createWatcher(scheduler, listener);
  }

  @Override
  public long readAccessMillis(String path) throws IOException {
    return delegate.readAccessMillis(path);
  }

  @Override
  public long readBirthNanos(String path) throws IOException {
    return delegate.readBirthNanos(path);
  }

  @Override
  public ReadMonitor createReadMonitor(
      Scheduler scheduler, Predicate<String> pathFilter, Consumer<ReadMonitor.Event> listener) {
    return delegate.createReadMonitor(scheduler, pathFilter, listener);
  }

  @Override
  public Set<String> listMappedFiles(Duration maxAge) throws IOException {
    return delegate.listMappedFiles(maxAge);
  }

  static boolean isUserPath(String path) {
    return !path.startsWith(PathKeys.METADATA_DIRECTORY + "/");
  }
}
