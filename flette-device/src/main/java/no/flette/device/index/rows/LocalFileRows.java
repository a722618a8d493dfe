package no.flette.device.index.rows;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import no.flette.core.Content;
import no.flette.core.Hash;
import no.flette.core.Item;
import no.flette.core.PathView;
import no.flette.core.Permissions;
import no.flette.core.Version;
import no.flette.device.index.rows.LocalFile.Presence;
import no.flette.device.index.store.RowReader;
import no.flette.device.index.store.RowWriter;
import no.flette.grid.format.FormatException;
import no.flette.platform.fs.FileStat;
import org.jspecify.annotations.Nullable;

/**
 * The encoding of a local file inside an index row. docs/formats/device-state.md has the layout.
 */
public final class LocalFileRows {
  // The flags of a local file. They are 0 if there is none.
  private static final int IS_PRESENT = 1;
  private static final int HAS_OWN_VIEW = 1 << 1;
  private static final int HAS_FIRST_VERSION = 1 << 2;
  private static final int IS_UNPUBLISHED = 1 << 3;
  private static final int HAS_DISK_NAME = 1 << 4;
  private static final int IS_COPY = 1 << 5;
  private static final int IS_INCOMING = 1 << 6;
  private static final int IS_REMOVED = 1 << 7;
  private static final int IS_OUT_OF_SCOPE = 1 << 8;
  private static final int HAS_OWN_VERSION = 1 << 9;
  private static final int HAS_LATER_HASHES = 1 << 10;

  // The flags of a snapshot, above the index of its type.
  private static final int IS_EXECUTABLE = 1 << 2;
  private static final int IS_RACY = 1 << 3;
  private static final int HAS_HASH = 1 << 4;
  private static final int HAS_ALL_PERMISSIONS = 1 << 5;
  private static final int IS_OWNER_ONLY = 1 << 6;
  private static final int IS_READ_ONLY = 1 << 7;
  private static final int HAS_GENERATION = 1 << 8;

  /** Special files are never indexed. */
  private static final List<FileStat.Type> TYPES =
      List.of(FileStat.Type.FILE, FileStat.Type.DIRECTORY, FileStat.Type.SYMLINK);

  private static final Item.File NO_FILE = new Item.File(Content.EMPTY, 0, false);

  private LocalFileRows() {}

  /** Omits the view if it is {@code entryView}, and the version if it is the view's first. */
  public static void writeLocal(RowWriter row, @Nullable LocalFile local, PathView entryView) {
    if (local == null) {
      row.writeNumber(0);
      return;
    }
    Version version = local.version();
    LocalFile.Copy copy = local.copy();
    List<Hash> laterHashes = local.removal().laterHashes();
    boolean hasOwnView = !local.view().equals(entryView);
    boolean hasFirstVersion = version != null && local.view().listVersions().indexOf(version) == 0;
    row.writeNumber(
        IS_PRESENT
            | (hasOwnView ? HAS_OWN_VIEW : 0)
            | (hasFirstVersion ? HAS_FIRST_VERSION : version != null ? HAS_OWN_VERSION : 0)
            | (local.isUnpublished() ? IS_UNPUBLISHED : 0)
            | (local.isRemoved() ? IS_REMOVED : 0)
            | (laterHashes.isEmpty() ? 0 : HAS_LATER_HASHES)
            | (local.presence() == Presence.OUT_OF_SCOPE ? IS_OUT_OF_SCOPE : 0)
            | (local.diskName() != null ? HAS_DISK_NAME : 0)
            | (copy == null ? 0 : copy.isIncoming() ? IS_COPY | IS_INCOMING : IS_COPY));
    if (hasOwnView) {
      ViewRows.writeView(row, local.view());
    }
    if (version != null && !hasFirstVersion) {
      VersionRows.writeVersion(row, version);
    }
    if (copy != null) {
      row.writeText(copy.ownerPath());
    }
    writeSnapshot(row, local.snapshot(), version);
    if (local.diskName() != null) {
      row.writeText(local.diskName());
    }
    if (local.isRemoved()) {
      row.writeNumber(local.removedMillis());
    }
    if (!laterHashes.isEmpty()) {
      row.writeNumber(laterHashes.size());
      laterHashes.forEach(row::writeHash);
    }
  }

