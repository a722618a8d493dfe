package no.flette.grid.coding;

import static no.flette.core.Content.MAX_CHUNK_BYTES;
import static no.flette.grid.coding.CodingFixtures.createRandomBytes;
import static no.flette.grid.coding.CodingFixtures.insertBytes;
import static no.flette.grid.coding.CodingFixtures.openFile;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import no.flette.core.Hash;
import no.flette.grid.coding.ContentChunker.Chunk;
import no.flette.platform.fs.FileHandle;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ContentChunkerTest {
  private static final int BLOCK_BYTES = ContentChunker.BLOCK_BYTES;

  @ParameterizedTest
  @ValueSource(ints = {0, 1, MAX_CHUNK_BYTES})
  void smallFileHashIsTheDigestOfItsBytes(int size) throws IOException {
    byte[] content = createRandomBytes(1, size);
    assertThat(ContentHasher.hashFile(openFile(content), size))
        .isEqualTo(Hash.computeHash(content));
  }

  @ParameterizedTest
  @ValueSource(ints = {MAX_CHUNK_BYTES + 1, BLOCK_BYTES, BLOCK_BYTES + 1, 5 * BLOCK_BYTES})
  void boundariesDoNotDependOnBlocks(int size) throws IOException {
    for (byte[] content : List.of(createRandomBytes(size, size), new byte[size])) {
      assertThat(splitFile(content).stream().map(Chunk::computeHash).toList())
          .hasSizeGreaterThan(1)
          .isEqualTo(hashChunksWithOracle(content));
    }
  }

  @Test
  void insertChangesOnlyNearbyChunks() throws IOException {
    byte[] original = createRandomBytes(1, 16 << 20);
    List<Hash> originalHashes = splitFile(original).stream().map(Chunk::computeHash).toList();
    assertThat(originalHashes.size()).isBetween(50, 80);
    for (int position : new int[] {0, 1_000_000, BLOCK_BYTES, 9_999_999, original.length}) {
      int changedByteCount =
          splitFile(insertBytes(original, position)).stream()
              .filter(chunk -> !originalHashes.contains(chunk.computeHash()))
              .mapToInt(Chunk::length)
              .sum();
      assertThat(changedByteCount).isBetween(4096, MAX_CHUNK_BYTES);
    }
  }

  @Test
  void fileOfChunkHashesHasAnotherHash() throws IOException {
    byte[] content = createRandomBytes(1, 2 << 20);
    List<Hash> hashes = hashChunksWithOracle(content);
    ByteBuffer concatenation = ByteBuffer.allocate(hashes.size() * Hash.BYTES);
    hashes.forEach(hash -> concatenation.put(hash.toBytes()));
    assertThat(ContentHasher.hashFile(openFile(content), content.length))
        .isEqualTo(ContentHasher.combineHashes(hashes))
        .isNotEqualTo(ContentHasher.combineHashes(hashes.reversed()))
        .isNotEqualTo(Hash.computeHash(concatenation.array()));
  }

  @Test
  void truncatedFileFails() {
    assertThatThrownBy(() -> ContentHasher.hashFile(openFile(new byte[10]), 11))
        .isInstanceOf(EOFException.class)
        .hasMessageContaining("shorter than 11 bytes");
  }

  private static List<Chunk> splitFile(byte[] content) throws IOException {
    FileHandle file = openFile(content);
    List<Chunk> chunks = new ArrayList<>();
    for (long position = 0; position < content.length; ) {
      ContentChunker.Block block =
          ContentChunker.readBlock(
              file, content.length, position, ContentChunker.createBlockPool());
      chunks.addAll(block.chunks());
      position = block.endPosition();
    }
    return chunks;
  }

  /** The rule in docs/formats/packs.md, in one pass over the whole file. */
  private static List<Hash> hashChunksWithOracle(byte[] content) {
    long[] gear =
        IntStream.range(0, 256)
            .mapToLong(i -> Hash.computeHash(new byte[] {(byte) i}).word0())
            .toArray();
    List<Hash> hashes = new ArrayList<>();
    long fingerprint = 0;
    for (int start = 0, end = 1; end <= content.length; end++) {
      fingerprint = 2 * fingerprint + gear[content[end - 1] & 0xff];
      int length = end - start;
      if ((length >= 131_072 && fingerprint >>> 47 == 0)
          || length == 1_048_576
          || end == content.length) {
        hashes.add(Hash.computeHash(content, start, length));
        start = end;
      }
    }
    return hashes;
  }
}
