package no.flette.grid.format;

import static no.flette.grid.format.WireTypesTest.assertRejected;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HexFormat;
import java.util.List;
import java.util.Random;
import java.util.zip.CRC32C;
import no.flette.core.Chain;
import no.flette.core.Change;
import no.flette.core.Content;
import no.flette.core.Dot;
import no.flette.core.DotSet;
import no.flette.core.Item;
import no.flette.core.LegacyRecords;
import no.flette.core.Lineage;
import no.flette.core.LogRecord;
import no.flette.core.Permissions;
import no.flette.core.Segment;
import no.flette.grid.proto.ChainProto;
import no.flette.grid.proto.ChangeProto;
import no.flette.grid.proto.LegacyRecordProto;
import no.flette.grid.proto.LineageProto;
import no.flette.grid.proto.LocationProto;
import no.flette.grid.proto.NodeProto;
import no.flette.grid.proto.RecordProto;
import no.flette.grid.proto.SegmentProto;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SegmentCodecTest {
  private static final Segment SEGMENT = createSegmentWithAllFields();
  private static final byte[] ENCODED = SegmentCodec.encodeSegment(SEGMENT);

  @Test
  void encodesAFileThatTheFirstReleaseSpooled() throws FormatException {
    Item item =
        new Item.File(
            Content.EMPTY, 1, Permissions.of(Permissions.PARTIAL | Permissions.EXECUTABLE));

    assertThat(ItemCodec.fromProto(ItemCodec.toProto(item))).isEqualTo(item);
    assertThat(item.permissions().isExecutable()).isTrue();
  }

  @Test
  void roundTripsAllFields() throws FormatException {
    assertThat(Samples.decodeSegment(ENCODED)).isEqualTo(SEGMENT);
  }

  @Test
  void roundTripsAClaim() throws FormatException {
    Segment segment = createClaimSegment(Change.Claim.HOME_PATH, "a/b", "på befaring");

    assertThat(Samples.decodeSegment(SegmentCodec.encodeSegment(segment))).isEqualTo(segment);
  }

  @Test
  void refusesAnInvalidClaim() {
    for (Segment segment :
        List.of(
            createClaimSegment("a", "a/b", ""),
            createClaimSegment(Change.Claim.HOME_PATH, "../b", ""),
            createClaimSegment(Change.Claim.HOME_PATH, "a/b", "\033[2J"))) {
      assertThatThrownBy(() -> SegmentCodec.encodeSegment(segment))
          .hasCauseInstanceOf(FormatException.class);
    }
  }

  @Test
  void roundTripsLargestRecordCount() throws FormatException {
    Segment segment =
        Samples.createImportSegment(new Dot(1, 1), DotSet.EMPTY, Segment.MAX_RECORD_COUNT);
    assertThat(Samples.decodeSegment(SegmentCodec.encodeSegment(segment))).isEqualTo(segment);
  }

  /** Servers retain segments, so this fixture must stay readable. */
  @Test
  void decodesVersion1Fixture() throws FormatException {
    byte[] fixture =
        HexFormat.of()
            .parseHex(
                """
                0109fdffffffffffffff10641a1b0a10fdffffffffffffff0400000000000000120200011a0363ab
                02225f0a06426cc3a52f30124e0a4c090068dbf62f75f8181a410a180a10fffffffffffffffe0000
                00000000000310f80a18df0a10011880202220b40711a88c7039756fb8a73827eabe2c0fe5a0346c
                a7e0a104adc0fc764f528d18c0a2a8fadd6822170a06426cc3a52f31120d0a0b09ffffffffffffff
                ff100122c3010a06426cc3a52f3212b8010ab501090068dbf62f75f8181a430a190a10ffffffffff
                fffffe000000000000000310f80a18dfaa151001188080402220b40711a88c7039756fb8a73827ea
                be2c0fe5a0346ca7e0a104adc0fc764f528d1a3f0a170a10fffffffffffffffe0000000000000003
                10f015180b100118052220433ebf5bc03dffa38536673207a21281612cef5faa9bc7a4d5b9be2fdb
                12cf1a2885804032204bf5122f344554c53bde2ebb8cd2b7e3d1600ad631c385a5d7cce23c778545
                9a229d010a06426cc3a52f331292010a8f01090068dbf62f75f8181a430a190a10ffffffffffffff
                fe000000000000000310e82018afb601100118f0a204222088185d128d9922e0e6bcd32b07b6c7f2
                0f27968eab447a1d8d1cdf250f79f7d322170a10fffffffffffffffe000000000000000318808080
                0228808080801432204bf5122f344554c53bde2ebb8cd2b7e3d1600ad631c385a5d7cce23c778545
                9a220c0a06426cc3a52f341202100122190a06426cc3a52f35120f1a0d2e2e2f4dc3a56c6573746f
                6b6b223a0a0764656c6574656418c0ddd785a297ffffff0120012a100a0804000000000000001201
                011a010132100a0805000000000000001201061a01037dcfc385
                """
                    .replace("\n", ""));
    Segment segment = Samples.decodeSegment(fixture);

    assertThat(segment.isLegacy()).isTrue();
    assertThat(segment.getDots()).isEqualTo(SEGMENT.getDots());
    assertThat(segment.context()).isEqualTo(SEGMENT.context());
    assertThat(segment.records()).isEqualTo(SEGMENT.records());
  }

  @Test
  void rejectsEveryTruncation() {
    for (int length = 0; length < ENCODED.length; length++) {
      byte[] truncated = Arrays.copyOf(ENCODED, length);
      assertRejected(() -> Samples.decodeSegment(truncated), "segment");
    }
  }

  @Test
  void rejectsEveryBitFlip() {
    for (int bit = 0; bit < ENCODED.length * Byte.SIZE; bit++) {
      byte[] corrupt = ENCODED.clone();
      corrupt[bit / Byte.SIZE] ^= (byte) (1 << (bit % Byte.SIZE));
      assertRejected(() -> Samples.decodeSegment(corrupt), "checksum");
    }
  }

  /** Models a defective writer, whose malformed output has a correct checksum. */
  @Test
  void decodesMutatedInputToValidSegmentOrFormatException() {
    Random random = new Random(1);
    int trialCount = 20_000;
    int rejectedCount = 0;
    for (int trial = 0; trial < trialCount; trial++) {
      byte[] mutated = ENCODED.clone();
      for (int count = random.nextInt(1, 4); count > 0; count--) {
        mutated[random.nextInt(mutated.length)] = (byte) random.nextInt();
      }
      Segment decoded;
      try {
        decoded = Samples.decodeSegment(updateChecksum(mutated));
      } catch (FormatException _) {
        rejectedCount++;
        continue;
      }
      assertThat(SegmentCodec.encodeSegment(decoded)).isNotEmpty();
    }
    assertThat(rejectedCount).isStrictlyBetween(0, trialCount);
  }

  @Test
  void rejectsUnknownVersion() {
    byte[] bytes = ENCODED.clone();
    bytes[0] = 4;
    assertRejected(
        () -> Samples.decodeSegment(updateChecksum(bytes)),
        "format version 4, but this release reads version 3");
  }

  @ParameterizedTest(name = "{index}")
  @ValueSource(strings = {"", "../a", "/a", "a\0", "a\u030a", ".Flette/a"})
  void rejectsInvalidPath(String path) {
    assertRejected(() -> decodeDeletes(1, List.of("valid", path)), "record 1: ");
  }

  @Test
  void roundTripsEveryKindOfRecord() throws FormatException {
    Segment segment = new Segment(new Dot(1, 1), DotSet.EMPTY, Samples.listRecordsOfAllKinds());
    assertThat(Samples.decodeSegment(SegmentCodec.encodeSegment(segment))).isEqualTo(segment);
  }

  @Test
  void storesEachAncestorOnce() throws FormatException {
    byte[] bytes =
        SegmentCodec.encodeSegment(Samples.createImportSegment(new Dot(1, 1), DotSet.EMPTY, 1000));

    assertThat(SegmentCodec.parseSegment(bytes).proto().getAncestorsCount()).isEqualTo(41);
    assertThat(bytes.length).isLessThan(1000 * 115);
  }

  @ParameterizedTest(name = "{index}")
  @ValueSource(strings = {"", "..", "a\0", "a\u030a", ".Flette"})
  void rejectsInvalidNames(String name) {
    assertChainRejected(ChainProto.newBuilder().setName(name), "chain: ");
  }

  @Test
  void rejectsInvalidChains() {
    NodeProto.Builder parent = NodeProto.newBuilder().setHomePath("parent");
    assertChainRejected(ChainProto.newBuilder().setName("a/b"), "contains '/'");
    assertChainRejected(ChainProto.newBuilder().setName("a").setParentNumber(2), "parent number");
    assertChainRejected(
        ChainProto.newBuilder().setName("a").setParentNumber(1).setNode(parent), "same node twice");
    assertChainRejected(ChainProto.newBuilder().setName("a").setMoveCount(-1), "move count");
    assertChainRejected(
        ChainProto.newBuilder().setName("a").setNode(parent.setHomePath("..")), "home path");
  }

  @Test
  void refusesToEncodeAProvisionalDot() {
    DotSet dots = DotSet.of(Dot.ofSequence(1));
    LogRecord record =
        new LogRecord(
            Samples.createChain("a"),
            new Change.Collect(),
            0,
            false,
            DotSet.EMPTY,
            dots,
            DotSet.EMPTY,
            DotSet.EMPTY,
            null);

    assertThatIllegalArgumentException()
        .isThrownBy(() ->
            SegmentCodec.encodeSegment(new Segment(new Dot(1, 1), DotSet.EMPTY, List.of(record))))
        .withMessageContaining("provisional");
  }

  @ParameterizedTest
  @ValueSource(strings = {"../a", "/a", ".Flette/a"})
  void rejectsInvalidPathsOfAMove(String path) {
    assertRejected(
        () -> LegacyCodec.decodeLineage(LineageProto.newBuilder().setWrittenPath(path).build()),
        "written path");
    assertRejected(
        () -> LegacyCodec.decodeLocation(LocationProto.newBuilder().setSourcePath(path).build(), 0),
        "source path");
    assertRecordRejected(
        RecordProto.newBuilder().setChain(ChainProto.newBuilder().setName("a")).setSourcePath(path),
        "source path");
  }

  @Test
  void rejectsValuesOutsideLimits() {
    assertRejected(() -> decodeDeletes(1, List.of()), "record count");
    assertRejected(
        () -> decodeDeletes(1, Collections.nCopies(Segment.MAX_RECORD_COUNT + 1, "a")),
        "record count");
    assertRejected(() -> decodeDeletes(0, List.of("a")), "counter");
    assertRejected(() -> decodeDeletes(WireTypes.MAX_COUNTER, List.of("a", "b")), "last counter");
    assertRejected(
        () -> Samples.decodeSegment(new byte[SegmentCodec.MAX_ENCODED_BYTES + 1]), "size in bytes");
  }

  @ParameterizedTest(name = "{index}")
  @ValueSource(strings = {"a/..", "a\ud83d"})
  void refusesToEncodeSegmentThatDoesNotRoundTrip(String path) {
    Segment segment =
        new Segment(new Dot(1, 1), DotSet.EMPTY, List.of(Samples.createRecord(path, null)));
    assertThatIllegalArgumentException().isThrownBy(() -> SegmentCodec.encodeSegment(segment));
  }

  private static void assertChainRejected(ChainProto.Builder chain, String expectedCause) {
    assertRecordRejected(RecordProto.newBuilder().setChain(chain), expectedCause);
  }

  private static void assertRecordRejected(RecordProto.Builder record, String expectedCause) {
    List<ChainProto> ancestors = List.of(ChainProto.newBuilder().setName("parent").build());
    record.setChange(ChangeProto.newBuilder().setCollect(true));
    assertRejected(
        () -> new RecordDecoder(ancestors).decodeRecord(record.build(), 0), expectedCause);
  }

  private static Segment decodeDeletes(long firstCounter, List<String> paths)
      throws FormatException {
    SegmentProto.Builder proto = SegmentProto.newBuilder().setFirstCounter(firstCounter);
    paths.forEach(path -> proto.addLegacyRecords(LegacyRecordProto.newBuilder().setPath(path)));
    return Samples.decodeSegment(
        new Envelope("segment", 1, Integer.MAX_VALUE).wrapMessage(proto.build()));
  }

  private static byte[] updateChecksum(byte[] bytes) {
    CRC32C checksum = new CRC32C();
    int offset = bytes.length - Integer.BYTES;
    checksum.update(bytes, 0, offset);
    return ByteBuffer.wrap(bytes).putInt(offset, (int) checksum.getValue()).array();
  }

  private static Segment createSegmentWithAllFields() {
    List<LogRecord> records = new ArrayList<>();
    for (Item item : Samples.listItems()) {
      Change save =
          new Change.Save(item, Samples.TIME_MILLIS, 0, DotSet.EMPTY, List.of(), Lineage.NONE);
      Chain chain =
          LegacyRecords.createChain(
              "Blå/" + records.size(), new Dot(-3, 100 + records.size()), Lineage.NONE, save);
      records.add(
          new LogRecord(
              chain,
              save,
              Samples.TIME_MILLIS,
              true,
              DotSet.EMPTY,
              DotSet.EMPTY,
              DotSet.EMPTY,
              DotSet.EMPTY,
              null));
    }
    Change remove = new Change.Remove(false, Long.MAX_VALUE);
    DotSet survivors = DotSet.ofRange(4, 2, 2);
    records.add(
        new LogRecord(
            LegacyRecords.createChain("deleted", new Dot(-3, 106), Lineage.NONE, remove),
            remove,
            Long.MIN_VALUE,
            true,
            survivors,
            DotSet.ofRange(5, 7, 9),
            survivors,
            DotSet.EMPTY,
            null));
    DotSet context = DotSet.ofRange(-3, 1, 99).computeUnion(DotSet.ofRange(4, 2, 300));
    return new Segment(new Dot(-3, 100), context, records);
  }

  private static Segment createClaimSegment(String homePath, String path, String note) {
    Change claim = new Change.Claim(Samples.createChain("a/c").getNode(), path, 5, note);
    DotSet none = DotSet.EMPTY;
    return new Segment(
        new Dot(1, 1),
        none,
        List.of(
            new LogRecord(
                Samples.createChain(homePath), claim, 1, false, none, none, none, none, null)));
  }
}
