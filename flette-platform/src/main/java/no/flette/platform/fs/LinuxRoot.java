package no.flette.platform.fs;

import java.io.IOException;
import java.nio.file.FileSystemException;
import no.flette.core.PathKeys;
import org.jspecify.annotations.Nullable;

/** The canonical root path of a Linux tree, and the cached properties of its mount. */
final class LinuxRoot {
  /**
   * The mount that holds the root directory.
   *
   * @param canFoldNames whether a lookup can match another spelling in any directory
   */
  record Mount(long mountId, long device, Statfs type, boolean canFoldNames) {
    /** A Btrfs subvolume differs only in its device. On overlayfs, so does an ordinary file. */
    boolean containsEntry(Statx entry) {
      return entry.mountId() == mountId
          && (entry.device() == device || entry.getType() != FileStat.Type.DIRECTORY);
    }
  }

  private final String rootPath;
  private volatile @Nullable Mount cachedMount;
  private volatile @Nullable InotifyReadMonitor readMonitor;

  LinuxRoot(String rootPath) {
    this.rootPath = rootPath;
  }

  /** Validates a relative path and returns its absolute form. */
  String resolvePath(String path) throws FileSystemException {
    return PathRules.checkPath(path).isEmpty() ? rootPath : rootPath + "/" + path;
  }

  Descriptor openPath(String path, int flags) throws IOException {
    String absolutePath = resolvePath(path);
    Descriptor descriptor = openIfPresent(path, flags);
    if (descriptor != null) {
      return descriptor;
    }
    // One error number covers a wrong type of an ancestor, which means missing, and of the entry.
    if (!path.isEmpty()) {
      openParent(path).close();
    }
    return Descriptor.openPath(absolutePath, flags);
  }

  @Nullable Descriptor openIfPresent(String path, int flags) throws IOException {
    String absolutePath = resolvePath(path);
    if (flags == Descriptor.LIST_FLAGS || flags == Descriptor.LOOKUP_FLAGS) {
      // The monitor opens directories itself, under a lock that its events need.
      return Descriptor.openIfPresent(absolutePath, flags);
    }
    return this.<@Nullable Descriptor>runOwnCall(
        ReadMonitor.Kind.OPENED, path, () -> Descriptor.openIfPresent(absolutePath, flags));
  }

  void setReadMonitor(InotifyReadMonitor monitor) {
    readMonitor = monitor;
  }

  /** Hides the event that {@code call} causes from the read monitor. */
  <T extends @Nullable Object> T runOwnCall(
      ReadMonitor.Kind kind, String path, InotifyReadMonitor.OwnCall<T> call) throws IOException {
    InotifyReadMonitor monitor = readMonitor;
    return monitor == null
        ? call.execute()
        : monitor.runOwnCall(new ReadMonitor.Event(kind, path), call);
  }

  /** Validates the path of an entry below the root, and returns its parent's absolute path. */
  String resolveParent(String path) throws FileSystemException {
    if (PathRules.checkPath(path).isEmpty()) {
      throw new FileSystemException(rootPath, null, FileErrors.ROOT_NOT_ALLOWED);
    }
    String parent = PathKeys.getParent(path);
    return parent.isEmpty() ? rootPath : rootPath + "/" + parent;
  }

  Descriptor openParent(String path) throws IOException {
    Descriptor parent = Descriptor.openIfPresent(resolveParent(path), Descriptor.LOOKUP_FLAGS);
    if (parent == null) {
      throw FileErrors.createNoParent(resolvePath(path));
    }
    return parent;
  }

  /** Returns the entry without checking its spelling, or null. */
  @Nullable Statx statEntry(String path) throws IOException {
    if (path.isEmpty()) {
      return Statx.readPath(rootPath);
    }
    try (var parent = Descriptor.openIfPresent(resolveParent(path), Descriptor.LOOKUP_FLAGS)) {
      return parent == null ? null : parent.statChild(PathKeys.getName(path));
    }
  }

  /** Returns the root's mount. Reads it again if the cached one does not hold {@code entry}. */
  Mount getMount(Statx entry) throws IOException {
    Mount mount = cachedMount;
    return mount != null && mount.containsEntry(entry) ? mount : readMount();
  }

  /** Returns the root's mount as last seen. */
  Mount getMount() throws IOException {
    Mount mount = cachedMount;
    return mount != null ? mount : readMount();
  }

  FileStat toFileStat(Statx entry) throws IOException {
    return entry.toFileStat(!getMount(entry).containsEntry(entry));
  }

  private Mount readMount() throws IOException {
    try (Descriptor directory = Descriptor.openPath(rootPath, Descriptor.LIST_FLAGS)) {
      Statx stat = directory.getStat();
      Statfs type = Statfs.readDescriptor(directory);
      boolean canFoldNames = !type.isNative() || directory.hasCasefoldFlag();
      var mount = new Mount(stat.mountId(), stat.device(), type, canFoldNames);
      cachedMount = mount;
      return mount;
    }
  }

  String getPath() {
    return rootPath;
  }
}
