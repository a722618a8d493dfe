package no.flette.device.index;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import no.flette.core.Content;
import no.flette.core.DotSet;
import no.flette.core.Item;
import no.flette.core.PathState;
import no.flette.core.Version;
import no.flette.device.proto.EntryProto;
import no.flette.device.proto.IntentProto;
import no.flette.device.proto.LocalFileProto;
import no.flette.device.proto.SnapshotProto;
import no.flette.device.proto.SpooledFileProto;
import no.flette.grid.format.FormatException;
import no.flette.grid.format.VersionCodec;
import no.flette.grid.format.WireTypes;
import no.flette.grid.proto.VersionProto;
import no.flette.platform.fs.FileStat;
import org.jspecify.annotations.Nullable;

/** Converts index rows to and from bytes. */
final class RowCodec {
  /** Parses a stored row. */
  interface Parser<T> {
    T parse() throws IOException;
  }

  private RowCodec() {}

  /**
   * Runs {@code parser}. A row that does not parse means a damaged index, which stops the device.
   */
  static <T> T parseRow(Parser<T> parser) {
    try {
      return parser.parse();
    } catch (IOException e) {
      throw new UncheckedIOException(
          "the folder index is damaged; remove the state directory to rebuild it", e);
    }
  }

  static byte[] encodeEntry(Entry entry, PendingSets pendingSets) {
    EntryProto.Builder proto =
        EntryProto.newBuilder()
            .setChildCount(entry.childCount())
            .addAllCopyPaths(entry.copyPaths());
    for (Version version : entry.getLive()) {
      proto.addLive(VersionCodec.toProto(version));
    }
    if (!entry.state().pending().isEmpty()) {
      proto.setPendingSetId(WireTypes.toProto(pendingSets.computeId(entry.state().pending())));
    }
    if (entry.local() != null) {
      proto.setLocal(encodeLocal(entry.local(), entry.getLive()));
    }
    return proto.build().toByteArray();
  }

  static Entry decodeEntry(String path, byte[] bytes, PendingSets pendingSets) throws IOException {
    EntryProto proto = EntryProto.parseFrom(bytes);
    List<Version> live = new ArrayList<>(proto.getLiveCount());
    for (VersionProto version : proto.getLiveList()) {
      live.add(VersionCodec.fromProto(version));
    }
    DotSet pending =
        proto.getPendingSetId().isEmpty()
            ? DotSet.EMPTY
            : pendingSets.getDots(WireTypes.toHash(proto.getPendingSetId()));
    return new Entry(
        path,
        new PathState(List.copyOf(live), pending),
        proto.getChildCount(),
        proto.hasLocal() ? decodeLocal(proto.getLocal(), live) : null,
        List.copyOf(proto.getCopyPathsList()));
  }

  static byte[] encodeIntent(Intent intent) {
    IntentProto.Builder proto =
        IntentProto.newBuilder()
            .setPath(intent.path())
            .setDiskPath(intent.diskPath())
            .setStagedPath(intent.stagedPath());
    if (intent.previous() != null) {
      proto.setPrevious(encodeLocal(intent.previous(), List.of()));
    }
    if (intent.next() != null) {
      proto.setNext(encodeLocal(intent.next(), List.of()));
    }
    return proto.build().toByteArray();
  }

  static Intent decodeIntent(IntentProto proto) throws IOException {
    return new Intent(
        proto.getPath(),
        proto.getDiskPath(),
        proto.getStagedPath(),
        proto.hasPrevious() ? decodeLocal(proto.getPrevious(), List.of()) : null,
        proto.hasNext() ? decodeLocal(proto.getNext(), List.of()) : null);
  }

  static byte[] encodeSpooled(SpooledFile file) {
    SpooledFileProto.Builder proto =
        SpooledFileProto.newBuilder()
            .setPath(file.path())
            .setSpoolPath(file.spoolPath())
            .setSnapshot(encodeSnapshot(file.snapshot(), null))
            .setDiskName(Objects.requireNonNullElse(file.diskName(), ""));
    if (file.rescuedBase() != null) {
      proto.setRescuedBase(WireTypes.toProto(file.rescuedBase()));
    }
    return proto.build().toByteArray();
  }

  static SpooledFile decodeSpooled(long sequence, byte[] bytes) throws IOException {
    SpooledFileProto proto = SpooledFileProto.parseFrom(bytes);
    return new SpooledFile(
        sequence,
        proto.getPath(),
        proto.getSpoolPath(),
        decodeSnapshot(proto.getSnapshot(), null),
        toNullIfEmpty(proto.getDiskName()),
        proto.hasRescuedBase() ? WireTypes.fromProto(proto.getRescuedBase()) : null);
  }

