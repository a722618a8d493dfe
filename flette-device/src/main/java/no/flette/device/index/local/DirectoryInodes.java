package no.flette.device.index.local;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import no.flette.core.FileId;
import no.flette.core.PathKeys;
import no.flette.device.index.rows.RowCodec;
import no.flette.device.index.rows.VersionRows;
import no.flette.device.index.store.RowReader;
import no.flette.device.index.store.RowWriter;
import no.flette.device.index.store.Table;
import no.flette.device.index.store.Transactions;
import no.flette.platform.fs.FileStat;
import no.flette.platform.store.KeyValueStore;
import org.jspecify.annotations.Nullable;

/**
 * Finds a local directory by its inode number, so that a rename is recognized before the tree is
 * scanned. A path also keeps its previous inode, because a scan may see its reuse first.
 */
public final class DirectoryInodes {
  /** The directory at {@code path} had the inode when its change time was {@code changeNanos}. */
  public record Directory(String path, long changeNanos, int generation) {
    public boolean isAt(String otherPath, FileStat stat) {
      return path.equals(otherPath) && generation == stat.generation();
    }
  }

  /**
   * What is stored by path.
   *
   * @param generation that of a directory without an inode number
   * @param isWidened see {@link #addWidenedPath}
   * @param origins the nodes of the directory that was renamed over this one, until that is
   *     captured
   */
  private record PathRow(
      long inode, long previousInode, int generation, boolean isWidened, List<FileId> origins) {}

  private final KeyValueStore store;
  private final Transactions transactions;
  private final Map<String, Long> replacementNanosByPath = new HashMap<>();

  private final FormerFiles formerFiles;

  DirectoryInodes(KeyValueStore store, Transactions transactions) {
    this.store = store;
    this.transactions = transactions;
    this.formerFiles = new FormerFiles(store, transactions);
  }

  public @Nullable Directory findDirectory(long inode) {
    byte[] value = store.getValue(Table.DIRECTORY_PATHS.getKey(inode));
    if (value == null) {
      return null;
    }
    RowReader row = new RowReader(value);
    return RowCodec.parseRow(() -> new Directory(row.readText(), row.readLong(), row.readInt()));
  }

  /** Returns whether the path had another inode before. */
  public boolean putDirectory(long inode, Directory directory) {
    List<Long> previous = new ArrayList<>(listInodes(directory.path()));
    boolean isKnown = previous.remove(Long.valueOf(inode));
    previous.stream().skip(1).forEach(this::removeInode);
    RowWriter pathRow = new RowWriter();
    pathRow.writeText(directory.path());
    pathRow.writeLong(directory.changeNanos());
    pathRow.writeNumber(directory.generation());
    store.putValue(Table.DIRECTORY_PATHS.getKey(inode), pathRow.toBytes());
    PathRow row = getRow(directory.path());
    putRow(
        directory.path(),
        new PathRow(
            inode,
            previous.isEmpty() ? 0 : previous.getFirst(),
            0,
            row.isWidened(),
            row.origins()));
    return !isKnown && !previous.isEmpty();
  }

  /** Records the directory with {@code stat} that is about to be installed at {@code path}. */
  public void putStagedDirectory(String path, FileStat stat) {
    if (stat.inode() != 0) {
      putDirectory(stat.inode(), new Directory(path, stat.changeNanos(), stat.generation()));
    }
  }

  /** Records the {@code generation} of a directory that has no inode number. */
  public void putGeneration(String path, int generation) {
    PathRow row = getRow(path);
    if (generation != 0 && generation != row.generation()) {
      putRow(
          path,
          new PathRow(
              row.inode(), row.previousInode(), generation, row.isWidened(), row.origins()));
    }
  }

  /** Returns what {@link #putGeneration} has recorded for {@code path}, or 0. */
  public int getGeneration(String path) {
    return getRow(path).generation();
  }

  public FormerFiles getFormerFiles() {
    return formerFiles;
  }

  /** Returns whether {@code path} is recorded with another directory than that of {@code stat}. */
  public boolean isReplaced(String path, FileStat stat) {
    if (stat.inode() == 0) {
      int generation = getRow(path).generation();
      return generation != 0 && stat.generation() != 0 && generation != stat.generation();
    }
    Directory known = findDirectory(stat.inode());
    return (known == null || !known.isAt(path, stat)) && getRow(path).inode() != 0;
  }

