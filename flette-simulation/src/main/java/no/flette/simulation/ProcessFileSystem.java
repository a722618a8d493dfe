package no.flette.simulation;

import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;
import no.flette.core.Permissions;
import no.flette.platform.Scheduler;
import no.flette.platform.fs.DirectoryEntry;
import no.flette.platform.fs.FileHandle;
import no.flette.platform.fs.FileStat;
import no.flette.platform.fs.FileSystem;
import no.flette.platform.fs.FileSystem.OpenMode;
import no.flette.platform.fs.PartialSyncException;
import no.flette.platform.fs.ReadMonitor;
import no.flette.platform.fs.Watcher;
import no.flette.platform.fs.WriterState;
import no.flette.simulation.OperationHook.Operation;
import org.jspecify.annotations.Nullable;

/** One process's view of a disk. Runs the node's hook before each operation. */
final class ProcessFileSystem implements FileSystem {
  private final SimulatedProcess process;
  private final String diskName;
  private final SimulatedDisk disk;

  ProcessFileSystem(SimulatedProcess process, String diskName, SimulatedDisk disk) {
    this.process = process;
    this.diskName = diskName;
    this.disk = disk;
  }

  @Override
  public @Nullable FileStat statPath(String path) throws IOException {
    runHook(Operation.STAT, path);
    return disk.statPath(path);
  }

  @Override
  public long readBirthNanos(String path) throws IOException {
    runHook(Operation.STAT, path);
    return disk.readBirthNanos(path);
  }

  @Override
  public List<DirectoryEntry> listDirectory(String path) throws IOException {
    runHook(Operation.LIST, path);
    return disk.listDirectory(path);
  }

  @Override
  public FileHandle openFile(String path, OpenMode mode) throws IOException {
    runHook(mode == OpenMode.CREATE_NEW ? Operation.CREATE : Operation.OPEN, path);
    return new ProcessFileHandle(path, disk.openFile(path, mode, false));
  }

  @Override
  public String readSymlink(String path) throws IOException {
    runHook(Operation.READ, path);
    return disk.readSymlink(path);
  }

  @Override
  public void createSymlink(String path, String target) throws IOException {
    runHook(Operation.CREATE, path);
    disk.createSymlink(path, target);
  }

  @Override
  public void createDirectory(String path) throws IOException {
    runHook(Operation.CREATE, path);
    disk.createDirectory(path);
  }

  @Override
  public void renamePath(String source, String target) throws IOException {
    runHook(Operation.RENAME, source);
    disk.renamePath(source, target);
  }

  @Override
  public void replaceFile(String source, String target, String displaced) throws IOException {
    runHook(Operation.REPLACE, target);
    disk.replaceFile(source, target, displaced, () -> runHook(Operation.RENAME, source));
  }

  @Override
  public void setPermissions(String path, Permissions permissions) throws IOException {
    runHook(Operation.WRITE, path);
    disk.setPermissions(path, permissions);
  }

  @Override
  public void inheritAccess(String source, String target, Permissions permissions)
      throws IOException {
    process.requireAlive();
    disk.inheritAccess(source, target, permissions);
  }

  @Override
  public void makePrivate(String directory) throws IOException {
    process.requireAlive();
    disk.makePrivate(directory);
  }

  @Override
  public void deleteFile(String path) throws IOException {
    runHook(Operation.DELETE, path);
    disk.deleteFile(path);
  }

  @Override
  public boolean deleteUnlessBusy(String path, FileStat expected) throws IOException {
    runHook(Operation.DELETE, path);
    return disk.deleteUnlessBusy(path, expected);
  }

  @Override
  public boolean isInUse(String path, String linkPath) throws IOException {
    runHook(Operation.DELETE, path);
    if (disk.isInUse(path, linkPath)) {
      return true;
    }
    disk.renamePath(path, linkPath);
    renamePath(linkPath, path);
    return false;
  }

  @Override
  public void deleteDirectory(String path) throws IOException {
    runHook(Operation.DELETE, path);
    disk.deleteDirectory(path);
  }

  @Override
  public void syncPaths(Collection<String> paths) throws IOException {
    PartialSyncException.throwIfAny(
        PartialSyncException.collectFailures(
            paths,
            path -> {
              runHook(Operation.SYNC, path);
              disk.requireFlushable(path);
              disk.syncPaths(List.of(path));
            }));
  }

