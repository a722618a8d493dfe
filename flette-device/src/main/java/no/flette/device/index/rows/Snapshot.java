package no.flette.device.index.rows;

import java.nio.charset.StandardCharsets;
import java.util.List;
import no.flette.core.Hash;
import no.flette.core.Item;
import no.flette.core.PathKeys;
import no.flette.core.Permissions;
import no.flette.core.Version;
import no.flette.platform.fs.FileStat;
import org.jspecify.annotations.Nullable;

/**
 * An observation of a directory entry.
 *
 * @param hash identifies the content: see {@link #getHash(Item)}
 * @param isRacy whether the content could change without a change of {@code stat}
 */
public record Snapshot(FileStat stat, Hash hash, boolean isRacy) {
  public static final Hash DIRECTORY_HASH = Hash.computeHash(new byte[0]);

  /** The precisions of NTFS, utimes, java.io.File, exFAT, tar, and zip or FAT. */
  private static final List<Long> TIMESTAMP_PRECISIONS_NANOS =
      List.of(100L, 1_000L, 1_000_000L, 10_000_000L, 1_000_000_000L, 2_000_000_000L);

  /** The index does not store the link count. */
  public Snapshot {
    stat = stat.withoutLinks();
  }

  /** Returns the snapshot of a directory, whose other metadata is not synced. */
  public static Snapshot ofDirectory(Permissions permissions) {
    return new Snapshot(
        new FileStat(FileStat.Type.DIRECTORY, 0, 0, 0, 0, permissions, false),
        DIRECTORY_HASH,
        false);
  }

  /** Returns what an install of {@code item} leaves, as far as the item determines that. */
  public static Snapshot ofItem(Item item) {
    Item.File file = item instanceof Item.File regular ? regular : null;
    return new Snapshot(
        new FileStat(
            getType(item),
            file == null ? 0 : file.content().size(),
            file == null ? 0 : file.modifiedNanos(),
            0,
            0,
            item.permissions(),
            false),
        getHash(item),
        false);
  }

  public static Hash getHash(Item item) {
    return switch (item) {
      case Item.File file -> file.content().hash();
      case Item.Symlink symlink -> hashSymlink(symlink.target());
      case Item.Directory _ -> DIRECTORY_HASH;
    };
  }

  /** Each device spells a relative {@code target} as it spells the names in it. */
  public static Hash hashSymlink(String target) {
    String key = target.startsWith("/") ? target : PathKeys.normalizePath(target);
    return Hash.computeHash(key.getBytes(StandardCharsets.UTF_8));
  }

  public static FileStat.Type getType(Item item) {
    return switch (item) {
      case Item.File _ -> FileStat.Type.FILE;
      case Item.Symlink _ -> FileStat.Type.SYMLINK;
      case Item.Directory _ -> FileStat.Type.DIRECTORY;
    };
  }

  public boolean isDirectory() {
    return stat.type() == FileStat.Type.DIRECTORY;
  }

  public boolean isFile() {
    return stat.type() == FileStat.Type.FILE;
  }

  public boolean hasContentOf(Item item) {
    return stat.type() == getType(item) && hash.equals(getHash(item));
  }

  public boolean hasContentOf(Snapshot other) {
    return stat.type() == other.stat.type() && hash.equals(other.hash);
  }

  /**
   * Returns whether {@code current} has the same synced attributes. A restored backup or a copied
   * disk may have rounded the modification time, which must not count as an edit.
   */
  public boolean hasAttributesOf(FileStat current) {
    if (isDirectory()) {
      return stat.permissions().matchesRecorded(current.permissions());
    }
    return current.permissions().bits() == (stat.permissions().bits() & Permissions.ALL_BITS)
        && hasModifiedTime(current, stat.modifiedNanos());
  }

  /** Returns whether {@code current} has the time {@code modifiedNanos}, exact or rounded. */
  public static boolean hasModifiedTime(FileStat current, long modifiedNanos) {
    long differenceNanos = Math.abs(current.modifiedNanos() - modifiedNanos);
    return differenceNanos == 0
        || TIMESTAMP_PRECISIONS_NANOS.stream()
            .anyMatch(precision ->
                differenceNanos < precision && current.modifiedNanos() % precision == 0);
  }

  /** Returns whether {@code current} shows no sign of a change since this observation. */
  public boolean matchesStat(FileStat current) {
    return matchesStatExceptChangeTime(current)
        && (isDirectory() || current.changeNanos() == stat.changeNanos());
  }

  /** The rename or removal of another hard link sets only the change time. */
  public boolean matchesStatExceptChangeTime(FileStat current) {
    if (current.type() != stat.type()
        || !stat.permissions().matchesRecorded(current.permissions())) {
      return false;
    }
    return isDirectory()
        || (current.size() == stat.size()
            && current.modifiedNanos() == stat.modifiedNanos()
            && current.inode() == stat.inode());
  }

  /**
   * Like {@link #matchesStat}, without the inode and the ctime, which also change without an edit.
   */
  public boolean hasSizeAndTimeOf(FileStat current) {
    return current.type() == stat.type()
        && (isDirectory()
            || (current.size() == stat.size() && current.modifiedNanos() == stat.modifiedNanos()));
  }

  /** Returns whether {@code current} proves that the content is unchanged. */
  public boolean isCurrent(FileStat current) {
    // A directory has no change time that would reveal a later change of unrecorded permissions.
    return !isRacy && matchesStat(current) && !(isDirectory() && stat.permissions().isPartial());
  }

  /**
   * Returns the permissions to publish for an entry that showed {@code version} and has changed.
   */
  public Permissions derivePermissions(@Nullable Version version, FileStat current) {
    return version == null || current.type() != getType(version.item())
        ? current.permissions()
        : version.item().permissions().applyChange(stat.permissions(), current.permissions());
  }

  public Snapshot withPermissions(Permissions permissions) {
    return new Snapshot(stat.withPermissions(permissions), hash, isRacy);
  }

  public Snapshot markRacy() {
    return new Snapshot(stat, hash, !isDirectory());
  }

  /** Also identifies a file that was written in place, if {@code current} has a generation. */
  public boolean hasInodeOf(FileStat current) {
    return current.inode() != 0
        && current.inode() == stat.inode()
        && current.generation() != 0
        && current.generation() == stat.generation();
  }

  /** Compares the metadata that a rename preserves. */
  public boolean isSameFile(FileStat current) {
    return current.type() == stat.type()
        && current.inode() == stat.inode()
        && current.size() == stat.size()
        && current.modifiedNanos() == stat.modifiedNanos();
  }
}
