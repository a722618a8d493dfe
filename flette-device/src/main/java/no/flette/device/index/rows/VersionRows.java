package no.flette.device.index.rows;

import java.io.IOException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import no.flette.core.ChunkRef;
import no.flette.core.Content;
import no.flette.core.Dot;
import no.flette.core.DotSet;
import no.flette.core.FileId;
import no.flette.core.Hash;
import no.flette.core.Item;
import no.flette.core.PackId;
import no.flette.core.PackRange;
import no.flette.core.Permissions;
import no.flette.core.ServerSet;
import no.flette.core.Version;
import no.flette.device.index.store.RowReader;
import no.flette.device.index.store.RowWriter;
import no.flette.grid.format.FormatException;
import no.flette.grid.format.WireTypes;

/** The encoding of versions, nodes and dots. docs/formats/device-state.md has the layout. */
public final class VersionRows {
  private static final int DIRECTORY = 0;
  private static final int SYMLINK = 1;
  private static final int FILE = 2;

  /** The permission bits of an item are above its kind. */
  private static final int KIND_COUNT = 4;

  private static final long MAX_COUNTER = 1L << 62;

  private VersionRows() {}

  public static void writeVersion(RowWriter row, Version version) {
    row.writeShared(
        version,
        () -> {
          writeDot(row, version.dot());
          row.writeText(version.author());
          row.writeNumber(version.timeMillis());
          row.writeSignedNumber(version.rank() - version.timeMillis());
          writeItem(row, version.item());
          writeHolders(row, version.holders());
          writeNode(row, version.node());
          row.writeNumber(version.editCount());
          row.writeList(version.absorbed(), VersionRows::writeNode);
          row.writeOptional(version.resolver(), RowWriter::writeText);
        });
  }

  public static Version readVersion(RowReader row) throws IOException {
    return row.readShared(Version.class, VersionRows::readVersionFields);
  }

  public static void writeDot(RowWriter row, Dot dot) {
    row.writeLong(dot.replicaId());
    row.writeNumber(dot.counter());
  }

  public static Dot readDot(RowReader row) throws FormatException {
    long replicaId = row.readLong();
    return new Dot(
        replicaId, FormatException.checkRange("counter", row.readNumber(), 1, MAX_COUNTER));
  }

  /** Unlike the encodings of the grid, this one allows provisional dots. */
  public static void writeDots(RowWriter row, DotSet dots) {
    row.writeList(
        dots.listIntervals(),
        (_, interval) -> {
          writeDot(row, new Dot(interval.replicaId(), interval.first()));
          row.writeNumber(interval.last() - interval.first());
        });
  }

  public static DotSet readDots(RowReader row) throws IOException {
    List<DotSet.Interval> intervals = row.readList(VersionRows::readInterval);
    return intervals.isEmpty() ? DotSet.EMPTY : DotSet.ofIntervals(intervals);
  }

  public static void writeNode(RowWriter row, FileId node) {
    writeRelativeNode(row, node, row.getRowPath());
  }

  public static FileId readNode(RowReader row) throws IOException {
    return readRelativeNode(row, row.getRowPath());
  }

  /** Omits what the home path of {@code node} shares with {@code referencePath}. */
  static void writeRelativeNode(RowWriter row, FileId node, String referencePath) {
    row.writeShared(
        node,
        () -> {
          row.writeOptional(
              node.homePath().equals(referencePath) ? null : node.homePath(),
              (_, homePath) -> row.writeRelativePath(homePath, referencePath));
          writeDot(row, node.nonce());
        });
  }

  static FileId readRelativeNode(RowReader row, String referencePath) throws IOException {
    return row.readShared(
        FileId.class,
        _ ->
            new FileId(
                row.readNumber() == 0 ? referencePath : row.readRelativePath(referencePath),
                new Dot(row.readLong(), row.readNumber())));
  }

  public static Hash hashNode(FileId node) {
    RowWriter row = new RowWriter();
    writeDot(row, node.nonce());
    row.writeText(node.homePath());
    return Hash.computeHash(row.toBytes());
  }

  /** A bit set takes 4 bytes for 30 servers, and 13 for 100. */
  public static void writeHolders(RowWriter row, ServerSet holders) {
    BitSet bits = new BitSet();
    holders.numbers().forEach(bits::set);
    row.writeBytes(bits.toByteArray());
  }

  public static ServerSet readHolders(RowReader row) throws FormatException {
    BitSet bits = BitSet.valueOf(row.readBytes());
    FormatException.checkRange(
        "highest server number", bits.length() - 1L, -1, WireTypes.MAX_SERVER_NUMBER);
    List<Integer> numbers = new ArrayList<>();
    for (int number = bits.nextSetBit(0); number >= 0; number = bits.nextSetBit(number + 1)) {
      numbers.add(number);
    }
    return new ServerSet(numbers);
  }

  public static void writeItem(RowWriter row, Item item) {
    int permissionFlags = item.permissions().bits() * KIND_COUNT;
    switch (item) {
      case Item.Directory _ -> row.writeNumber(DIRECTORY | permissionFlags);
      case Item.Symlink symlink -> {
        row.writeNumber(SYMLINK);
        row.writeText(symlink.target());
      }
      case Item.File file -> {
        row.writeNumber(FILE | permissionFlags);
        row.writeLong(file.modifiedNanos());
        row.writeShared(file.content(), () -> writeContent(row, file.content()));
      }
    }
  }

  public static Item readItem(RowReader row) throws IOException {
    int flags = row.readInt();
    Permissions permissions = Permissions.of(flags / KIND_COUNT);
    return switch (flags % KIND_COUNT) {
      case DIRECTORY -> new Item.Directory(permissions);
      case SYMLINK -> new Item.Symlink(row.readText());
      case FILE -> {
        long modifiedNanos = row.readLong();
        yield new Item.File(
            row.readShared(Content.class, VersionRows::readContent), modifiedNanos, permissions);
      }
      default -> throw new FormatException("item kind " + flags % KIND_COUNT + " is unknown");
    };
  }

  private static Version readVersionFields(RowReader row) throws IOException {
    Dot dot = readDot(row);
    String author = row.readText();
    long timeMillis = row.readNumber();
    long rank = timeMillis + row.readSignedNumber();
    return new Version(
        dot,
        author,
        timeMillis,
        rank,
        readItem(row),
        readHolders(row),
        readNode(row),
        row.readNumber(),
        row.readList(VersionRows::readNode),
        row.readOptional(RowReader::readText));
  }

  private static DotSet.Interval readInterval(RowReader row) throws FormatException {
    Dot first = readDot(row);
    long span =
        FormatException.checkRange(
            "interval span", row.readNumber(), 0, MAX_COUNTER - first.counter());
    return new DotSet.Interval(first.replicaId(), first.counter(), first.counter() + span);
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

  public static Content readContent(RowReader row) throws FormatException {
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
