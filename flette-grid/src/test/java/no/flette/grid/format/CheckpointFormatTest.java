package no.flette.grid.format;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;

import com.google.protobuf.ByteString;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import no.flette.core.CheckpointEntry;
import no.flette.core.ChunkRef;
import no.flette.core.Content;
import no.flette.core.Dot;
import no.flette.core.DotSet;
import no.flette.core.Hash;
import no.flette.core.Item;
import no.flette.core.LiveRecord;
import no.flette.core.PackId;
import no.flette.core.PackRange;
import no.flette.core.PathState;
import no.flette.core.Segment;
import no.flette.core.ServerSet;
import no.flette.grid.FolderId;
import no.flette.grid.trust.Checkpoints;
import no.flette.grid.trust.Identity;
import org.junit.jupiter.api.Test;

class CheckpointFormatTest {
  private static final DotSet VECTOR = DotSet.ofRange(7, 1, 10);
  private static final ServerSet HOLDERS = new ServerSet(List.of(1, 2, 3));
  private static final PackId PACK = new PackId(1, 2);
  private static final Identity IDENTITY = Identity.generateIdentity(new SplittableRandom(1));

  @Test
  void entriesRoundTripAndTheirReferencesAreCoalesced() throws FormatException {
    List<CheckpointEntry> entries =
        List.of(
            createEntry("z", 1),
            new CheckpointEntry("a/deleted", new PathState(List.of(), DotSet.ofRange(8, 1, 2))),
            createEntry("a/f", 2));

    assertThat(PageCodec.decodeEntries(PageCodec.encodeEntries(entries), VECTOR))
        .isEqualTo(entries);
    assertThat(
            PageCodec.decodeReferences(
                PageCodec.encodeReferences(PageCodec.listReferences(entries))))
        .containsExactly(
            new PageCodec.ReferenceGroup(HOLDERS, List.of(new PackRange(PACK, 10, 20))));
  }

  @Test
  void everyKindOfLiveRecordRoundTrips() throws FormatException {
    List<CheckpointEntry> entries = List.of(Samples.createEntryOfAllKinds());

    assertThat(PageCodec.decodeEntries(PageCodec.encodeEntries(entries), VECTOR))
        .isEqualTo(entries);
  }

  @Test
  void referencesIncludeTheContentOfAGuardedKeep() {
    assertThat(PageCodec.listReferences(List.of(Samples.createEntryOfAllKinds())))
        .flatExtracting(PageCodec.ReferenceGroup::ranges)
        .containsExactly(
            Samples.createChunk(1, 4096).range(), Samples.createChunk(2, 4096).range());
  }

  @Test
  void rejectsInvalidPages() {
    assertPageRejected("home path", new CheckpointEntry("g", createEntry("f", 1).state()));
    assertPageRejected("index order", createEntry("a/f", 1), createEntry("z", 2));
    assertPageRejected("index order", createEntry("f", 1), createEntry("f", 2));
    assertPageRejected("not in the vector", createEntry("f", 11));
    assertPageRejected("..", createEntry("../f", 1));
    assertPageRejected("entry count");
  }

  @Test
  void rejectsTheHeaderOfAnotherCheckpoint() throws FormatException {
    SignedCheckpoint signed = createCheckpoint("a", VECTOR).checkpoint();
    ByteString other =
        ParsedCheckpoint.encodeHeader(DotSet.ofRange(7, 1, 11), List.of(), List.of());

    assertThatExceptionOfType(FormatException.class)
        .isThrownBy(() -> ParsedCheckpoint.parseCheckpoint(signed, other))
        .withMessageContaining("does not belong");
  }

  @Test
  void twoCheckpointsNeverSupersedeEachOther() throws FormatException {
    ParsedCheckpoint first = createCheckpoint("a", VECTOR);
    ParsedCheckpoint equal = createCheckpoint("b", VECTOR);
    ParsedCheckpoint larger = createCheckpoint("a", DotSet.ofRange(7, 1, 11));
    ParsedCheckpoint concurrent = createCheckpoint("a", DotSet.ofRange(8, 1, 99));

    assertThat(first.supersedesCheckpoint(equal)).isNotEqualTo(equal.supersedesCheckpoint(first));
    assertThat(larger.supersedesCheckpoint(first)).isTrue();
    assertThat(first.supersedesCheckpoint(larger) || first.supersedesCheckpoint(first)).isFalse();
    assertThat(first.supersedesCheckpoint(concurrent) || concurrent.supersedesCheckpoint(first))
        .isFalse();
  }

  @Test
  void contextWithGapsRoundTripsAgainstAnySubset() throws FormatException {
    SplittableRandom random = new SplittableRandom(1);
    for (int round = 0; round < 200; round++) {
      DotSet base = createDots(random);
      Segment segment =
          new Segment(
              new Dot(99, 1),
              base.computeUnion(createDots(random)),
              List.of(Samples.createRecord("f", null)));
      BaseVector vector = new BaseVector(List.of(createChunk(0)), base);

      SegmentCodec.Parsed parsed =
          SegmentCodec.parseSegment(SegmentCodec.encodeSegment(segment, vector));

      assertThat(parsed.baseChunks()).isEqualTo(vector.chunks());
      assertThat(SegmentCodec.decodeSegment(parsed, base).toSegment()).isEqualTo(segment);
      assertThatExceptionOfType(FormatException.class)
          .isThrownBy(() -> SegmentCodec.decodeSegment(parsed, DotSet.EMPTY));
    }
  }

  private static DotSet createDots(SplittableRandom random) {
    return DotSet.ofDots(
        Stream.generate(() -> new Dot(random.nextInt(-4, 4), random.nextInt(1, 20)))
            .limit(60)
            .toList());
  }

  private static ChunkRef createChunk(int offset) {
    return new ChunkRef(new PackRange(PACK, offset, 10), 0, 5, Hash.computeHash(new byte[5]));
  }

  private static CheckpointEntry createEntry(String path, int counter) {
    ChunkRef chunk = createChunk(10 * counter);
    Item item =
        new Item.File(new Content(chunk.size(), chunk.hash(), List.of(chunk), List.of()), 0, false);
    LiveRecord record = Samples.createLiveRecord(new Dot(7, counter), path, item, HOLDERS);
    return new CheckpointEntry(path, new PathState(List.of(record), DotSet.EMPTY));
  }

  private static ParsedCheckpoint createCheckpoint(String device, DotSet vector)
      throws FormatException {
    ByteString header = ParsedCheckpoint.encodeHeader(vector, List.of(), List.of());
    Checkpoints.Draft draft =
        new Checkpoints.Draft(
            new FolderId(1), device, 0, Hash.computeHash(header.toByteArray()), 0, HOLDERS, true);
    return ParsedCheckpoint.parseCheckpoint(Checkpoints.signCheckpoint(IDENTITY, draft), header);
  }

  private static void assertPageRejected(String message, CheckpointEntry... entries) {
    assertThatExceptionOfType(FormatException.class)
        .isThrownBy(
            () -> PageCodec.decodeEntries(PageCodec.encodeEntries(List.of(entries)), VECTOR))
        .withMessageContaining(message);
  }
}
