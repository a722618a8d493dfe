package no.flette.grid.writer;

import static no.flette.grid.format.ContextCodec.MAX_CONTEXT_BYTES;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.random.RandomGenerator;
import no.flette.core.Change;
import no.flette.core.ChunkRef;
import no.flette.core.DotSet;
import no.flette.core.Hash;
import no.flette.core.Item;
import no.flette.core.LogRecord;
import no.flette.core.PackId;
import no.flette.core.PackRange;
import no.flette.core.Segment;
import no.flette.grid.coding.FolderKeys;
import no.flette.grid.coding.Pack;
import no.flette.grid.coding.PackBuilder;
import no.flette.grid.format.BaseVector;
import no.flette.grid.format.ChunkSalts;
import no.flette.grid.format.ContextCodec;
import no.flette.grid.format.FormatException;
import no.flette.grid.format.PackRanges;
import no.flette.grid.format.ParsedHeader;
import no.flette.grid.format.SegmentCodec;
import no.flette.grid.format.WireTypes;
import no.flette.grid.history.CommitFilter;
import no.flette.grid.proto.SegmentHeader;

/**
 * An encoded segment that no server has prepared yet.
 *
 * @param inlinePacks the body's pack and the referenced deferred packs, which are sent with Prepare
 */
record SegmentDraft(
    ByteString header,
    Hash segmentId,
    List<ChunkRef> body,
    List<Pack> inlinePacks,
    ByteString pathFilter,
    BaseVector baseVector) {

  /** A Prepare request must fit in one frame together with a full batch of shares. */
  private static final int MAX_HEADER_BYTES = 7 << 20;

  /** Returns a rough upper bound on the encoded size of {@code segment}. */
  static long estimateBytes(Segment segment) {
    return 1024L * segment.records().size() + 32L * segment.context().countIntervals();
  }

  /** Encodes and encrypts {@code segment}. Thread-safe. */
  static SegmentDraft encodeSegment(
      Segment segment,
      List<BaseVector> bases,
      List<Pack> deferredPacks,
      FolderKeys keys,
      RandomGenerator random)
      throws IOException {
    // No reader could decode a larger base vector.
    FormatException.checkRange(
        "interval count of the folder's version vector",
        segment.context().countIntervals(),
        0,
        WireTypes.MAX_INTERVAL_COUNT);
    // The delete of a renamed file waits for its move.
    boolean isForReclamation =
        segment.records().stream()
            .allMatch(
                record -> !record.change().canBeLive() || record.change() instanceof Change.Keep);
    PackBuilder builder =
        isForReclamation
            ? PackBuilder.createForReclamation(random, keys)
            : new PackBuilder(random, keys);
    BaseVector base =
        chooseBase(
            segment.context(), isForReclamation ? selectForReclamation(bases) : bases, builder);
    List<ChunkRef> body =
        builder.appendSplit(ChunkSalts.insertSalts(encodeBody(segment, base), random));
    Pack bodyPack = builder.buildPack();

    List<PackRange> ranges = new ArrayList<>(List.of(bodyPack.getRange()));
    ranges.addAll(base.listRanges());
    for (LogRecord record : segment.records()) {
      if (record.findItem() instanceof Item.File file) {
        ranges.addAll(file.content().listRanges());
      }
    }
    List<PackRange> references = PackRanges.coalesceRanges(ranges);
    byte[] header =
        SegmentHeader.newBuilder()
            .setFormatVersion(ParsedHeader.FORMAT_VERSION)
            .setReplicaId(segment.firstDot().replicaId())
            .setFirstCounter(segment.firstDot().counter())
            .setRecordCount(segment.records().size())
            .addAllReferences(WireTypes.toRangeProtos(references))
            .build()
            .toByteArray();
    if (header.length > MAX_HEADER_BYTES) {
      throw new IOException(
          "the segment references %d ranges in a header of %d bytes; the limit is %d bytes"
              .formatted(references.size(), header.length, MAX_HEADER_BYTES));
    }

    Map<PackId, Pack> unsentPacks = new LinkedHashMap<>();
    deferredPacks.forEach(pack -> unsentPacks.put(pack.getId(), pack));
    List<Pack> inlinePacks = new ArrayList<>(List.of(bodyPack));
    for (PackRange range : references) {
      Pack pack = unsentPacks.remove(range.packId());
      if (pack != null) {
        inlinePacks.add(pack);
      }
    }
    return new SegmentDraft(
        ByteString.copyFrom(header),
        Hash.computeHash(header),
        body,
        inlinePacks,
        CommitFilter.encodeFilter(segment, keys.getKey(body.getFirst().keyEpoch())),
        base);
  }

  /** A full server could not replicate any other base vector that it lacks. */
  private static List<BaseVector> selectForReclamation(List<BaseVector> bases) {
    return bases.stream().filter(base -> PackRanges.isForReclamation(base.listRanges())).toList();
  }

  /** Returns the first of {@code bases} that makes the context small, or appends a new one. */
  private static BaseVector chooseBase(
      DotSet context, List<BaseVector> bases, PackBuilder builder) {
    for (BaseVector base : bases) {
      // An interval takes at least 2 bytes, which rules out most bases without encoding.
      if (context.countIntervals() - base.dots().countIntervals() <= MAX_CONTEXT_BYTES / 2
          && context.containsAll(base.dots())
          && ContextCodec.encodeContext(context, base).getSerializedSize() <= MAX_CONTEXT_BYTES) {
        return base;
      }
    }
    return new BaseVector(builder.appendSplit(BaseVector.encodeDots(context)), context);
  }

  private static byte[] encodeBody(Segment segment, BaseVector base) throws FormatException {
    try {
      return SegmentCodec.encodeSegment(segment, base);
    } catch (IllegalArgumentException e) {
      throw new FormatException("the segment cannot be encoded: " + e.getMessage(), e);
    }
  }
}
