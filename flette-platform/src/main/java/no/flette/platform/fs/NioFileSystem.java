package no.flette.platform.fs;

import static java.nio.file.LinkOption.NOFOLLOW_LINKS;

import java.io.IOException;
import java.nio.file.DirectoryIteratorException;
import java.nio.file.DirectoryNotEmptyException;
import java.nio.file.DirectoryStream;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.InvalidPathException;
import java.nio.file.LinkOption;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import no.flette.core.Permissions;
import no.flette.platform.Scheduler;
import no.flette.platform.fs.FileSystem.OpenMode;
import org.jspecify.annotations.Nullable;

/**
 * A directory tree on macOS or Windows. Before each operation the parent must equal its real path,
 * which excludes links, junctions, short names and other spellings. The check is not atomic with
 * the operation.
 */
final class NioFileSystem implements FileSystem {
  private final Path root;
  private final NioHost host;
  private final AccessTimes accessTimes = new AccessTimes();

  NioFileSystem(Path canonicalRoot, NioHost host) {
    this.root = canonicalRoot;
    this.host = host;
  }

  @Override
  public @Nullable FileStat statPath(String path) throws IOException {
    return findPathProblem(path).isPresent() ? null : statExact(root.resolve(path));
  }

  @Override
  public List<DirectoryEntry> listDirectory(String path) throws IOException {
    List<DirectoryEntry> entries = new ArrayList<>();
    for (Path child : listChildren(resolveDirectory(path))) {
      String name = child.getFileName().toString();
      boolean isValidName =
          findNameProblem(name).isEmpty() && child.equals(child.resolveSibling(name));
      try {
        FileStat stat = host.readStat(root, child);
        entries.add(new DirectoryEntry(name, isValidName ? stat : null, stat.getLastChangeNanos()));
      } catch (IOException e) {
        // A missing entry with a valid name was deleted after it was listed.
        if (!isValidName || !(e instanceof NoSuchFileException)) {
          entries.add(new DirectoryEntry(name, null));
        }
      }
    }
    entries.sort(Comparator.comparing(DirectoryEntry::name));
    return entries;
  }

  @Override
  public FileHandle openFile(String path, OpenMode mode) throws IOException {
    Path file = mode == OpenMode.CREATE_NEW ? resolveEntry(path) : resolveFile(path);
    return mode == OpenMode.READ && AccessTimes.needsAccessTime(file)
        ? host.openKeepingAccessTime(root, file)
        : NioFileHandle.openFile(host, root, file, mode);
  }

  @Override
  public FileHandle openYielding(String path) throws IOException {
    Path file = resolveFile(path);
    return AccessTimes.needsAccessTime(file)
        ? host.openKeepingAccessTime(root, file)
        : host.openYielding(root, file);
  }

  @Override
  public String readSymlink(String path) throws IOException {
    String target = Files.readSymbolicLink(resolveEntry(path)).toString();
    return target.replace(root.getFileSystem().getSeparator(), "/");
  }

  @Override
  public void createSymlink(String path, String target) throws IOException {
    stageSymlink(path, target, path, false);
  }

  @Override
  public void stageSymlink(String path, String target, String finalPath, boolean isKnownDirectory)
      throws IOException {
    PathRules.checkSymlinkTarget(path, target);
    try {
      Path targetPath = root.getFileSystem().getPath(target);
      host.createSymlink(
          resolveEntry(path),
          targetPath,
          () ->
              isKnownDirectory
                  || Files.isDirectory(
                      root.resolve(finalPath).resolveSibling(targetPath).normalize()));
    } catch (InvalidPathException e) {
      throw new FileSystemException(path, target, "invalid link target: " + e.getReason());
    }
  }

  @Override
  public void createDirectory(String path) throws IOException {
    host.createDirectory(resolveEntry(path));
  }

  @Override
  public void renamePath(String source, String target) throws IOException {
    host.renameEntry(resolveEntry(source), resolveEntry(target));
  }

  @Override
  public void replaceFile(String source, String target, String displaced) throws IOException {
    Path sourcePath = resolveEntry(source);
    Path targetPath = resolveEntry(target);
    Path displacedPath = resolveEntry(displaced);
    if (readType(sourcePath) == FileStat.Type.DIRECTORY) {
      throw FileErrors.createIsDirectory(sourcePath.toString());
    }
    if (!Files.notExists(displacedPath, NOFOLLOW_LINKS)) {
      throw new FileAlreadyExistsException(displacedPath.toString(), null, FileErrors.EXISTS);
    }
    host.replaceEntry(sourcePath, targetPath, displacedPath);
  }