  /** Remembers for this run if {@code path} had another directory than that of {@code stat}. */
  public void recordIfReplaced(String path, FileStat stat) {
    if (isReplaced(path, stat) && stat.changeNanos() > getReplacementNanos(path)) {
      replacementNanosByPath.put(path, stat.changeNanos());
    }
  }

  /** Returns when the directory {@code path} or an ancestor last replaced another; 0 if unknown. */
  public long getReplacementNanos(String path) {
    return path.isEmpty() || replacementNanosByPath.isEmpty()
        ? 0
        : Math.max(
            replacementNanosByPath.getOrDefault(path, 0L),
            getReplacementNanos(PathKeys.getParent(path)));
  }

  /** Records that a readable directory has replaced the owner-only one at {@code path}. */
  public void addWidenedPath(String path) {
    setWidened(path, true);
  }

  /** Returns whether {@link #addWidenedPath} has recorded {@code path} since the last call. */
  public boolean removeWidenedPath(String path) {
    return setWidened(path, false);
  }

  /** Returns the previous value. */
  private boolean setWidened(String path, boolean isWidened) {
    PathRow row = getRow(path);
    if (row.isWidened() != isWidened) {
      putRow(
          path,
          new PathRow(
              row.inode(), row.previousInode(), row.generation(), isWidened, row.origins()));
    }
    return row.isWidened();
  }

  public List<FileId> listOrigins(String path) {
    return getRow(path).origins();
  }

  public void setOrigins(String path, List<FileId> origins) {
    PathRow row = getRow(path);
    if (!row.origins().equals(origins)) {
      putRow(
          path,
          new PathRow(
              row.inode(), row.previousInode(), row.generation(), row.isWidened(), origins));
    }
  }

  public boolean containsPath(String path) {
    return !listInodes(path).isEmpty();
  }

  /** Unlike {@link #containsPath}, also true if another directory has reused the inode since. */
  public boolean hasRecordedInode(String path) {
    return getRow(path).inode() != 0;
  }

  private void removeInode(long inode) {
    store.deleteKey(Table.DIRECTORY_PATHS.getKey(inode));
    transactions.markDirty();
  }

  public void movePath(String sourcePath, String targetPath) {
    for (long inode : listInodes(sourcePath).reversed()) {
      Directory moved = Objects.requireNonNull(findDirectory(inode));
      putDirectory(inode, new Directory(targetPath, moved.changeNanos(), moved.generation()));
    }
  }

  public void removePath(String path) {

    listInodes(path).forEach(this::removeInode);
    store.deleteKey(getKey(path));
  }

  /** Returns the inodes that refer to {@code path}, newest first. */
  private List<Long> listInodes(String path) {
    PathRow row = getRow(path);
    return Stream.of(row.inode(), row.previousInode())
        .filter(inode -> inode != 0)
        .filter(inode ->
            findDirectory(inode) instanceof Directory(String other, _, _) && other.equals(path))
        .toList();
  }

  private PathRow getRow(String path) {
    byte[] value = store.getValue(getKey(path));
    if (value == null) {
      return new PathRow(0, 0, 0, false, List.of());
    }
    RowReader row = new RowReader(value, path);
    return RowCodec.parseRow(() -> {
      long inode = row.readNumber();
      long previousInode = row.readNumber();
      int generation = row.hasRemaining() ? row.readInt() : 0;
      boolean isWidened = row.hasRemaining() && row.readNumber() != 0;
      List<FileId> origins = new ArrayList<>(0);
      while (row.hasRemaining()) {
        origins.add(VersionRows.readNode(row));
      }
      return new PathRow(inode, previousInode, generation, isWidened, origins);
    });
  }

  private void putRow(String path, PathRow row) {
    RowWriter writer = new RowWriter(path);
    writer.writeNumber(row.inode());
    writer.writeNumber(row.previousInode());
    if (row.generation() != 0 || row.isWidened() || !row.origins().isEmpty()) {
      writer.writeNumber(row.generation());
      writer.writeNumber(row.isWidened() ? 1 : 0);
      row.origins().forEach(node -> VersionRows.writeNode(writer, node));
    }
    store.putValue(getKey(path), writer.toBytes());
    transactions.markDirty();
  }

  /** A scan visits these keys in order, which the store serves much faster than random ones. */
  private static byte[] getKey(String path) {
    return Table.DIRECTORY_INODES.getKey(path);
  }
}
