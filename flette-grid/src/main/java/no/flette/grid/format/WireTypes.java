package no.flette.grid.format;

import static no.flette.grid.format.FormatException.checkRange;

import com.google.protobuf.ByteString;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import no.flette.core.ChunkRef;
import no.flette.core.Content;
import no.flette.core.Dot;
import no.flette.core.DotSet;
import no.flette.core.Hash;
import no.flette.core.PackId;
import no.flette.core.PackRange;
import no.flette.core.PathKeys;
import no.flette.core.ServerSet;
import no.flette.grid.proto.ChunkProto;
import no.flette.grid.proto.DotSetProto;
import no.flette.grid.proto.RangeProto;

/** Converts core value types to and from protobuf. Conversions from protobuf validate. */
public final class WireTypes {
  /** Low enough that the sum of two counters does not overflow. */
  public static final long MAX_COUNTER = 1L << 61;

  /** At about 11 bytes each, these fit in a {@link BaseVector}. */
  public static final int MAX_INTERVAL_COUNT = 1 << 21;

  public static final int MAX_SERVER_NUMBER = 254;

  private static final int PACK_ID_BYTES = 2 * Long.BYTES;

  private WireTypes() {}

  public static DotSetProto toProto(DotSet dots) {
    DotSetProto.Builder proto = DotSetProto.newBuilder();
    for (DotSet.Interval interval : dots.listIntervals()) {
      proto
          .addReplicaIds(interval.replicaId())
          .addSkippedCounts(interval.first() - 1)
          .addLengths(interval.last() - interval.first() + 1);
    }
    return proto.build();
  }

  public static RangeProto toProto(PackRange range) {
    return RangeProto.newBuilder()
        .setPackId(toProto(range.packId()))
        .setOffset(range.offset())
        .setLength(range.length())
        .build();
  }

  public static ChunkProto toProto(ChunkRef chunk) {
    return ChunkProto.newBuilder()
        .setRange(toProto(chunk.range()))
        .setKeyEpoch(chunk.keyEpoch())
        .setSize(chunk.size())
        .setHash(toProto(chunk.hash()))
        .build();
  }

  public static ByteString toProto(Hash hash) {
    return ByteString.copyFrom(hash.toBytes());
  }

  public static ByteString toProto(PackId packId) {
    return ByteString.copyFrom(
        ByteBuffer.allocate(PACK_ID_BYTES).putLong(packId.high()).putLong(packId.low()).array());
  }

  public static ByteString toProto(ServerSet servers) {
    byte[] bytes = new byte[servers.numbers().size()];
    for (int i = 0; i < bytes.length; i++) {
      bytes[i] = servers.numbers().get(i).byteValue();
    }
    return ByteString.copyFrom(bytes);
  }

  public static List<RangeProto> toRangeProtos(Collection<PackRange> ranges) {
    return ranges.stream().map(WireTypes::toProto).toList();
  }

  public static List<ChunkProto> toChunkProtos(Collection<ChunkRef> chunks) {
    return chunks.stream().map(WireTypes::toProto).toList();
  }

  public static DotSet fromProto(DotSetProto proto) throws FormatException {
    int count = proto.getReplicaIdsCount();
    checkRange("dot set interval count", count, 0, MAX_INTERVAL_COUNT);
    checkRange("size of dot set skipped_counts", proto.getSkippedCountsCount(), count, count);
    checkRange("size of dot set lengths", proto.getLengthsCount(), count, count);
    if (count == 0) {
      return DotSet.EMPTY;
    }
    List<DotSet.Interval> intervals = new ArrayList<>(count);
    for (int i = 0; i < count; i++) {
      long skipped = checkRange("skipped count", proto.getSkippedCounts(i), 0, MAX_COUNTER - 1);
      long length = checkRange("interval length", proto.getLengths(i), 1, MAX_COUNTER - skipped);
      intervals.add(new DotSet.Interval(proto.getReplicaIds(i), skipped + 1, skipped + length));
    }
    return DotSet.ofIntervals(intervals);
  }

  public static PackRange fromProto(RangeProto proto) throws FormatException {
    checkRange("range offset", proto.getOffset(), 0, Integer.MAX_VALUE - 1);
    checkRange("range length", proto.getLength(), 1, Integer.MAX_VALUE - proto.getOffset());
    return new PackRange(toPackId(proto.getPackId()), proto.getOffset(), proto.getLength());
  }

  public static ChunkRef fromProto(ChunkProto proto) throws FormatException {
    checkRange("chunk key_epoch", proto.getKeyEpoch(), 0, Integer.MAX_VALUE);
    checkRange("chunk size", proto.getSize(), 0, Content.MAX_CHUNK_BYTES);
    return new ChunkRef(
        fromProto(proto.getRange()), proto.getKeyEpoch(), proto.getSize(), toHash(proto.getHash()));
  }

  public static List<PackRange> fromRangeProtos(List<RangeProto> protos) throws FormatException {
    PackRange[] ranges = new PackRange[protos.size()];
    for (int i = 0; i < ranges.length; i++) {
      ranges[i] = fromProto(protos.get(i));
    }
    return List.of(ranges);
  }

  public static List<ChunkRef> fromChunkProtos(List<ChunkProto> protos) throws FormatException {
    ChunkRef[] chunks = new ChunkRef[protos.size()];
    for (int i = 0; i < chunks.length; i++) {
      chunks[i] = fromProto(protos.get(i));
    }
    return List.of(chunks);
  }

  public static Dot toDot(long replicaId, long counter) throws FormatException {
    return new Dot(replicaId, checkRange("dot counter", counter, 1, MAX_COUNTER));
  }

  /** Returns {@code path} if it is a valid path key. */
  public static String checkPath(String fieldName, String path) throws FormatException {
    Optional<String> problem = PathKeys.findProblem(path);
    if (problem.isPresent()) {
      throw new FormatException(fieldName + ": " + problem.get());
    }
    return path;
  }

  public static Hash toHash(ByteString bytes) throws FormatException {
    checkRange("hash length", bytes.size(), Hash.BYTES, Hash.BYTES);
    return Hash.readHash(bytes.asReadOnlyByteBuffer());
  }

  public static PackId toPackId(ByteString bytes) throws FormatException {
    checkRange("pack ID length", bytes.size(), PACK_ID_BYTES, PACK_ID_BYTES);
    ByteBuffer buffer = bytes.asReadOnlyByteBuffer();
    return new PackId(buffer.getLong(), buffer.getLong());
  }

  public static ServerSet toServerSet(ByteString bytes) throws FormatException {
    checkRange("server count", bytes.size(), 0, MAX_SERVER_NUMBER + 1);
    List<Integer> numbers = new ArrayList<>(bytes.size());
    for (int i = 0; i < bytes.size(); i++) {
      int number = Byte.toUnsignedInt(bytes.byteAt(i));
      checkRange("server number", number, 0, MAX_SERVER_NUMBER);
      numbers.add(number);
    }
    ServerSet servers = new ServerSet(numbers);
    if (servers.numbers().size() != numbers.size()) {
      throw new FormatException("server set " + numbers + " has a duplicate number");
    }
    return servers;
  }
}