  @Override
  public void setOwnerWritable(String path, boolean isWritable) throws IOException {
    host.setOwnerWritable(resolveEntry(path), isWritable);
  }

  @Override
  public void setPermissions(String path, Permissions permissions) throws IOException {
    host.setPermissions(resolveEntry(path), permissions);
  }

  @Override
  public void inheritAccess(String source, String target, Permissions permissions)
      throws IOException {
    Path entry = resolveEntry(source);
    FileStat staged = host.readStat(root, entry);
    if (staged.type() != FileStat.Type.SYMLINK) {
      host.inheritAccess(entry, resolveEntry(target), permissions);
      if (!host.readStat(root, entry).permissions().equals(staged.permissions())) {
        syncPaths(List.of(source));
      }
    }
  }

  @Override
  public void makePrivate(String directory) throws IOException {
    host.makePrivate(resolveDirectory(directory));
  }

  @Override
  public void deleteFile(String path) throws IOException {
    Path file = resolveEntry(path);
    if (readType(file) == FileStat.Type.DIRECTORY) {
      throw FileErrors.createIsDirectory(file.toString());
    }
    host.deleteEntry(file);
  }

  @Override
  public boolean deleteUnlessBusy(String path, FileStat expected) throws IOException {
    return host.deleteUnlessBusy(resolveFile(path), expected);
  }

  @Override
  public void deleteDirectory(String path) throws IOException {
    Path directory = resolveEntry(path);
    if (readType(directory) != FileStat.Type.DIRECTORY) {
      throw FileErrors.createNotDirectory(directory.toString());
    }
    try {
      host.deleteEntry(directory);
    } catch (DirectoryNotEmptyException _) {
      throw FileErrors.createNotEmpty(directory.toString());
    }
  }

  @Override
  public void syncPaths(Collection<String> paths) throws IOException {
    Map<String, IOException> failures = PartialSyncException.collectFailures(paths, this::syncPath);
    if (!paths.isEmpty()) {
      host.flushDeviceCache(root);
    }
    PartialSyncException.throwIfAny(failures);
  }

  @Override
  public WriterState probeWriters(String path) throws IOException {
    Path file = resolveEntry(path);
    FileStat stat = host.readStat(root, file);
    return stat.type() == FileStat.Type.FILE ? host.probeWriters(file, stat) : WriterState.CLOSED;
  }

  @Override
  public boolean isRenameBlocked(String path) throws IOException {
    return host.isRenameBlocked(resolveEntry(path));
  }

  @Override
  public boolean isNetworkDrive() throws IOException {
    return host.isNetworkDrive(root);
  }

  @Override
  public Set<String> selectClosedFiles(Collection<String> paths) throws IOException {
    Map<Path, String> pathsByFile = new HashMap<>();
    for (String path : paths) {
      if (statPath(path) != null) {
        pathsByFile.put(resolveEntry(path), path);
      }
    }
    pathsByFile.keySet().retainAll(host.selectClosedFiles(root, pathsByFile.keySet()));
    return Set.copyOf(pathsByFile.values());
  }

  @Override
  public boolean showsRead(String path) throws IOException {
    return AccessTimes.showsRead(AccessTimes.readAttributes(resolveFile(path)));
  }

  @Override
  public boolean recordsReads(String scratchPath) throws IOException {
    return accessTimes.recordsReads(resolveEntry(scratchPath));
  }

  @Override
  public void createHardLink(String path, String linkPath) throws IOException {
    Files.createLink(resolveEntry(linkPath), resolveFile(path));
  }

  @Override
  public boolean showsReadOfVersion(String path, long assignedNanos, long versionNanos)
      throws IOException {
    return AccessTimes.showsReadOfVersion(
        AccessTimes.readAttributes(resolveFile(path)), assignedNanos, versionNanos);
  }

  @Override
  public Optional<String> findNameProblem(String name) {
    return PathRules.findSyntaxProblem(name).or(() -> host.findNameProblem(name));
  }

  @Override
  public long readAccessMillis(String path) throws IOException {
    return Files.readAttributes(
            resolveEntry(path), BasicFileAttributes.class, LinkOption.NOFOLLOW_LINKS)
        .lastAccessTime()
        .toMillis();
  }

