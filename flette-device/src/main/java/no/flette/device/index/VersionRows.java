package no.flette.device.index;

import com.google.protobuf.UnsafeByteOperations;
import java.io.IOException;
import java.util.List;
import java.util.Objects;
import no.flette.core.ChunkRef;
import no.flette.core.Content;
import no.flette.core.Dot;
import no.flette.core.Hash;
import no.flette.core.Item;
import no.flette.core.KeptSave;
import no.flette.core.Lineage;
import no.flette.core.PackId;
import no.flette.core.PackRange;
import no.flette.core.Permissions;
import no.flette.core.Version;
import no.flette.grid.format.FormatException;
import no.flette.grid.format.WireTypes;
import no.flette.grid.proto.DotSetProto;
import org.jspecify.annotations.Nullable;

/** The encoding of a version inside an index row. docs/formats/device-state.md has the layout. */
final class VersionRows {
  private static final int DIRECTORY = 0;
  private static final int SYMLINK = 1;
  private static final int FILE = 2;
  private static final int EXECUTABLE_FILE = 3;

  private static final int LOCATION = 32;
  private static final int MODIFIED_TIME = 33;

  /** Precedes the kind of a version that is not the creation of a file at the row's path. */
  private static final int LINEAGE = 34;

  /** Replaces {@link #LINEAGE} if a kept save follows its fields. */
  private static final int KEPT_LINEAGE = 35;

  /** Replaces {@link #KEPT_LINEAGE} if the kept save is a choice. */
  private static final int CHOICE_LINEAGE = 36;

  // Flags above the kind.
  private static final int IS_OWNER_ONLY = 1 << 2;
  private static final int IS_READ_ONLY = 1 << 3;

  private VersionRows() {}

  static void writeVersions(RowWriter row, List<Version> versions) {
    row.writeNumber(versions.size());
    versions.forEach(version -> writeVersion(row, version));
  }

  static List<Version> readVersions(RowReader row) throws IOException {
    Version[] versions = new Version[row.readCount()];
    for (int index = 0; index < versions.length; index++) {
      versions[index] = readVersion(row);
    }
    return List.of(versions);
  }

  static void writeVersion(RowWriter row, Version version) {
    writeDot(row, version.dot());
    row.writeText(version.author());
    row.writeNumber(version.timeMillis());
    row.writeSignedNumber(version.rank() - version.timeMillis());
    row.writeBytes(WireTypes.toProto(version.holders()).toByteArray());
    Permissions permissions = version.item().permissions();
    int flags =
        (permissions.isOwnerOnly() ? IS_OWNER_ONLY : 0)
            | (permissions.isReadOnly() ? IS_READ_ONLY : 0);
    if (!version.lineage().equals(Lineage.NONE) || version.homePath() != null) {
      KeptSave kept = version.lineage().keptSave();
      row.writeNumber(kept == null ? LINEAGE : kept.isChoice() ? CHOICE_LINEAGE : KEPT_LINEAGE);
      writeLineage(row, version);
    }
    switch (version.item()) {
      case Item.Location location -> {
        row.writeNumber(LOCATION);
        row.writePath(location.sourcePath());
        row.writeNumber(location.renameCount());
        row.writeNumber(location.depth());
        row.writeBytes(WireTypes.toProto(location.shownDots()).toByteArray());
      }
      case Item.ModifiedTime time -> {
        row.writeNumber(MODIFIED_TIME);
        writeDot(row, time.versionDot());
        row.writeLong(time.modifiedNanos());
      }
      case Item.Directory _ -> row.writeNumber(DIRECTORY | flags);
      case Item.Symlink symlink -> {
        row.writeNumber(SYMLINK);
        row.writeText(symlink.target());
      }
      case Item.File file -> {
        row.writeNumber((permissions.isExecutable() ? EXECUTABLE_FILE : FILE) | flags);
        row.writeLong(file.modifiedNanos());
        writeContent(row, file.content());
      }
    }
  }

  static Version readVersion(RowReader row) throws IOException {
    Dot dot = readDot(row);
    String author = row.readText();
    long timeMillis = row.readNumber();
    long rank = timeMillis + row.readSignedNumber();
    var holders = WireTypes.toServerSet(UnsafeByteOperations.unsafeWrap(row.readBytes()));
    int kind = row.readInt();
    if (kind != LINEAGE && kind != KEPT_LINEAGE && kind != CHOICE_LINEAGE) {
      return new Version(dot, author, timeMillis, rank, readItem(row, kind), holders);
    }
    Dot creationDot = readOptionalDot(row);
    String writtenPath = readOptionalPath(row);
    Dot originalDot = readOptionalDot(row);
    String homePath = readOptionalPath(row);
    KeptSave keptSave =
        kind != LINEAGE
            ? new KeptSave(
                row.readText(),
                row.readSignedNumber(),
                readOptionalDot(row),
                kind == CHOICE_LINEAGE)
            : null;
    Lineage lineage = Lineage.of(creationDot, writtenPath, originalDot, keptSave);
    return new Version(
        dot, author, timeMillis, rank, readItem(row, row.readInt()), holders, lineage, homePath);
  }

