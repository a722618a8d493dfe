package no.flette.device.index;

import java.io.IOException;
import java.util.List;
import no.flette.core.Content;
import no.flette.core.DotSet;
import no.flette.core.Item;
import no.flette.core.Permissions;
import no.flette.core.Version;
import no.flette.device.index.LocalFile.Presence;
import no.flette.grid.format.FormatException;
import no.flette.grid.format.WireTypes;
import no.flette.grid.proto.DotSetProto;
import no.flette.platform.fs.FileStat;
import org.jspecify.annotations.Nullable;

/**
 * The encoding of a local file inside an index row. docs/formats/device-state.md has the layout.
 */
final class LocalFileRows {
  // The flags of a local file. They are 0 if there is none.
  private static final int IS_PRESENT = 1;
  private static final int SHOWS_LIVE_VERSION = 1 << 1;
  private static final int HAS_VERSION = 1 << 2;
  private static final int IS_UNPUBLISHED = 1 << 3;
  private static final int HAS_DISK_NAME = 1 << 4;
  private static final int IS_COPY = 1 << 5;
  private static final int IS_INCOMING = 1 << 6;
  private static final int IS_REMOVED = 1 << 7;
  private static final int IS_OUT_OF_SCOPE = 1 << 8;
  private static final int IS_UNSHARED = 1 << 9;
  private static final int IS_DELETE_SETTLED = 1 << 11;
  private static final int HAS_CHOSEN_BASE = 1 << 10;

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

  /** Omits the base and the version if they are those of the only version in {@code live}. */
  static void writeLocal(RowWriter row, @Nullable LocalFile local, List<Version> live) {
    if (local == null) {
      row.writeNumber(0);
      return;
    }
    Version version = local.version();
    LocalFile.Copy copy = local.copy();
    boolean showsLiveVersion =
        version != null
            && live.size() == 1
            && version.dot().equals(live.getFirst().dot())
            && version.item().equals(live.getFirst().item())
            && local.base().equals(DotSet.of(version.dot()));
    row.writeNumber(
        IS_PRESENT
            | (showsLiveVersion ? SHOWS_LIVE_VERSION : version != null ? HAS_VERSION : 0)
            | (local.isUnpublished() ? IS_UNPUBLISHED : 0)
            | (local.isRemoved() ? IS_REMOVED : 0)
            | (local.isDeleteSettled() ? IS_DELETE_SETTLED : 0)
            | (local.presence() == Presence.OUT_OF_SCOPE ? IS_OUT_OF_SCOPE : 0)
            | (local.presence() == Presence.UNSHARED ? IS_UNSHARED : 0)
            | (local.hasChosenBase() && !local.isRemoved() ? HAS_CHOSEN_BASE : 0)
            | (local.diskName() != null ? HAS_DISK_NAME : 0)
            | (copy == null ? 0 : copy.isIncoming() ? IS_COPY | IS_INCOMING : IS_COPY));
    if (!showsLiveVersion) {
      row.writeBytes(WireTypes.toProto(local.base()).toByteArray());
      if (version != null) {
        VersionRows.writeVersion(row, version);
      }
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
    if (local.hasChosenBase()) {
      row.writeBytes(WireTypes.toProto(local.chosenBase()).toByteArray());
    }
    if (local.isDeleteSettled()) {
      row.writeNumber(local.deletedLevels());
    }
  }

  static @Nullable LocalFile readLocal(RowReader row, List<Version> live) throws IOException {
    int flags = row.readInt();
    if (flags == 0) {
      return null;
    }
    Version version;
    DotSet base;
    if ((flags & SHOWS_LIVE_VERSION) != 0) {
      FormatException.checkRange("live version count of the shown path", live.size(), 1, 1);
      version = live.getFirst();
      base = DotSet.of(version.dot());
    } else {
      base = WireTypes.fromProto(DotSetProto.parseFrom(row.readBytes()));
      version = (flags & HAS_VERSION) != 0 ? VersionRows.readVersion(row) : null;
    }
    return new LocalFile(
        (flags & IS_COPY) != 0
            ? new LocalFile.Copy(row.readText(), (flags & IS_INCOMING) != 0)
            : null,
        base,
        version,
        readSnapshot(row, version),
        (flags & HAS_DISK_NAME) != 0 ? row.readText() : null,
        (flags & IS_UNPUBLISHED) != 0,
        (flags & IS_REMOVED) != 0 ? row.readNumber() : 0,
        (flags & (IS_REMOVED | HAS_CHOSEN_BASE)) != 0
            ? WireTypes.fromProto(DotSetProto.parseFrom(row.readBytes()))
            : DotSet.EMPTY,
        (flags & IS_OUT_OF_SCOPE) != 0
            ? Presence.OUT_OF_SCOPE
            : (flags & IS_UNSHARED) != 0 ? Presence.UNSHARED : Presence.IN_SCOPE,
        (flags & IS_DELETE_SETTLED) != 0 ? row.readInt() : 0);
  }

  /** Stores the size, the modification time and the hash relative to those of {@code version}. */
  static void writeSnapshot(RowWriter row, Snapshot snapshot, @Nullable Version version) {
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

  static Snapshot readSnapshot(RowReader row, @Nullable Version version) throws FormatException {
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
        (flags & HAS_HASH) != 0 ? row.readHash() : file.content().hash(),
        (flags & IS_RACY) != 0);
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
