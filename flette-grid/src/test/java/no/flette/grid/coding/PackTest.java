package no.flette.grid.coding;

import static java.nio.charset.StandardCharsets.UTF_8;
import static no.flette.grid.coding.CodingFixtures.createKeys;
import static no.flette.grid.coding.CodingFixtures.createRandomBytes;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;
import static org.assertj.core.api.Assertions.assertThatIllegalStateException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import javax.crypto.Cipher;
import javax.crypto.Mac;
import javax.crypto.spec.GCMParameterSpec;
import javax.crypto.spec.SecretKeySpec;
import no.flette.core.ChunkRef;
import no.flette.core.Content;
import no.flette.core.Hash;
import no.flette.core.PackId;
import no.flette.core.PackRange;
import org.junit.jupiter.api.Test;

class PackTest {
  private static final FolderKeys KEYS = createKeys(1);

  private final PackBuilder builder;
  private final ChunkDecoder decoder = new ChunkDecoder(KEYS);

  PackTest() throws IOException {
    builder = new PackBuilder(new SplittableRandom(1), KEYS);
  }

  @Test
  void boundarySizesRoundTrip() throws IOException {
    int max = Content.MAX_CHUNK_BYTES;
    List<byte[]> inputs = new ArrayList<>();
    for (int size : new int[] {1, 2, 3, 127, 128, 16_383, 16_384, 16_385, 32_768, max - 1, max}) {
      inputs.add(createRandomBytes(size, size));
      inputs.add(new byte[size]);
    }
    List<ChunkRef> chunks = inputs.stream().map(builder::appendChunk).toList();
    Pack pack = builder.buildPack();
    int expectedOffset = 0;
    for (int i = 0; i < chunks.size(); i++) {
      ChunkRef chunk = chunks.get(i);
      assertThat(chunk.range().offset()).isEqualTo(expectedOffset);
      assertThat(decoder.decodeChunk(chunk, readShares(pack, chunk))).isEqualTo(inputs.get(i));
      expectedOffset = chunk.range().getEnd();
    }
    assertThat(pack.getRange().length()).isEqualTo(expectedOffset);
  }

  @Test
  void chunkHasTheDocumentedLayout() throws Exception {
    builder.appendChunk(new byte[5]);
    byte[] input = createRandomBytes(1, 16_384 + 2);
    ChunkRef chunk = builder.appendChunk(input);
    PackId packId = chunk.range().packId();
    Mac mac = Mac.getInstance("HmacSHA256");
    mac.init(new SecretKeySpec(KEYS.getKey(1), "HmacSHA256"));
    mac.update("flette pack key 1".getBytes(UTF_8));
    mac.update(ByteBuffer.allocate(16).putLong(packId.high()).putLong(packId.low()).array());
    SecretKeySpec packKey = new SecretKeySpec(mac.doFinal(), "AES");
    ByteBuffer expected = ByteBuffer.allocate(16_422).put((byte) 1).put((byte) 2);
    for (int index = 0; index < 2; index++) {
      Cipher cipher = Cipher.getInstance("AES/GCM/NoPadding");
      byte[] nonce = ByteBuffer.allocate(12).putLong(8).putInt(index).array();
      cipher.init(Cipher.ENCRYPT_MODE, packKey, new GCMParameterSpec(128, nonce));
      expected.put(cipher.doFinal(input, index * 16_384, index == 0 ? 16_384 : 2));
    }
    assertThat(
            ReedSolomon.decodeShares(
                readShares(builder.buildPack(), chunk), chunk.range().length()))
        .isEqualTo(expected.array());
  }

  @Test
  void compressesOnlyCompressibleData() {
    byte[] text = "blåbærsyltetøy på skiva\n".repeat(4000).getBytes(UTF_8);
    byte[] random = createRandomBytes(1, text.length);
    assertThat(builder.appendChunk(text).range().length()).isLessThan(100);
    assertThat(builder.appendChunk(random).range().length()).isGreaterThan(text.length / 3);
    assertThat(Compression.isProbablyIncompressible(random, 0, random.length)).isTrue();
  }

  @Test
  void everyCorruptByteIsDetected() {
    ChunkRef chunk = builder.appendChunk(createRandomBytes(1, 100));
    List<ShareSlice> shares = readShares(builder.buildPack(), chunk);
    for (ShareSlice share : shares) {
      for (int i = 0; i < share.bytes().length; i++) {
        share.bytes()[i] ^= 1;
        assertThatThrownBy(() -> decoder.decodeChunk(chunk, shares))
            .isInstanceOf(CorruptChunkException.class);
        share.bytes()[i] ^= 1;
      }
    }
  }

