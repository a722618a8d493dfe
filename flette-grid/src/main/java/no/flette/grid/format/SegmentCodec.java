package no.flette.grid.format;

import static no.flette.grid.format.FormatException.checkRange;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import no.flette.core.ChunkRef;
import no.flette.core.Dot;
import no.flette.core.DotSet;
import no.flette.core.LogRecord;
import no.flette.core.Segment;
import no.flette.grid.proto.LegacyRecordProto;
import no.flette.grid.proto.RecordProto;
import no.flette.grid.proto.SegmentProto;

/** Encodes the plaintext body of a segment. */
public final class SegmentCodec {
  public static final int MAX_ENCODED_BYTES = 64 << 20;

  private static final int LEGACY_FORMAT_VERSION = 1;
  private static final Envelope ENVELOPE = new Envelope("segment", 3, MAX_ENCODED_BYTES);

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
    RecordEncoder encoder = new RecordEncoder();
    long previousMillis = 0;
    for (LogRecord record : segment.records()) {
      proto.addRecords(encoder.encodeRecord(record, previousMillis));
      previousMillis = record.timeMillis();
    }
    byte[] bytes = ENVELOPE.wrapMessage(proto.addAllAncestors(encoder.listAncestors()).build());
    try {
      if (!decodeSegment(parseSegment(bytes), base.dots()).toSegment().equals(segment)) {
        throw new FormatException(
            "a path or symlink target is not valid Unicode, or a KEEP's version has holders or another node");
      }
    } catch (FormatException e) {
      throw new IllegalArgumentException(
          "segment " + segment.firstDot() + " is invalid: " + e.getMessage(), e);
    }
    return bytes;
  }

  /** Returns why no segment can have {@code records}, if none can. */
  public static Optional<String> findProblem(List<LogRecord> records) {
    try {
      var _ = encodeSegment(new Segment(new Dot(1, 1), DotSet.EMPTY, records));
      return Optional.empty();
    } catch (IllegalArgumentException e) {
      return Optional.ofNullable(Objects.requireNonNullElse(e.getCause(), e).getMessage());
    }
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
    int recordCount = proto.getLegacyRecordsCount() + proto.getRecordsCount();
    checkRange("segment record count", recordCount, 1, Segment.MAX_RECORD_COUNT);
    Dot firstDot = WireTypes.toDot(proto.getReplicaId(), proto.getFirstCounter());
    checkRange("last counter", firstDot.counter() + recordCount - 1, 1, WireTypes.MAX_COUNTER);
    List<LogRecord> records = new ArrayList<>(recordCount);
    RecordDecoder decoder = new RecordDecoder(proto.getAncestorsList());
    try {
      for (LegacyRecordProto record : proto.getLegacyRecordsList()) {
        Dot dot = new Dot(firstDot.replicaId(), firstDot.counter() + records.size());
        records.add(LegacyCodec.decodeRecord(record, dot, getLastMillis(records)));
      }
      for (RecordProto record : proto.getRecordsList()) {
        records.add(decoder.decodeRecord(record, getLastMillis(records)));
      }
    } catch (FormatException e) {
      throw new FormatException("record " + records.size() + ": " + e.getMessage(), e);
    }
    return new FactoredSegment(
        base,
        new Segment(
            firstDot,
            ContextCodec.decodeAdditions(proto, base),
            List.copyOf(records),
            parsed.isLegacy()));
  }

  private static long getLastMillis(List<LogRecord> records) {
    return records.isEmpty() ? 0 : records.getLast().timeMillis();
  }
}