  private static LocalFileProto encodeLocal(LocalFile local, List<Version> live) {
    Version version = local.version();
    LocalFileProto.Builder proto =
        LocalFileProto.newBuilder()
            .setSnapshot(encodeSnapshot(local.snapshot(), version))
            .setDiskName(Objects.requireNonNullElse(local.diskName(), ""))
            .setIsUnpublished(local.isUnpublished());
    if (version != null
        && live.size() == 1
        && version.dot().equals(live.getFirst().dot())
        && local.base().equals(DotSet.of(version.dot()))) {
      proto.setShowsLiveVersion(true);
    } else {
      proto.setBase(WireTypes.toProto(local.base()));
      if (version != null) {
        proto.setVersion(VersionCodec.toProto(version));
      }
    }
    if (local.copy() != null) {
      proto.setOwnerPath(local.copy().ownerPath()).setIsIncoming(local.copy().isIncoming());
    }
    return proto.build();
  }

  private static LocalFile decodeLocal(LocalFileProto proto, List<Version> live)
      throws IOException {
    Version version;
    DotSet base;
    if (proto.getShowsLiveVersion()) {
      FormatException.checkRange("live version count of the shown path", live.size(), 1, 1);
      version = live.getFirst();
      base = DotSet.of(version.dot());
    } else {
      version = proto.hasVersion() ? VersionCodec.fromProto(proto.getVersion()) : null;
      base = WireTypes.fromProto(proto.getBase());
    }
    LocalFile.Copy copy =
        proto.getOwnerPath().isEmpty()
            ? null
            : new LocalFile.Copy(proto.getOwnerPath(), proto.getIsIncoming());
    return new LocalFile(
        copy,
        base,
        version,
        decodeSnapshot(proto.getSnapshot(), version),
        toNullIfEmpty(proto.getDiskName()),
        proto.getIsUnpublished());
  }

  private static SnapshotProto encodeSnapshot(Snapshot snapshot, @Nullable Version version) {
    FileStat stat = snapshot.stat();
    Item.File file = getFile(version);
    SnapshotProto.Builder proto =
        SnapshotProto.newBuilder()
            .setType(
                switch (stat.type()) {
                  case FILE -> SnapshotProto.Type.FILE;
                  case DIRECTORY -> SnapshotProto.Type.DIRECTORY;
                  case SYMLINK -> SnapshotProto.Type.SYMLINK;
                  case OTHER ->
                      throw new IllegalArgumentException("special files are never indexed");
                })
            .setSizeDelta(stat.size() - file.content().size())
            .setModifiedDeltaNanos(stat.modifiedNanos() - file.modifiedNanos())
            .setChangeNanos(stat.changeNanos())
            .setInode(stat.inode())
            .setIsExecutable(stat.isExecutable())
            .setIsRacy(snapshot.isRacy());
    if (!snapshot.hash().equals(file.content().hash())) {
      proto.setHash(WireTypes.toProto(snapshot.hash()));
    }
    return proto.build();
  }

  private static Snapshot decodeSnapshot(SnapshotProto proto, @Nullable Version version)
      throws IOException {
    Item.File file = getFile(version);
    FileStat.Type type =
        switch (proto.getType()) {
          case FILE -> FileStat.Type.FILE;
          case DIRECTORY -> FileStat.Type.DIRECTORY;
          case SYMLINK -> FileStat.Type.SYMLINK;
          case UNRECOGNIZED -> throw new IOException("unknown file type " + proto.getTypeValue());
        };
    FileStat stat =
        new FileStat(
            type,
            proto.getSizeDelta() + file.content().size(),
            proto.getModifiedDeltaNanos() + file.modifiedNanos(),
            proto.getChangeNanos(),
            proto.getInode(),
            proto.getIsExecutable(),
            false);
    return new Snapshot(
        stat,
        proto.getHash().isEmpty() ? file.content().hash() : WireTypes.toHash(proto.getHash()),
        proto.getIsRacy());
  }

  /** Returns the values that a snapshot is stored relative to. */
  private static Item.File getFile(@Nullable Version version) {
    return version != null && version.item() instanceof Item.File file
        ? file
        : new Item.File(Content.EMPTY, 0, false);
  }

  private static @Nullable String toNullIfEmpty(String text) {
    return text.isEmpty() ? null : text;
  }
}
