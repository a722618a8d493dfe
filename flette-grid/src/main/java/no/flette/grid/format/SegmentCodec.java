package no.flette.grid.format;

import static no.flette.grid.format.FormatException.checkRange;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import no.flette.core.ChunkRef;
import no.flette.core.Dot;
import no.flette.core.DotSet;
import no.flette.core.Item;
import no.flette.core.Lineage;
import no.flette.core.LogRecord;
import no.flette.core.PathKeys;
import no.flette.core.Segment;
import no.flette.grid.proto.RecordProto;
import no.flette.grid.proto.SegmentProto;

/** Encodes the plaintext body of a segment. */
public final class SegmentCodec {
  public static final int MAX_ENCODED_BYTES = 64 << 20;

  private static final int LEGACY_FORMAT_VERSION = 1;
  private static final Envelope ENVELOPE = new Envelope("segment", 2, MAX_ENCODED_BYTES);

  private SegmentCodec() {}

  /** A segment whose frame is verified and whose base vector is not read yet. */
  public record Parsed(SegmentProto proto, List<ChunkRef> baseChunks, boolean isLegacy) {}

  /** Encodes {@code segment} with its whole context. */
  public static byte[] encodeSegment(Segment segment) {
    return encodeSegment(segment, BaseVector.NONE);
  }

  /**
   * Returns the encoding of {@code segment}, verified by decoding it: a committed segment is
   * immutable, so one that readers reject would be a permanent gap in the log.
   *
   * @throws IllegalArgumentException if {@link #decodeSegment} would not return an equal segment
   */
  public static byte[] encodeSegment(Segment segment, BaseVector base) {
    SegmentProto.Builder proto =
        ContextCodec.encodeContext(segment.context(), base).toBuilder()
            .setReplicaId(segment.firstDot().replicaId())
            .setFirstCounter(segment.firstDot().counter());
    long previousMillis = 0;
    for (LogRecord record : segment.records()) {
      proto.addRecords(encodeRecord(record, previousMillis));
      previousMillis = record.timeMillis();
    }
    byte[] bytes = ENVELOPE.wrapMessage(proto.build());
    try {
      if (!decodeSegment(parseSegment(bytes), base.dots()).toSegment().equals(segment)) {
        throw new FormatException("a path or symlink target is not valid Unicode");
      }
    } catch (FormatException e) {
      throw new IllegalArgumentException(
          "segment " + segment.firstDot() + " is invalid: " + e.getMessage(), e);
    }
    return bytes;
  }

  public static Parsed parseSegment(byte[] bytes) throws FormatException {
    SegmentProto proto = ENVELOPE.unwrapMessage(bytes, SegmentProto.parser());
    checkRange(
        "base vector chunk count", proto.getBaseVectorCount(), 0, BaseVector.MAX_CHUNK_COUNT);
    return new Parsed(
        proto,
        WireTypes.fromChunkProtos(proto.getBaseVectorList()),
        Envelope.getFormatVersion(bytes) == LEGACY_FORMAT_VERSION);
  }

  /** Decodes a segment whose base vector has the dots {@code base}. */
  public static FactoredSegment decodeSegment(Parsed parsed, DotSet base) throws FormatException {
    SegmentProto proto = parsed.proto();
    int recordCount = proto.getRecordsCount();
    checkRange("segment record count", recordCount, 1, Segment.MAX_RECORD_COUNT);
    Dot firstDot = WireTypes.toDot(proto.getReplicaId(), proto.getFirstCounter());
    checkRange("last counter", firstDot.counter() + recordCount - 1, 1, WireTypes.MAX_COUNTER);
    List<LogRecord> records = new ArrayList<>(recordCount);

    long previousMillis = 0;
    for (RecordProto recordProto : proto.getRecordsList()) {
      Optional<String> problem = PathKeys.findProblem(recordProto.getPath());
      if (problem.isPresent()) {
        throw new FormatException("record " + records.size() + ": " + problem.get());
      }

      LogRecord record = decodeRecord(recordProto, previousMillis);
      records.add(record);
      previousMillis = record.timeMillis();
    }
    return new FactoredSegment(
        base,
        new Segment(
            firstDot,
            ContextCodec.decodeAdditions(proto, base),
            List.copyOf(records),
            parsed.isLegacy()));
  }

  private static RecordProto encodeRecord(LogRecord record, long previousMillis) {
    RecordProto.Builder proto =
        RecordProto.newBuilder()
            .setPath(record.path())
            .setTimeDeltaMillis(record.timeMillis() - previousMillis)
            .setRankDelta(record.rank() - record.timeMillis());
    Item item = record.item();
    if (item != null) {
      proto.setItem(VersionCodec.toProto(item));
    }
    if (!record.survivors().isEmpty()) {
      proto.setSurvivors(WireTypes.toProto(record.survivors()));
    }
    if (!record.extraContext().isEmpty()) {
      proto.setExtraContext(WireTypes.toProto(record.extraContext()));
    }
    if (!record.lineage().equals(Lineage.NONE)) {
      proto.setLineage(VersionCodec.toProto(record.lineage()));
    }
    if (!record.colocated().equals(record.survivors())) {
      proto.setColocated(WireTypes.toProto(record.colocated()));
    }
    return proto.setIsCollection(record.isCollection()).build();
  }

  private static LogRecord decodeRecord(RecordProto proto, long previousMillis)
      throws FormatException {
    long timeMillis = previousMillis + proto.getTimeDeltaMillis();
    DotSet survivors = WireTypes.fromProto(proto.getSurvivors());
    if (proto.getIsCollection() && proto.hasItem()) {
      throw new FormatException("a collection record has an item");
    }
    return new LogRecord(
        proto.getPath(),
        proto.hasItem() ? VersionCodec.fromProto(proto.getItem()) : null,
        timeMillis,
        timeMillis + proto.getRankDelta(),
        survivors,
        WireTypes.fromProto(proto.getExtraContext()),
        VersionCodec.fromProto(proto.getLineage()),
        proto.hasColocated() ? WireTypes.fromProto(proto.getColocated()) : survivors,
        proto.getIsCollection());
  }
}
