package no.flette.device.index;

import com.google.protobuf.UnsafeByteOperations;
import java.util.List;
import no.flette.core.ChunkRef;
import no.flette.core.Content;
import no.flette.core.Dot;
import no.flette.core.Hash;
import no.flette.core.Item;
import no.flette.core.PackId;
import no.flette.core.PackRange;
import no.flette.core.Version;
import no.flette.grid.format.FormatException;
import no.flette.grid.format.WireTypes;

/** The encoding of a version inside an index row. docs/formats/device-state.md has the layout. */
final class VersionRows {
  private static final int DIRECTORY = 0;
  private static final int SYMLINK = 1;
  private static final int FILE = 2;
  private static final int EXECUTABLE_FILE = 3;

  private VersionRows() {}

  static void writeVersion(RowWriter row, Version version) {
    row.writeLong(version.dot().replicaId());
    row.writeNumber(version.dot().counter());
    row.writeText(version.author());
    row.writeNumber(version.timeMillis());
    row.writeSignedNumber(version.rank() - version.timeMillis());
    row.writeBytes(WireTypes.toProto(version.holders()).toByteArray());
    switch (version.item()) {
      case Item.Directory _ -> row.writeNumber(DIRECTORY);
      case Item.Symlink symlink -> {
        row.writeNumber(SYMLINK);
        row.writeText(symlink.target());
      }
      case Item.File file -> {
        row.writeNumber(file.isExecutable() ? EXECUTABLE_FILE : FILE);
        row.writeLong(file.modifiedNanos());
        writeContent(row, file.content());
      }
    }
  }

  static Version readVersion(RowReader row) throws FormatException {
    Dot dot = WireTypes.toDot(row.readLong(), row.readNumber());
    String author = row.readText();
    long timeMillis = row.readNumber();
    long rank = timeMillis + row.readSignedNumber();
    var holders = WireTypes.toServerSet(UnsafeByteOperations.unsafeWrap(row.readBytes()));
    return new Version(dot, author, timeMillis, rank, readItem(row), holders);
  }

  private static Item readItem(RowReader row) throws FormatException {
    int kind = row.readInt();
    return switch (kind) {
      case DIRECTORY -> new Item.Directory();
      case SYMLINK -> new Item.Symlink(row.readText());
      case FILE, EXECUTABLE_FILE -> {
        long modifiedNanos = row.readLong();
        yield new Item.File(readContent(row), modifiedNanos, kind == EXECUTABLE_FILE);
      }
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
