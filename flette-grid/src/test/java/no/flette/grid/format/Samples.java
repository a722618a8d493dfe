package no.flette.grid.format;

import java.nio.ByteBuffer;
import java.util.List;
import java.util.stream.IntStream;
import no.flette.core.ChunkRef;
import no.flette.core.Content;
import no.flette.core.Dot;
import no.flette.core.DotSet;
import no.flette.core.Hash;
import no.flette.core.Item;
import no.flette.core.LogRecord;
import no.flette.core.PackId;
import no.flette.core.PackRange;
import no.flette.core.Segment;
import no.flette.core.ServerSet;

/** Valid values with realistic field widths. */
final class Samples {
  static final long TIME_MILLIS = 1_799_316_900_000L;
  static final PackId PACK_ID = new PackId(-2, 3);
  static final ServerSet HOLDERS = new ServerSet(List.of(0, 1, 5, 9, 17, 29, 127, 128, 200, 254));

  private Samples() {}

  static ChunkRef createChunk(int index, int size) {
    Hash hash = Hash.computeHash(ByteBuffer.allocate(Integer.BYTES).putInt(index).array());
    return new ChunkRef(new PackRange(PACK_ID, index * 1400, size / 3 + 10), 1, size, hash);
  }

  static Item createFile(Content content) {
    return new Item.File(content, TIME_MILLIS * 1_000_000, false);
  }

  static Item createSmallFile(int index) {
    ChunkRef chunk = createChunk(index, 4096);
    return createFile(new Content(chunk.size(), chunk.hash(), List.of(chunk), List.of()));
  }

  static List<Item> listItems() {
    Hash hash = Hash.computeHash(new byte[] {1});
    int chunkBytes = Content.MAX_CHUNK_BYTES;
    List<ChunkRef> chunks = List.of(createChunk(1, chunkBytes), createChunk(2, 5));
    return List.of(
        createSmallFile(1),
        new Item.File(Content.EMPTY, -1, true),
        createFile(new Content(chunkBytes + 5L, hash, chunks, List.of())),
        createFile(
            new Content(
                5L << 30,
                hash,
                List.of(createChunk(3, 70_000)),
                List.of(new PackRange(PACK_ID, 0, 1 << 22)))),
        new Item.Directory(),
        new Item.Symlink("../Målestokk"));
  }

  static LogRecord createRecord(String path, Item item) {
    return new LogRecord(path, item, TIME_MILLIS, TIME_MILLIS, DotSet.EMPTY, DotSet.EMPTY);
  }

  static Segment createImportSegment(Dot firstDot, DotSet context, int recordCount) {
    return new Segment(
        firstDot,
        context,
        IntStream.range(0, recordCount)
            .mapToObj(
                i -> createRecord("import/d" + i / 25 + "/f" + i + ".dwg", createSmallFile(i)))
            .toList());
  }

  /** Decodes a segment that has no base vector. */
  static Segment decodeSegment(byte[] bytes) throws FormatException {
    return SegmentCodec.decodeSegment(SegmentCodec.parseSegment(bytes), DotSet.EMPTY).toSegment();
  }
}
