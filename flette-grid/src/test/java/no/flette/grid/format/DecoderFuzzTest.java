package no.flette.grid.format;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.BiFunction;
import java.util.zip.CRC32C;
import no.flette.core.CheckpointEntry;
import no.flette.core.ChunkRef;
import no.flette.core.Dot;
import no.flette.core.DotSet;
import no.flette.core.Hash;
import no.flette.core.Item;
import no.flette.core.LiveRecord;
import no.flette.core.LogRecord;
import no.flette.core.PathState;
import no.flette.core.Segment;
import no.flette.grid.coding.ChunkDecoder;
import no.flette.grid.coding.PackBuilder;
import no.flette.grid.coding.ShareSlice;
import no.flette.grid.proto.ChunkProto;
import no.flette.grid.proto.SegmentHeader;
import no.flette.grid.proto.Signed;
import no.flette.grid.trust.Checkpoints;
import no.flette.grid.trust.Commits;
import no.flette.grid.trust.EnrollmentRequest;
import no.flette.grid.trust.EnrollmentRequests;
import no.flette.grid.trust.Identity;
import no.flette.grid.trust.Membership;
import no.flette.grid.trust.Replica;
import no.flette.grid.trust.TestGrid;
import no.flette.simulation.fuzz.Fuzzer;
import no.flette.simulation.fuzz.Mutator;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Each mutation gets a valid checksum and signature, so that it reaches the field checks. */
class DecoderFuzzTest {
  private static final DotSet VECTOR =
      DotSet.ofRange(7, 1, 99).computeUnion(DotSet.ofRange(-3, 5, 9));
  private static final List<ChunkRef> CHUNKS =
      List.of(Samples.createChunk(1, 500), Samples.createChunk(2, 9));

  private TestGrid grid;

  @BeforeEach
  void createGrid() throws IOException {
    grid = new TestGrid();
  }

  @Test
  void fuzzSegment() throws IOException {
    List<LogRecord> records = new ArrayList<>(Samples.listRecordsOfAllKinds());
    for (Item item : Samples.listItems()) {
      records.add(Samples.createRecord("d/\u00e5" + records.size(), item));
    }
    Segment segment = new Segment(new Dot(7, 100), VECTOR, records);
    DotSet base = DotSet.ofRange(7, 1, 50);
    Fuzzer.fuzzDecoder(
        List.of(
            SegmentCodec.encodeSegment(segment),
            SegmentCodec.encodeSegment(segment, new BaseVector(CHUNKS, base))),
        DecoderFuzzTest::mutateEnvelope,
        bytes -> {
          SegmentCodec.Parsed parsed = SegmentCodec.parseSegment(bytes);
          Segment decoded =
              SegmentCodec.decodeSegment(
                      parsed, parsed.baseChunks().isEmpty() ? DotSet.EMPTY : base)
                  .toSegment();
          assertThat(Samples.decodeSegment(SegmentCodec.encodeSegment(decoded))).isEqualTo(decoded);
        });
  }

  @Test
  void fuzzBaseVectorAndManifest() throws IOException {
    fuzzEnvelope(BaseVector.encodeDots(VECTOR), BaseVector::decodeDots);
    fuzzEnvelope(ManifestCodec.encodeManifest(CHUNKS), ManifestCodec::decodeManifest);
  }

  @Test
  void fuzzCheckpointPages() throws IOException {
    List<CheckpointEntry> entries = new ArrayList<>(List.of(Samples.createEntryOfAllKinds()));
    for (Item item : Samples.listItems()) {
      String path = "d/f" + entries.size();
      LiveRecord record =
          Samples.createLiveRecord(new Dot(7, entries.size() + 1), path, item, Samples.HOLDERS);
      entries.add(
          new CheckpointEntry(path, new PathState(List.of(record), DotSet.ofRange(8, 1, 2))));
    }
    fuzzEnvelope(
        PageCodec.encodeEntries(entries),
        bytes -> PageCodec.listReferences(PageCodec.decodeEntries(bytes, VECTOR)));
    fuzzEnvelope(
        PageCodec.encodeReferences(PageCodec.listReferences(entries)), PageCodec::decodeReferences);
  }

  @Test
  void fuzzCheckpointAndHeader() throws IOException {
    byte[] header =
        ParsedCheckpoint.encodeHeader(VECTOR, List.of(CHUNKS), List.of(CHUNKS)).toByteArray();
    fuzzMessage(
        signCheckpoint(header).signed().toByteArray(),
        bytes -> Checkpoints.parseCheckpoint(Signed.parseFrom(bytes)));
    fuzzMessage(
        header,
        bytes ->
            ParsedCheckpoint.parseCheckpoint(signCheckpoint(bytes), ByteString.copyFrom(bytes))
                .listPageRanges());
  }

