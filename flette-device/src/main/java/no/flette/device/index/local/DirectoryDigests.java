package no.flette.device.index.local;

import java.nio.ByteBuffer;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import no.flette.core.PathKeys;
import no.flette.core.Permissions;
import no.flette.device.index.rows.LocalFile;
import no.flette.device.index.store.Table;
import no.flette.platform.fs.FileStat;
import no.flette.platform.store.KeyValueStore;
import org.jspecify.annotations.Nullable;

/**
 * For each directory, the sum of the hashes of its local children. A scan that computes the same
 * sum from the disk need not read their rows. See journal/restart.md.
 */
public final class DirectoryDigests {
  private final KeyValueStore store;
  private final Map<String, Long> unflushedDeltas = new LinkedHashMap<>();

  public DirectoryDigests(KeyValueStore store) {
    this.store = store;
  }

  /**
   * Hashes a name and the fields that {@code Snapshot#matchesStat} compares. Each step is a
   * bijection, so a change of one field always changes the hash.
   */
  public static long hashChild(String diskName, FileStat stat) {
    long hash = diskName.length();
    for (int index = 0; index < diskName.length(); index++) {
      hash = mixField(hash, diskName.charAt(index));
    }
    hash = mixField(hash, encodeType(stat));
    if (stat.type() == FileStat.Type.DIRECTORY) {
      return hash;
    }
    hash = mixField(hash, stat.size());
    hash = mixField(hash, stat.modifiedNanos());
    hash = mixField(hash, stat.changeNanos());
    return mixField(hash, stat.inode());
  }

  public long getDigest(String directory) {
    byte[] value = store.getValue(Table.DIRECTORY_DIGESTS.getKey(directory));
    return (value == null ? 0 : ByteBuffer.wrap(value).getLong())
        + unflushedDeltas.getOrDefault(directory, 0L);
  }

  public void replaceLocal(String path, @Nullable LocalFile before, @Nullable LocalFile after) {
    long delta = hashLocal(path, after) - hashLocal(path, before);
    if (delta != 0) {
      unflushedDeltas.merge(PathKeys.getParent(path), delta, Long::sum);
    }
  }

  public void flushDeltas() {
    for (String directory : unflushedDeltas.keySet()) {
      byte[] key = Table.DIRECTORY_DIGESTS.getKey(directory);
      long digest = getDigest(directory);
      if (digest == 0) {
        store.deleteKey(key);
      } else {
        store.putValue(key, ByteBuffer.allocate(Long.BYTES).putLong(digest).array());
      }
    }
    unflushedDeltas.clear();
  }

  /** A file that every scan must nominate gets a hash that differs from its hash on disk. */
  private static long hashLocal(String path, @Nullable LocalFile local) {
    if (local == null) {
      return 0;
    }
    String diskName = Objects.requireNonNullElse(local.diskName(), PathKeys.getName(path));
    long hash = hashChild(diskName, local.snapshot().stat());
    return local.isUnpublished()
            || local.isRemoved()
            || local.presence() != LocalFile.Presence.IN_SCOPE
            || local.snapshot().isRacy()
        ? mixField(hash, 1)
        : hash;
  }

  private static int encodeType(FileStat stat) {
    Permissions permissions = stat.permissions();
    int flags = (permissions.isOwnerOnly() ? 8 : 0) | (permissions.isReadOnly() ? 16 : 0);
    return switch (stat.type()) {
      case FILE -> flags | (permissions.isExecutable() ? 2 : 1);
      case DIRECTORY -> flags | (stat.isMountPoint() ? 4 : 3);
      case SYMLINK -> 5;
      case OTHER -> 6;
    };
  }

  /** Applies the finalizer of SplitMix64 to the sum. */
  private static long mixField(long hash, long field) {
    long bits = hash + field;
    bits = (bits ^ (bits >>> 30)) * 0xbf58476d1ce4e5b9L;
    bits = (bits ^ (bits >>> 27)) * 0x94d049bb133111ebL;
    return bits ^ (bits >>> 31);
  }
}
