package no.flette.grid.format;

import static no.flette.grid.format.WireTypesTest.assertRejected;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.List;
import no.flette.core.ChunkRef;
import no.flette.core.Content;
import no.flette.core.Item;
import no.flette.core.PackRange;
import no.flette.grid.proto.FileItemProto;
import no.flette.grid.proto.ItemProto;
import no.flette.grid.proto.LegacyVersionProto;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class ItemCodecTest {
  @ParameterizedTest(name = "{index}")
  @MethodSource("no.flette.grid.format.Samples#listItems")
  void roundTripsItem(Item item) throws IOException {
    byte[] bytes = ItemCodec.toProto(item).toByteArray();
    assertThat(ItemCodec.fromProto(ItemProto.parseFrom(bytes))).isEqualTo(item);
  }

  @Test
  void storesSizeAndHashOfSingleChunkFileOnce() {
    ItemProto proto = ItemCodec.toProto(Samples.createSmallFile(1000));
    FileItemProto file = proto.getFile();
    assertThat(file.getSize()).isZero();
    assertThat(file.getHash()).isEmpty();
    assertThat(proto.getSerializedSize()).isLessThanOrEqualTo(80);
  }

  @Test
  void rejectsInconsistentSizes() {
    ChunkRef chunk = Samples.createChunk(1, 100);
    List<PackRange> ranges = List.of(chunk.range());
    assertContentRejected(new Content(0, chunk.hash(), List.of(chunk), List.of()), "file size");
    assertContentRejected(new Content(1, chunk.hash(), List.of(), List.of()), "file size");
    assertContentRejected(
        new Content(199, chunk.hash(), List.of(chunk, chunk), List.of()), "file size");
    assertContentRejected(new Content(100, chunk.hash(), List.of(chunk), ranges), "file size");
    assertContentRejected(new Content(-1, chunk.hash(), List.of(chunk), ranges), "file size");
    assertContentRejected(new Content(1 << 30, chunk.hash(), List.of(), ranges), "manifest size");
  }

  @Test
  void rejectsInvalidSymlinkTarget() {
    assertItemRejected(new Item.Symlink(""), "target length");
    assertItemRejected(new Item.Symlink("å".repeat(2049)), "target length");
    assertItemRejected(new Item.Symlink("a\0b"), "NUL");
  }

  @Test
  void rejectsMissingFields() {
    assertRejected(() -> ItemCodec.fromProto(ItemProto.getDefaultInstance()), "no known kind");
    assertRejected(
        () -> LegacyCodec.decodeVersion(LegacyVersionProto.getDefaultInstance(), "a"),
        "dot counter");
  }

  private static void assertContentRejected(Content content, String expectedCause) {
    assertItemRejected(Samples.createFile(content), expectedCause);
  }

  private static void assertItemRejected(Item item, String expectedCause) {
    assertRejected(() -> ItemCodec.fromProto(ItemCodec.toProto(item)), expectedCause);
  }
}
