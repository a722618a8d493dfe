package no.flette.device.index.local;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import no.flette.core.PathKeys;
import no.flette.device.index.rows.RowCodec;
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

  private final KeyValueStore store;
  private final Transactions transactions;
  private final Map<String, Long> replacementNanosByPath = new HashMap<>();
  private final Set<String> widenedPaths = new HashSet<>();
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
    RowWriter inodeRow = new RowWriter();
    inodeRow.writeNumber(inode);
    inodeRow.writeNumber(previous.isEmpty() ? 0 : previous.getFirst());
    store.putValue(getKey(directory.path()), inodeRow.toBytes());
    transactions.markDirty();
    return !isKnown && !previous.isEmpty();
  }

  public FormerFiles getFormerFiles() {
    return formerFiles;
  }

  /** Returns whether {@code path} is recorded with another directory than that of {@code stat}. */
  public boolean isReplaced(String path, FileStat stat) {
    Directory known = findDirectory(stat.inode());
    return stat.inode() != 0 && (known == null || !known.isAt(path, stat)) && containsPath(path);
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
    widenedPaths.add(path);
  }

  /** Returns whether {@link #addWidenedPath} has recorded {@code path} since the last call. */
  public boolean removeWidenedPath(String path) {
    return widenedPaths.remove(path);
  }

  public boolean containsPath(String path) {
    return !listInodes(path).isEmpty();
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
    widenedPaths.remove(path);
    listInodes(path).forEach(this::removeInode);
    store.deleteKey(getKey(path));
  }

  /** Returns the inodes that refer to {@code path}, newest first. */
  private List<Long> listInodes(String path) {
    byte[] value = store.getValue(getKey(path));
    if (value == null) {
      return List.of();
    }
    RowReader row = new RowReader(value);
    return RowCodec.parseRow(() -> List.of(row.readNumber(), row.readNumber())).stream()
        .filter(inode ->
            findDirectory(inode) instanceof Directory(String other, _, _) && other.equals(path))
        .toList();
  }

  /** A scan visits these keys in order, which the store serves much faster than random ones. */
  private static byte[] getKey(String path) {
    return Table.DIRECTORY_INODES.getKey(path);
  }
}
