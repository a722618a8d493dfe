package no.flette.grid.format;

import static no.flette.grid.format.WireTypesTest.assertRejected;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import no.flette.core.ChunkRef;
import no.flette.core.Content;
import no.flette.core.PackRange;
import org.junit.jupiter.api.Test;

class ManifestCodecTest {
  private static final List<ChunkRef> CHUNKS =
      IntStream.of(3, 1, 1, 2).mapToObj(index -> Samples.createChunk(index, 1000)).toList();

  @Test
  void preservesOrderAndRepeatedChunks() throws FormatException {
    assertThat(ManifestCodec.decodeManifest(ManifestCodec.encodeManifest(CHUNKS)))
        .isEqualTo(CHUNKS);
  }

  @Test
  void rejectsEveryTruncation() {
    byte[] bytes = ManifestCodec.encodeManifest(CHUNKS);
    for (int length = 0; length < bytes.length; length++) {
      byte[] truncated = Arrays.copyOf(bytes, length);
      assertRejected(() -> ManifestCodec.decodeManifest(truncated), "manifest");
    }
  }

  @Test
  void limitsChunkCountBeforeEncodedSize() {
    PackRange range = new PackRange(Samples.PACK_ID, 1 << 29, 1 << 29);
    ChunkRef widest =
        new ChunkRef(range, Integer.MAX_VALUE, Content.MAX_CHUNK_BYTES, CHUNKS.getFirst().hash());
    assertThat(
            (long) ManifestCodec.encodeManifest(List.of(widest)).length
                * ManifestCodec.MAX_CHUNK_COUNT)
        .isLessThan(ManifestCodec.MAX_ENCODED_BYTES);
    assertThatIllegalArgumentException()
        .isThrownBy(() ->
            ManifestCodec.encodeManifest(
                Collections.nCopies(ManifestCodec.MAX_CHUNK_COUNT + 1, widest)));
  }
}