  @Override
  public ReadMonitor createReadMonitor(
      Scheduler scheduler, Predicate<String> pathFilter, Consumer<ReadMonitor.Event> listener) {
    return disk.createReadMonitor(scheduler, pathFilter, listener);
  }

  @Override
  public WriterState probeWriters(String path) throws IOException {
    runHook(Operation.STAT, path);
    return disk.probeWriters(path);
  }

  @Override
  public boolean isNetworkDrive() throws IOException {
    return disk.isNetworkDrive();
  }

  @Override
  public Set<String> selectClosedFiles(Collection<String> paths) throws IOException {
    runHook(Operation.STAT, "");
    return disk.selectClosedFiles(paths);
  }

  @Override
  public boolean showsRead(String path) throws IOException {
    runHook(Operation.STAT, path);
    return disk.showsRead(path);
  }

  @Override
  public boolean recordsReads(String scratchPath) throws IOException {
    runHook(Operation.STAT, scratchPath);
    return disk.recordsReads(scratchPath);
  }

  @Override
  public void createHardLink(String path, String linkPath) throws IOException {
    runHook(Operation.CREATE, linkPath);
    disk.createHardLink(path, linkPath);
  }

  @Override
  public boolean showsReadOfVersion(String path, long assignedNanos, long versionNanos)
      throws IOException {
    runHook(Operation.STAT, path);
    return disk.showsReadOfVersion(path, assignedNanos, versionNanos);
  }

  @Override
  public Optional<String> findNameProblem(String name) {
    return disk.findNameProblem(name);
  }

  @Override
  public long getUsableBytes() throws IOException {
    runHook(Operation.STAT, "");
    return disk.getUsableBytes();
  }

  @Override
  public Watcher createWatcher(Scheduler scheduler, Consumer<List<Watcher.Event>> listener)
      throws IOException {
    runHook(Operation.WATCH, "");
    return new ProcessWatcher(disk.createWatcher(scheduler, listener));
  }

  private void runHook(Operation operation, String path) throws IOException {
    process.beforeOperation(operation, diskName, path);
  }

  /** Closes its delegate when the process ends. */
  private class OwnedResource<T extends Closeable> implements Closeable, SimulatedProcess.Resource {
    final T delegate;

    OwnedResource(T delegate) {
      this.delegate = delegate;
      process.addResource(this);
    }

    @Override
    public void close() throws IOException {
      process.removeResource(this);
      delegate.close();
    }

    @Override
    public void releaseResource(boolean isPowerLoss) {
      try {
        delegate.close();
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }
  }

  private final class ProcessWatcher extends OwnedResource<Watcher> implements Watcher {
    ProcessWatcher(Watcher watcher) {
      super(watcher);
    }

    @Override
    public void addDirectory(String path) throws IOException {
      runHook(Operation.WATCH, path);
      delegate.addDirectory(path);
    }
  }

  private final class ProcessFileHandle extends OwnedResource<FileHandle> implements FileHandle {
    private final String path;

    ProcessFileHandle(String path, FileHandle handle) {
      super(handle);
      this.path = path;
    }

    @Override
    public int readBytes(long position, byte[] buffer, int offset, int length) throws IOException {
      runHook(Operation.READ, path);
      return delegate.readBytes(position, buffer, offset, length);
    }

    @Override
    public void writeBytes(long position, ByteBuffer data) throws IOException {
      runHook(Operation.WRITE, path);
      delegate.writeBytes(position, data);
    }

    @Override
    public void truncateFile(long size) throws IOException {
      runHook(Operation.TRUNCATE, path);
      delegate.truncateFile(size);
    }

    @Override
    public FileStat getStat() throws IOException {
      runHook(Operation.STAT, path);
      return delegate.getStat();
    }

    @Override
    public void setAttributes(long modifiedNanos, Permissions permissions) throws IOException {
      runHook(Operation.SET_ATTRIBUTES, path);
      delegate.setAttributes(modifiedNanos, permissions);
    }

    @Override
    public void syncFile() throws IOException {
      runHook(Operation.SYNC, path);
      delegate.syncFile();
    }
  }
}
