package no.flette.core;

import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.TreeSet;

/** Constructors and conversions shared by the tests. */
final class Fixtures {
  static final FileId NODE = FileId.ofRandom("p", 1);

  private Fixtures() {}

  /** Returns a file whose hash is {@code text}, padded with zeros. */
  static Item createFile(String text) {
    byte[] bytes = text.getBytes(StandardCharsets.UTF_8);
    Hash hash = Hash.readHash(ByteBuffer.wrap(Arrays.copyOf(bytes, Hash.BYTES)));
    ChunkRef chunk = new ChunkRef(new PackRange(new PackId(1, 1), 0, 1), 0, bytes.length, hash);
    return new Item.File(new Content(bytes.length, hash, List.of(chunk), List.of()), 0, false);
  }

  /** Returns the first version of a replica; its author is "d" followed by the replica ID. */
  static Version createVersion(long replicaId, long rank, Item item) {
    return createVersion(new Dot(replicaId, 1), "d" + replicaId, rank, rank, item);
  }

  static Version createVersion(Dot dot, String author, long timeMillis, long rank, Item item) {
    return new Version(dot, author, timeMillis, rank, item, ServerSet.EMPTY, NODE, 0);
  }

  /** Returns a SAVE at the home path of {@code node}, or a REMOVE if {@code item} is null. */
  static NodeOperation createOperation(FileId node, Item item, DotSet base, long wallMillis) {
    Chain chain =
        new Chain(
            Chain.ofLegacyDirectory(PathKeys.getParent(node.homePath())),
            Link.ofNewNode(node, PathKeys.getName(node.homePath())));
    Change change = item == null ? new Change.Remove(false) : new Change.Save(item, wallMillis);
    return new NodeOperation(1, wallMillis, chain, change, base, base, null);
  }

  /**
   * Inverts {@link #createFile}, and appends a nonzero modification time, as in {@code a0@5}. Any
   * other item has the empty text.
   */
  static String getText(Item item) {
    if (!(item instanceof Item.File file)) {
      return "";
    }
    byte[] bytes = file.content().hash().toBytes();
    String text = new String(bytes, 0, (int) item.getFileSize(), StandardCharsets.UTF_8);
    return file.modifiedNanos() == 0 ? text : text + "@" + file.modifiedNanos();
  }

  static <T> T selectRandom(Random random, Collection<T> elements) {
    return List.copyOf(elements).get(random.nextInt(elements.size()));
  }

  static Set<Dot> expandDots(DotSet set) {
    List<Dot> dots = new ArrayList<>();
    for (DotSet.Interval interval : set.listIntervals()) {
      for (long counter = interval.first(); counter <= interval.last(); counter++) {
        dots.add(new Dot(interval.replicaId(), counter));
      }
    }
    return new TreeSet<>(dots);
  }

  static Set<Dot> getDots(Collection<Version> versions) {
    return new TreeSet<>(versions.stream().map(Version::dot).toList());
  }
}