  public static @Nullable LocalFile readLocal(RowReader row, PathView entryView)
      throws IOException {
    int flags = row.readInt();
    if (flags == 0) {
      return null;
    }
    PathView view = (flags & HAS_OWN_VIEW) != 0 ? ViewRows.readView(row) : entryView;
    Version version = null;
    if ((flags & HAS_FIRST_VERSION) != 0) {
      List<Version> versions = view.listVersions();
      FormatException.checkRange(
          "version count of the view", versions.size(), 1, Integer.MAX_VALUE);
      version = versions.getFirst();
    } else if ((flags & HAS_OWN_VERSION) != 0) {
      version = VersionRows.readVersion(row);
    }
    return new LocalFile(
        (flags & IS_COPY) != 0
            ? new LocalFile.Copy(row.readText(), (flags & IS_INCOMING) != 0)
            : null,
        view,
        version,
        readSnapshot(row, version),
        (flags & HAS_DISK_NAME) != 0 ? row.readText() : null,
        (flags & IS_UNPUBLISHED) != 0,
        (flags & IS_OUT_OF_SCOPE) != 0 ? Presence.OUT_OF_SCOPE : Presence.IN_SCOPE,
        (flags & (IS_REMOVED | HAS_LATER_HASHES)) != 0
            ? readRemoval(row, flags)
            : LocalFile.Removal.NONE);
  }

  private static LocalFile.Removal readRemoval(RowReader row, int flags) throws FormatException {
    long timeMillis = (flags & IS_REMOVED) != 0 ? row.readNumber() : 0;
    int hashCount = (flags & HAS_LATER_HASHES) != 0 ? row.readInt() : 0;
    List<Hash> laterHashes = new ArrayList<>();
    while (laterHashes.size() < hashCount) {
      laterHashes.add(row.readHash());
    }
    return new LocalFile.Removal(timeMillis, List.copyOf(laterHashes));
  }

  /** Stores the size, the modification time and the hash relative to those of {@code version}. */
  public static void writeSnapshot(RowWriter row, Snapshot snapshot, @Nullable Version version) {
    FileStat stat = snapshot.stat();
    if (!TYPES.contains(stat.type())) {
      throw new IllegalArgumentException("a file of type " + stat.type() + " is never indexed");
    }
    Item.File file = getFile(version);
    boolean hasHash = !snapshot.hash().equals(file.content().hash());
    row.writeNumber(
        TYPES.indexOf(stat.type())
            | encodePermissions(stat.permissions())
            | (snapshot.isRacy() ? IS_RACY : 0)
            | (hasHash ? HAS_HASH : 0)
            | (stat.generation() != 0 ? HAS_GENERATION : 0));
    row.writeSignedNumber(stat.size() - file.content().size());
    row.writeSignedNumber(stat.modifiedNanos() - file.modifiedNanos());
    row.writeLong(stat.changeNanos());
    row.writeNumber(stat.inode());
    if (stat.generation() != 0) {
      row.writeNumber(stat.generation());
    }
    if (hasHash) {
      row.writeHash(snapshot.hash());
    }
  }

  public static Snapshot readSnapshot(RowReader row, @Nullable Version version)
      throws FormatException {
    int flags = row.readInt();
    int typeIndex = flags % IS_EXECUTABLE;
    FormatException.checkRange("file type", typeIndex, 0, TYPES.size() - 1);
    Item.File file = getFile(version);
    FileStat stat =
        new FileStat(
            TYPES.get(typeIndex),
            row.readSignedNumber() + file.content().size(),
            row.readSignedNumber() + file.modifiedNanos(),
            row.readLong(),
            row.readNumber(),
            decodePermissions(flags),
            false,
            1,
            (flags & HAS_GENERATION) != 0 ? row.readInt() : 0);
    return new Snapshot(
        stat,
        (flags & HAS_HASH) != 0 ? convertHash(row.readHash(), version) : file.content().hash(),
        (flags & IS_RACY) != 0);
  }

  /** Earlier releases have hashed the target of a link without normalizing it. */
  private static Hash convertHash(Hash stored, @Nullable Version version) {
    return version != null
            && version.item() instanceof Item.Symlink(String target)
            && stored.equals(Hash.computeHash(target.getBytes(StandardCharsets.UTF_8)))
        ? Snapshot.hashSymlink(target)
        : stored;
  }

  private static Item.File getFile(@Nullable Version version) {
    return version != null && version.item() instanceof Item.File file ? file : NO_FILE;
  }

  private static int encodePermissions(Permissions permissions) {
    return (permissions.isExecutable() ? IS_EXECUTABLE : 0)
        | (permissions.isOwnerOnly() ? IS_OWNER_ONLY : 0)
        | (permissions.isReadOnly() ? IS_READ_ONLY : 0)
        | (permissions.isPartial() ? 0 : HAS_ALL_PERMISSIONS);
  }

  private static Permissions decodePermissions(int flags) {
    return Permissions.of(
        ((flags & IS_EXECUTABLE) != 0 ? Permissions.EXECUTABLE : 0)
            | ((flags & IS_OWNER_ONLY) != 0 ? Permissions.OWNER_ONLY : 0)
            | ((flags & IS_READ_ONLY) != 0 ? Permissions.READ_ONLY : 0)
            | ((flags & HAS_ALL_PERMISSIONS) != 0 ? 0 : Permissions.PARTIAL));
  }
}
