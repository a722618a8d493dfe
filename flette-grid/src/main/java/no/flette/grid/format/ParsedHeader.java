package no.flette.grid.format;

import static no.flette.grid.format.FormatException.checkRange;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import java.util.List;
import no.flette.core.ChunkRef;
import no.flette.core.Dot;
import no.flette.core.DotSet;
import no.flette.core.Hash;
import no.flette.core.PackRange;
import no.flette.core.Segment;
import no.flette.grid.proto.SegmentHeader;

/** A validated {@link SegmentHeader} with its serialization. */
public record ParsedHeader(
    ByteString bytes, Hash segmentId, Dot firstDot, int recordCount, List<PackRange> references) {
  public static final int FORMAT_VERSION = 1;
  public static final int MAX_BYTES = 8 << 20;

  public static ParsedHeader parseHeader(ByteString bytes) throws FormatException {
    checkRange("segment header size in bytes", bytes.size(), 1, MAX_BYTES);
    SegmentHeader header;
    try {
      header = SegmentHeader.parseFrom(bytes);
    } catch (InvalidProtocolBufferException e) {
      throw new FormatException("segment header is malformed: " + e.getMessage(), e);
    }
    FormatException.checkVersion("segment header", header.getFormatVersion(), FORMAT_VERSION);
    checkRange("record count", header.getRecordCount(), 1, Segment.MAX_RECORD_COUNT);
    checkRange("reference count", header.getReferencesCount(), 1, Integer.MAX_VALUE);
    return new ParsedHeader(
        bytes,
        Hash.computeHash(bytes.toByteArray()),
        WireTypes.toDot(header.getReplicaId(), header.getFirstCounter()),
        header.getRecordCount(),
        WireTypes.fromRangeProtos(header.getReferencesList()));
  }

  public DotSet getDots() {
    return DotSet.ofRange(
        firstDot.replicaId(), firstDot.counter(), firstDot.counter() + recordCount - 1);
  }

  /** Checks that {@code commit} names this header, has its dots, and has its body referenced. */
  public void checkCommit(SignedCommit commit) throws FormatException {
    if (!segmentId.equals(commit.segmentId())
        || !firstDot.equals(commit.firstDot())
        || recordCount != commit.recordCount()) {
      throw new FormatException(
          "commit %s with %d records does not match segment header %s with %d records from %s"
              .formatted(
                  commit.firstDot(), commit.recordCount(), segmentId, recordCount, firstDot));
    }
    List<PackRange> body = commit.body().stream().map(ChunkRef::range).toList();
    if (!PackRanges.subtractRanges(body, references).isEmpty()) {
      throw new FormatException(
          "the segment header does not reference the body of commit " + commit.firstDot());
    }
  }
}