  @Test
  void fuzzCommitAndSegmentHeader() throws IOException {
    Replica replica = Replica.generateReplica("alice", grid.random);
    byte[] header =
        SegmentHeader.newBuilder()
            .setFormatVersion(1)
            .setReplicaId(replica.getId())
            .setFirstCounter(5)
            .setRecordCount(2)
            .addAllReferences(
                WireTypes.toRangeProtos(CHUNKS.stream().map(ChunkRef::range).toList()))
            .build()
            .toByteArray();
    Hash segmentId = Hash.computeHash(header);
    SignedCommit commit =
        Commits.signCommit(
            grid.alice,
            new Commits.Draft(
                grid.folder,
                replica,
                5,
                2,
                segmentId,
                CHUNKS,
                segmentId,
                Samples.HOLDERS,
                ByteString.EMPTY,
                /* isImport= */ false));
    fuzzMessage(
        commit.signed().toByteArray(),
        bytes -> Commits.parseCommit(Signed.parseFrom(bytes)).getDots());
    fuzzMessage(
        header,
        bytes -> {
          ParsedHeader parsed = ParsedHeader.parseHeader(ByteString.copyFrom(bytes));
          assertThat(parsed.getDots().containsDot(parsed.firstDot())).isTrue();
          parsed.checkCommit(commit);
        });
  }

  @Test
  void fuzzMembership() throws IOException {
    Membership membership =
        grid.applyChange(edit -> {
          edit.setRetention(grid.folder, Duration.ofDays(3));
          edit.setServerDraining(0, true);
          edit.revokeDevice("bob");
        });
    fuzzEnvelope(
        membership.toBytes(),
        bytes -> Membership.parseMembership(bytes, (_, _, _) -> true).listFolders(grid.alice));
  }

  @Test
  void fuzzIdentityAndEnrollmentRequest() throws IOException {
    fuzzEnvelope(grid.alice.toBytes(), Identity::parseIdentity);
    String request =
        EnrollmentRequests.formatRequest(
            new EnrollmentRequest.ForDevice("alice", grid.alice.getPublicIdentity()));
    Fuzzer.fuzzDecoder(
        List.of(request.getBytes(UTF_8)),
        Mutator::mutateBytes,
        bytes -> EnrollmentRequests.parseRequest(new String(bytes, UTF_8)));
  }

  @Test
  void fuzzChunkReferenceAndShares() throws IOException {
    byte[] plaintext = "compressible ".repeat(2000).getBytes(UTF_8);
    PackBuilder builder = new PackBuilder(grid.random, PageCodec.PUBLIC_KEYS);
    ChunkRef chunk = builder.appendChunk(plaintext);
    List<byte[]> shares = builder.buildPack().encodeShares(List.of(0, 4, 9));
    BiFunction<byte[], Integer, List<ShareSlice>> listSlices =
        (first, length) ->
            List.of(
                new ShareSlice(0, Arrays.copyOf(first, length)),
                new ShareSlice(4, Arrays.copyOf(shares.get(1), length)),
                new ShareSlice(9, Arrays.copyOf(shares.get(2), length)));
    ChunkDecoder decoder = new ChunkDecoder(PageCodec.PUBLIC_KEYS);

    Fuzzer.fuzzDecoder(
        List.of(shares.getFirst()),
        Mutator::mutateBytes,
        bytes ->
            assertThat(decoder.decodeChunk(chunk, listSlices.apply(bytes, chunk.range().length())))
                .isEqualTo(plaintext));
    fuzzMessage(
        WireTypes.toProto(chunk).toByteArray(),
        bytes -> {
          ChunkRef mutated = WireTypes.fromProto(ChunkProto.parseFrom(bytes));
          // No server sends a longer share than a frame holds.
          FormatException.checkRange("share length", mutated.range().length(), 1, 1 << 20);
          assertThat(
                  decoder.decodeChunk(
                      mutated, listSlices.apply(shares.getFirst(), mutated.range().length())))
              .isEqualTo(plaintext);
        });
  }

  @Test
  void fuzzSalts() throws IOException {
    for (int size :
        List.of(1, ChunkSalts.MAX_PAYLOAD_BYTES, 2 * ChunkSalts.MAX_PAYLOAD_BYTES + 1)) {
      byte[] plaintext = new byte[size];
      grid.random.nextBytes(plaintext);
      assertThat(ChunkSalts.removeSalts(ChunkSalts.insertSalts(plaintext, grid.random)))
          .isEqualTo(plaintext);
    }
    Fuzzer.fuzzDecoder(List.of(new byte[17]), Mutator::mutateBytes, ChunkSalts::removeSalts);
  }

  private SignedCheckpoint signCheckpoint(byte[] header) {
    return Checkpoints.signCheckpoint(
        grid.alice,
        new Checkpoints.Draft(
            grid.folder, "alice", 1, Hash.computeHash(header), 6, Samples.HOLDERS, true));
  }

  private static void fuzzMessage(byte[] sample, Fuzzer.Target target) throws IOException {
    Fuzzer.fuzzDecoder(List.of(sample), Mutator::mutateMessage, target);
  }

  private static void fuzzEnvelope(byte[] sample, Fuzzer.Target target) throws IOException {
    Fuzzer.fuzzDecoder(List.of(sample), DecoderFuzzTest::mutateEnvelope, target);
  }

  private static byte[] mutateEnvelope(Mutator mutator, byte[] framed) {
    byte[] message =
        mutator.mutateMessage(Arrays.copyOfRange(framed, 1, framed.length - Integer.BYTES));
    ByteBuffer result =
        ByteBuffer.allocate(1 + message.length + Integer.BYTES).put(framed[0]).put(message);
    CRC32C checksum = new CRC32C();
    checksum.update(result.array(), 0, result.position());
    return result.putInt((int) checksum.getValue()).array();
  }
}