  private static void writeLineage(RowWriter row, Version version) {
    writeOptionalDot(row, version.lineage().creationDot());
    row.writePath(version.lineage().getWrittenPath(""));
    writeOptionalDot(row, version.lineage().originalDot());
    row.writePath(Objects.requireNonNullElse(version.homePath(), ""));
    KeptSave keptSave = version.lineage().keptSave();
    if (keptSave != null) {
      row.writeText(keptSave.author());
      row.writeSignedNumber(keptSave.timeMillis());
      writeOptionalDot(row, keptSave.replacedDot());
    }
  }

  private static void writeOptionalDot(RowWriter row, @Nullable Dot dot) {
    row.writeNumber(dot == null ? 0 : 1);
    if (dot != null) {
      writeDot(row, dot);
    }
  }

  private static @Nullable Dot readOptionalDot(RowReader row) throws FormatException {
    return row.readNumber() == 0 ? null : readDot(row);
  }

  private static @Nullable String readOptionalPath(RowReader row) throws FormatException {
    String path = row.readPath();
    return path.isEmpty() ? null : path;
  }

  static void writeDot(RowWriter row, Dot dot) {
    row.writeLong(dot.replicaId());
    row.writeNumber(dot.counter());
  }

  static Dot readDot(RowReader row) throws FormatException {
    return WireTypes.toDot(row.readLong(), row.readNumber());
  }

  private static Item readItem(RowReader row, int flags) throws IOException {
    int kind = flags & ~(IS_OWNER_ONLY | IS_READ_ONLY);
    Permissions permissions =
        Permissions.of(
            kind == EXECUTABLE_FILE, (flags & IS_OWNER_ONLY) != 0, (flags & IS_READ_ONLY) != 0);
    return switch (kind) {
      case DIRECTORY -> new Item.Directory(permissions);
      case SYMLINK -> new Item.Symlink(row.readText());
      case FILE, EXECUTABLE_FILE -> {
        long modifiedNanos = row.readLong();
        yield new Item.File(readContent(row), modifiedNanos, permissions);
      }
      case LOCATION ->
          new Item.Location(
              row.readPath(),
              row.readInt(),
              row.readInt(),
              WireTypes.fromProto(DotSetProto.parseFrom(row.readBytes())));
      case MODIFIED_TIME -> new Item.ModifiedTime(readDot(row), row.readLong());
      default -> throw new FormatException("item kind " + kind + " is unknown");
    };
  }

  private static void writeContent(RowWriter row, Content content) {
    row.writeNumber(content.chunks().size());
    for (ChunkRef chunk : content.chunks()) {
      writeRange(row, chunk.range());
      row.writeNumber(chunk.keyEpoch());
      row.writeNumber(chunk.size());
      row.writeHash(chunk.hash());
    }
    row.writeNumber(content.manifestRanges().size());
    content.manifestRanges().forEach(range -> writeRange(row, range));
    if (content.hash().equals(getDefaultHash(content.chunks()))
        && content.size() == getDefaultSize(content.chunks())) {
      row.writeNumber(0);
    } else {
      row.writeNumber(content.size() + 1);
      row.writeHash(content.hash());
    }
  }

  private static Content readContent(RowReader row) throws FormatException {
    ChunkRef[] chunkArray = new ChunkRef[row.readCount()];
    for (int index = 0; index < chunkArray.length; index++) {
      chunkArray[index] =
          new ChunkRef(readRange(row), row.readInt(), row.readInt(), row.readHash());
    }
    PackRange[] ranges = new PackRange[row.readCount()];
    for (int index = 0; index < ranges.length; index++) {
      ranges[index] = readRange(row);
    }
    List<ChunkRef> chunks = List.of(chunkArray);
    long sizePlusOne = row.readNumber();
    return sizePlusOne == 0
        ? new Content(getDefaultSize(chunks), getDefaultHash(chunks), chunks, List.of(ranges))
        : new Content(sizePlusOne - 1, row.readHash(), chunks, List.of(ranges));
  }

  private static long getDefaultSize(List<ChunkRef> chunks) {
    return chunks.isEmpty() ? 0 : chunks.getFirst().size();
  }

  private static Hash getDefaultHash(List<ChunkRef> chunks) {
    return chunks.isEmpty() ? Content.EMPTY.hash() : chunks.getFirst().hash();
  }

  private static void writeRange(RowWriter row, PackRange range) {
    row.writeLong(range.packId().high());
    row.writeLong(range.packId().low());
    row.writeNumber(range.offset());
    row.writeNumber(range.length());
  }

  private static PackRange readRange(RowReader row) throws FormatException {
    return new PackRange(new PackId(row.readLong(), row.readLong()), row.readInt(), row.readInt());
  }
}
