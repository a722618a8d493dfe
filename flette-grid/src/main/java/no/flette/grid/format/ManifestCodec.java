package no.flette.grid.format;

import java.util.List;
import no.flette.core.ChunkRef;
import no.flette.grid.proto.ManifestProto;

/** Encodes the ordered chunk list of a large file. */
public final class ManifestCodec {
  /** An entry takes at most 78 bytes, so this many fit in {@link #MAX_ENCODED_BYTES}. */
  public static final int MAX_CHUNK_COUNT = 3_000_000;

  public static final int MAX_ENCODED_BYTES = 256 << 20;

  private static final Envelope ENVELOPE = new Envelope("manifest", 1, MAX_ENCODED_BYTES);

  private ManifestCodec() {}

  /** Encodes at most {@link #MAX_CHUNK_COUNT} chunks. */
  public static byte[] encodeManifest(List<ChunkRef> chunks) {
    if (chunks.size() > MAX_CHUNK_COUNT) {
      throw new IllegalArgumentException(
          "manifest has " + chunks.size() + " chunks; the limit is " + MAX_CHUNK_COUNT);
    }
    return ENVELOPE.wrapMessage(
        ManifestProto.newBuilder().addAllChunks(WireTypes.toChunkProtos(chunks)).build());
  }

  public static List<ChunkRef> decodeManifest(byte[] bytes) throws FormatException {
    ManifestProto proto = ENVELOPE.unwrapMessage(bytes, ManifestProto.parser());
    FormatException.checkRange("manifest chunk count", proto.getChunksCount(), 0, MAX_CHUNK_COUNT);
    return WireTypes.fromChunkProtos(proto.getChunksList());
  }
}
