package no.flette.grid.format;

import static no.flette.grid.format.FormatException.checkRange;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import no.flette.core.ChunkRef;
import no.flette.core.DotSet;
import no.flette.core.Hash;
import no.flette.core.PackRange;
import no.flette.grid.proto.CheckpointHeader;
import no.flette.grid.proto.LatestDotProto;
import no.flette.grid.proto.PageProto;

/**
 * A checkpoint with its validated {@link CheckpointHeader}. Each page is a list of chunks.
 *
 * @param label the page with the name of a milestone; empty for a checkpoint
 */
public record ParsedCheckpoint(
    SignedCheckpoint checkpoint,
    DotSet vector,
    List<List<ChunkRef>> referencePages,
    List<List<ChunkRef>> entryPages,
    Map<String, LatestDot> latestDotsByDevice,
    List<ChunkRef> label) {

  public static final int MAX_HEADER_BYTES = 15 << 20;

  public static ByteString encodeHeader(
      DotSet vector, List<List<ChunkRef>> referencePages, List<List<ChunkRef>> entryPages) {
    return encodeHeader(vector, referencePages, entryPages, Map.of());
  }

  public static ByteString encodeHeader(
      DotSet vector,
      List<List<ChunkRef>> referencePages,
      List<List<ChunkRef>> entryPages,
      Map<String, LatestDot> latestDotsByDevice) {
    CheckpointHeader.Builder header = CheckpointHeader.newBuilder();
    latestDotsByDevice.forEach((device, latest) ->
        header.addLatestDots(
            LatestDotProto.newBuilder()
                .setDevice(device)
                .setReplicaId(latest.dot().replicaId())
                .setCounter(latest.dot().counter())
                .setCheckpointMillis(latest.checkpointMillis())));
    return header
        .setVector(WireTypes.toProto(vector))
        .addAllReferencePages(encodePages(referencePages))
        .addAllEntryPages(encodePages(entryPages))
        .build()
        .toByteString();
  }

  /** Returns {@code header} with a label. Concatenated messages merge. */
  public static ByteString appendLabel(ByteString header, List<ChunkRef> label) {
    return header.concat(
        CheckpointHeader.newBuilder()
            .addAllLabel(WireTypes.toChunkProtos(label))
            .build()
            .toByteString());
  }

  /** Checks that {@code header} is the one that {@code checkpoint} names, and parses it. */
  public static ParsedCheckpoint parseCheckpoint(SignedCheckpoint checkpoint, ByteString header)
      throws FormatException {
    checkRange("checkpoint header size in bytes", header.size(), 1, MAX_HEADER_BYTES);
    if (!Hash.computeHash(header.toByteArray()).equals(checkpoint.headerHash())) {
      throw new FormatException("the header does not belong to checkpoint " + checkpoint.id());
    }
    return parseHeader(checkpoint, header);
  }

  /** Parses a {@code header} that the caller has authenticated by other means than its hash. */
  public static ParsedCheckpoint parseHeader(SignedCheckpoint checkpoint, ByteString header)
      throws FormatException {
    CheckpointHeader proto;
    try {
      proto = CheckpointHeader.parseFrom(header);
    } catch (InvalidProtocolBufferException e) {
      throw new FormatException("checkpoint header is malformed: " + e.getMessage(), e);
    }
    checkRange("label chunk count", proto.getLabelCount(), 0, PageCodec.MAX_CHUNK_COUNT);
    Map<String, LatestDot> latestDots = new TreeMap<>();
    for (LatestDotProto latest : proto.getLatestDotsList()) {
      latestDots.put(
          latest.getDevice(),
          new LatestDot(
              WireTypes.toDot(latest.getReplicaId(), latest.getCounter()),
              latest.getCheckpointMillis()));
    }
    return new ParsedCheckpoint(
        checkpoint,
        WireTypes.fromProto(proto.getVector()),
        decodePages(proto.getReferencePagesList()),
        decodePages(proto.getEntryPagesList()),
        latestDots,
        WireTypes.fromChunkProtos(proto.getLabelList()));
  }

  /** Returns the union of the vectors of {@code checkpoints}. */
  public static DotSet collectDots(List<ParsedCheckpoint> checkpoints) {
    return checkpoints.stream()
        .map(ParsedCheckpoint::vector)
        .reduce(DotSet.EMPTY, DotSet::computeUnion);
  }

  /** Returns those of {@code checkpoints} that none of the others supersedes. */
  public static List<ParsedCheckpoint> removeSuperseded(List<ParsedCheckpoint> checkpoints) {
    return checkpoints.stream()
        .filter(older -> checkpoints.stream().noneMatch(other -> other.supersedesCheckpoint(older)))
        .toList();
  }

  public Hash getId() {
    return checkpoint.id();
  }

  /** Returns the coalesced ranges of all pages, of which every server holds a share. */
  public List<PackRange> listPageRanges() {
    return PackRanges.coalesceRanges(
        Stream.of(referencePages, entryPages, List.of(label))
            .flatMap(List::stream)
            .flatMap(List::stream)
            .map(ChunkRef::range)
            .toList());
  }

  /** A strict partial order, so two checkpoints are never dropped in favor of each other. */
  public boolean supersedesCheckpoint(ParsedCheckpoint other) {
    return vector.equals(other.vector)
        ? Arrays.compareUnsigned(getId().toBytes(), other.getId().toBytes()) > 0
        : vector.containsAll(other.vector);
  }

  private static List<PageProto> encodePages(List<List<ChunkRef>> pages) {
    return pages.stream()
        .map(page -> PageProto.newBuilder().addAllChunks(WireTypes.toChunkProtos(page)).build())
        .toList();
  }

  private static List<List<ChunkRef>> decodePages(List<PageProto> protos) throws FormatException {
    List<List<ChunkRef>> pages = new ArrayList<>();
    for (PageProto proto : protos) {
      checkRange("page chunk count", proto.getChunksCount(), 1, PageCodec.MAX_CHUNK_COUNT);
      pages.add(WireTypes.fromChunkProtos(proto.getChunksList()));
    }
    return List.copyOf(pages);
  }
}