  @Test
  void wrongReferencesAreRejected() {
    ChunkRef chunk = builder.appendChunk(new byte[10_000]);
    List<ShareSlice> shares = readShares(builder.buildPack(), chunk);
    PackRange range = chunk.range();
    Hash hash = chunk.hash();
    List<ChunkRef> wrongChunks =
        new ArrayList<>(
            List.of(
                new ChunkRef(range, 0, 10_000, hash),
                new ChunkRef(range, 1, 10_000, Content.EMPTY.hash()),
                new ChunkRef(new PackRange(new PackId(1, 2), 0, range.length()), 1, 10_000, hash),
                new ChunkRef(new PackRange(range.packId(), 1, range.length()), 1, 10_000, hash)));
    for (int size : new int[] {-1, 0, 9_999, 10_001, Integer.MAX_VALUE}) {
      wrongChunks.add(new ChunkRef(range, 1, size, hash));
    }
    for (int length : new int[] {-1, 0, 1, 6, range.length() + 1, Integer.MAX_VALUE}) {
      wrongChunks.add(new ChunkRef(new PackRange(range.packId(), 0, length), 1, 10_000, hash));
    }
    for (ChunkRef wrongChunk : wrongChunks) {
      assertThatThrownBy(() -> decoder.decodeChunk(wrongChunk, shares), "%s", wrongChunk)
          .isInstanceOf(CorruptChunkException.class);
    }
  }

  @Test
  void missingKeyIsNotReportedAsCorruption() {
    ChunkRef chunk = builder.appendChunk(new byte[1]);
    List<ShareSlice> shares = readShares(builder.buildPack(), chunk);
    assertThatThrownBy(() -> new ChunkDecoder(createKeys(0)).decodeChunk(chunk, shares))
        .isExactlyInstanceOf(IOException.class)
        .hasMessage("no key for epoch 1");
  }

  @Test
  void builtPackIgnoresLaterAppends() {
    builder.reserveCapacity(2, 2000);
    builder.appendChunk(createRandomBytes(1, 1000));
    Pack pack = builder.buildPack();
    byte[] expected = pack.encodeShares(List.of(7)).getFirst();
    builder.appendChunk(createRandomBytes(2, 1000));
    assertThat(pack.encodeShares(List.of(3, 7)).getLast()).isEqualTo(expected);
  }

  @Test
  void packInReusedArraysDecodes() throws IOException {
    BufferPool pool = PackBuilder.createSharePool();
    PackBuilder first = new PackBuilder(new SplittableRandom(1), KEYS, pool);
    first.reserveCapacity(4, 4 << 20);
    first.appendSplit(createRandomBytes(1, 4 << 20));
    Pack released = first.buildPack();
    List<byte[]> releasedShares = released.encodeShares(List.of(0, 1, 2, 3, 4, 5, 6, 7, 8, 9));
    released.releaseBuffers();

    byte[] input = createRandomBytes(2, 7 << 19);
    PackBuilder second = new PackBuilder(new SplittableRandom(2), KEYS, pool);
    second.reserveCapacity(4, input.length);
    ChunkRef chunk = second.appendSplit(input).getLast();
    Pack pack = second.buildPack();

    byte[] share = pack.encodeShares(List.of(0)).getFirst();
    assertThat(releasedShares)
        .anySatisfy(releasedShare -> assertThat(releasedShare).isSameAs(share));
    assertThat(decoder.decodeChunk(chunk, readShares(pack, chunk)))
        .isEqualTo(Arrays.copyOfRange(input, 3 << 20, input.length));
    assertThatIllegalStateException().isThrownBy(() -> released.encodeShares(List.of(0)));
  }

  @Test
  void appendSplitCoversLongInput() throws IOException {
    byte[] input = createRandomBytes(1, Content.MAX_CHUNK_BYTES + 1);
    List<ChunkRef> chunks = builder.appendSplit(input);
    assertThat(chunks).extracting(ChunkRef::size).containsExactly(Content.MAX_CHUNK_BYTES, 1);
    assertThat(
            decoder.decodeChunk(
                chunks.getLast(), readShares(builder.buildPack(), chunks.getLast())))
        .isEqualTo(Arrays.copyOfRange(input, Content.MAX_CHUNK_BYTES, input.length));
  }

  @Test
  void rejectsEmptyAndOversizedChunks() {
    assertThatIllegalArgumentException().isThrownBy(() -> builder.appendChunk(new byte[0]));
    assertThatIllegalArgumentException()
        .isThrownBy(() -> builder.appendChunk(new byte[Content.MAX_CHUNK_BYTES + 1]));
  }

  @Test
  void warmUpDecodesItsOwnPacks() {
    assertThatCode(CodingWarmUp::warmUp).doesNotThrowAnyException();
  }

  private static List<ShareSlice> readShares(Pack pack, ChunkRef chunk) {
    return Stream.of(200, 3, 29)
        .map(server ->
            new ShareSlice(
                server, pack.encodeShares(List.of(server)).getFirst(), chunk.range().offset()))
        .toList();
  }
}
