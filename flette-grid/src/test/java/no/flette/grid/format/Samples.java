package no.flette.grid.format;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import no.flette.core.Chain;
import no.flette.core.Change;
import no.flette.core.CheckpointEntry;
import no.flette.core.ChunkRef;
import no.flette.core.Content;
import no.flette.core.Dot;
import no.flette.core.DotSet;
import no.flette.core.FileId;
import no.flette.core.FolderState;
import no.flette.core.Hash;
import no.flette.core.Item;
import no.flette.core.KeptSave;
import no.flette.core.Lineage;
import no.flette.core.Link;
import no.flette.core.LiveRecord;
import no.flette.core.LogRecord;
import no.flette.core.ModeCounts;
import no.flette.core.NodeOperation;
import no.flette.core.NodeState;
import no.flette.core.PackId;
import no.flette.core.PackRange;
import no.flette.core.PathState;
import no.flette.core.RecordId;
import no.flette.core.RecordSealer;
import no.flette.core.Segment;
import no.flette.core.ServerSet;
import no.flette.core.Version;

/** Valid values with realistic field widths. */
public final class Samples {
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

  /** Returns the first SAVE at {@code path}, or a REMOVE if {@code item} is null. */
  public static LogRecord createRecord(String path, Item item) {
    return sealRecord(path, item, DotSet.EMPTY, PathState.EMPTY, DotSet.EMPTY, TIME_MILLIS);
  }

  /** Returns the record that replaces {@code base} in the {@code state} of {@code path}. */
  public static LogRecord sealRecord(
      String path, Item item, DotSet base, PathState state, DotSet knowledge, long timeMillis) {
    FolderState folder =
        new FolderState() {
          @Override
          public DotSet getKnowledge() {
            return knowledge;
          }

          @Override
          public PathState getHomeState(String homePath) {
            return state;
          }

          @Override
          public List<NodeState> listNodes(String shownPath) {
            return NodeState.listNodes(state.live(), _ -> false);
          }
        };
    Change change = item == null ? new Change.Remove(false) : new Change.Save(item, timeMillis);
    return RecordSealer.sealOperation(
        folder,
        new NodeOperation(1, timeMillis, createChain(path), change, base, base, null),
        timeMillis);
  }

  /** Each node's ID depends only on its path. */
  static Chain createChain(String path) {
    int index = path.lastIndexOf('/');
    FileId node = FileId.ofRandom(path, path.hashCode() * 0x9e3779b97f4a7c15L);
    return new Chain(
        index < 0 ? null : createChain(path.substring(0, index)),
        Link.ofNewNode(node, path.substring(index + 1)));
  }

  static LiveRecord createLiveRecord(Dot dot, String path, Item item, ServerSet holders) {
    return new LiveRecord(
        dot, "d002", TIME_MILLIS, holders, createChain(path), new Change.Save(item, TIME_MILLIS));
  }

  /** Returns a record of each kind, with every field set. All have the home path {@code a/b}. */
  static List<LogRecord> listRecordsOfAllKinds() {
    DotSet dots = DotSet.ofRange(3, 1, 2);
    FileId node = new FileId("a/b", new Dot(-4, 9));
    List<FileId> nodes = List.of(FileId.ofRandom("x", -1), FileId.ofLegacyDirectory("y/z"));
    Chain chain =
        new Chain(createChain("c/d"), new Link(node, "e", 4, -5, new ModeCounts(1, 2, 3), nodes));
    Version kept =
        new Version(
            new Dot(3, 1),
            "Åse",
            -5,
            Long.MAX_VALUE,
            createSmallFile(1),
            ServerSet.EMPTY,
            node,
            7,
            nodes,
            "d004");
    Lineage lineage =
        new Lineage(
            node.nonce(), "c/d/e", new Dot(1, 2), new KeptSave("d", 3, new Dot(4, 5), true));
    return Stream.of(
            new Change.Save(
                createSmallFile(2), 2, 3, dots, nodes, new Change.Save.Origin("d005", 1), lineage),
            new Change.Save(new Item.Directory(), 2, 0, DotSet.EMPTY, List.of(), Lineage.NONE),
            new Change.Keep(
                kept, nodes, List.of(new RecordId(nodes.getLast(), new Dot(3, 2))), dots),
            new Change.Attribute(new Dot(5, 6), -7),
            Change.Attribute.CHMOD,
            new Change.Location("d", 2, 1, dots, 8),
            new Change.Remove(true, 9),
            new Change.Collect())
        .map(
            change -> new LogRecord(chain, change, 1, false, dots, dots, DotSet.EMPTY, dots, "f/g"))
        .toList();
  }

  /** Returns the live ones of {@link #listRecordsOfAllKinds}, with dots of the replica 7. */
  static CheckpointEntry createEntryOfAllKinds() {
    List<LiveRecord> live = new ArrayList<>();
    for (LogRecord record : listRecordsOfAllKinds()) {
      if (record.change().canBeLive()) {
        live.add(
            new LiveRecord(
                new Dot(7, live.size() + 1), "Åse", -5, HOLDERS, record.chain(), record.change()));
      }
    }
    return new CheckpointEntry("a/b", new PathState(live, DotSet.EMPTY));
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
