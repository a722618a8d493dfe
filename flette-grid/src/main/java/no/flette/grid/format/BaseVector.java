package no.flette.grid.format;

import java.util.List;
import no.flette.core.ChunkRef;
import no.flette.core.Content;
import no.flette.core.DotSet;
import no.flette.core.PackRange;
import no.flette.grid.proto.DotSetProto;

/**
 * A set of dots that is stored once and that the contexts of many segments refer to.
 *
 * @param chunks where the encoding of {@code dots} is stored
 */
public record BaseVector(List<ChunkRef> chunks, DotSet dots) {
  public static final int MAX_CHUNK_COUNT = 32;

  private static final Envelope ENVELOPE =
      new Envelope("base vector", 1, MAX_CHUNK_COUNT * Content.MAX_CHUNK_BYTES);

  /** The base of a context that is stored in full. */
  public static final BaseVector NONE = new BaseVector(List.of(), DotSet.EMPTY);

  public static byte[] encodeDots(DotSet dots) {
    return ENVELOPE.wrapMessage(WireTypes.toProto(dots));
  }

  public static DotSet decodeDots(byte[] bytes) throws FormatException {
    return WireTypes.fromProto(ENVELOPE.unwrapMessage(bytes, DotSetProto.parser()));
  }

  public List<PackRange> listRanges() {
    return chunks.stream().map(ChunkRef::range).toList();
  }
}