  @Override
  public long readBirthNanos(String path) throws IOException {
    return Files.readAttributes(
            resolveEntry(path), BasicFileAttributes.class, LinkOption.NOFOLLOW_LINKS)
        .creationTime()
        .to(TimeUnit.NANOSECONDS);
  }

  @Override
  public boolean hasRestrictedAccess(String path) throws IOException {
    return host.hasRestrictedAccess(resolveEntry(path));
  }

  @Override
  public boolean hasEqualAccess(String firstPath, String secondPath) throws IOException {
    return host.hasEqualAccess(resolveEntry(firstPath), resolveEntry(secondPath));
  }

  @Override
  public String getRootPath() {
    return root.toString();
  }

  @Override
  public long getUsableBytes() throws IOException {
    return Files.getFileStore(root).getUsableSpace();
  }

  @Override
  public Watcher createWatcher(Scheduler scheduler, Consumer<List<Watcher.Event>> listener) {
    return new RecursiveWatcher(this, root, host, new EventBatcher(scheduler, listener));
  }

  /** Returns the absolute path of an existing directory. */
  Path resolveDirectory(String path) throws IOException {
    Path directory = path.isEmpty() ? root : resolveEntry(path);
    if (readType(directory) != FileStat.Type.DIRECTORY) {
      throw FileErrors.createNotDirectory(directory.toString());
    }
    return directory;
  }

  private void syncPath(String path) throws IOException {
    FileStat stat = statPath(path);
    try {
      if (stat != null
          && (stat.type() == FileStat.Type.FILE || stat.type() == FileStat.Type.DIRECTORY)) {
        host.syncEntry(root.resolve(path), stat);
      }
    } catch (NoSuchFileException _) {
      // Deleted after the stat.
    }
  }

  private Path resolveFile(String path) throws IOException {
    Path file = resolveEntry(path);
    if (readType(file) != FileStat.Type.FILE) {
      throw FileErrors.createNotRegularFile(file.toString());
    }
    return file;
  }

  /** Returns the absolute path of an entry below the root, after checking its ancestors. */
  private Path resolveEntry(String path) throws IOException {
    Optional<String> problem =
        path.isEmpty() ? Optional.of(FileErrors.ROOT_NOT_ALLOWED) : findPathProblem(path);
    if (problem.isPresent()) {
      throw new FileSystemException(path, null, problem.get());
    }
    Path entry = root.resolve(path);
    if (!hasExactParent(entry)) {
      throw FileErrors.createNoParent(entry.toString());
    }
    return entry;
  }

  private Optional<String> findPathProblem(String path) throws IOException {
    return PathRules.splitPath(path).stream()
        .flatMap(name -> host.findNameProblem(name).stream())
        .findFirst();
  }

  private @Nullable FileStat statExact(Path path) throws IOException {
    try {
      FileStat stat = host.readStat(root, path);
      return path.equals(root) || isExact(path, stat) ? stat : null;
    } catch (NoSuchFileException _) {
      return null;
    } catch (IOException e) {
      // NIO has no exception type for an ancestor that is not a directory.
      if (!path.equals(root) && !hasExactParent(path)) {
        return null;
      }
      throw e;
    }
  }

  /** Compares strings, because paths on Windows are equal regardless of case. */
  private boolean isExact(Path path, FileStat stat) throws IOException {
    boolean hasOwnRealPath =
        stat.type() == FileStat.Type.FILE || stat.type() == FileStat.Type.DIRECTORY;
    if (hasOwnRealPath && path.toRealPath().toString().equals(path.toString())) {
      return true;
    }
    // The real path of a hard link can be another name of the file, so only a listing disproves.
    return hasExactParent(path)
        && listChildren(path.resolveSibling("")).stream()
            .anyMatch(child -> child.toString().equals(path.toString()));
  }

  private boolean hasExactParent(Path path) throws IOException {
    return hasType(statExact(path.resolveSibling("")), FileStat.Type.DIRECTORY);
  }

  private FileStat.Type readType(Path path) throws IOException {
    return host.readStat(root, path).type();
  }

  private static boolean hasType(@Nullable FileStat stat, FileStat.Type type) {
    return stat != null && stat.type() == type;
  }

  private static List<Path> listChildren(Path directory) throws IOException {
    List<Path> children = new ArrayList<>();
    try (DirectoryStream<Path> stream = Files.newDirectoryStream(directory)) {
      stream.forEach(children::add);
    } catch (DirectoryIteratorException e) {
      throw new IOException("cannot list " + directory + ": " + e.getMessage(), e);
    }
    return children;
  }
}
