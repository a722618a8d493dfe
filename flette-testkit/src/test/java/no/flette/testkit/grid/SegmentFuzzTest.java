package no.flette.testkit.grid;

import static no.flette.testkit.grid.TestClient.generateBytes;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.random.RandomGenerator;
import no.flette.core.Content;
import no.flette.core.DotSet;
import no.flette.core.Item;
import no.flette.grid.format.Envelope;
import no.flette.grid.format.ItemCodec;
import no.flette.grid.format.WireTypes;
import no.flette.grid.proto.ChainProto;
import no.flette.grid.proto.ChangeProto;
import no.flette.grid.proto.LegacyRecordProto;
import no.flette.grid.proto.NodeProto;
import no.flette.grid.proto.RecordProto;
import no.flette.grid.proto.SegmentProto;
import no.flette.grid.trust.Replica;
import no.flette.platform.Lane;
import no.flette.simulation.FileSystemProfile;
import no.flette.simulation.fuzz.Mutator;
import no.flette.testkit.simulator.SimulatedCluster;
import no.flette.testkit.simulator.SimulatedDevice;
import org.junit.jupiter.params.Parameter;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A device with write access signs records that no correct device writes. */
@ParameterizedClass
@ValueSource(booleans = {false, true})
class SegmentFuzzTest {
  private static final List<String> PATHS = List.of("a", "A", "a/b", "A/b", "a/b/c", "f.dwg");

  private static final List<FileSystemProfile> PROFILES = List.of(FileSystemProfile.values());

  @Parameter boolean isLegacy;

  private SimulatedCluster cluster;
  private SimulatedDevice reader;
  private RawWriter writer;
  private Replica replica;
  private long lastCounter;
  private Item smallFile;

  @ParameterizedTest(name = "seed {0}")
  @MethodSource("no.flette.simulation.fuzz.Fuzzer#listSeeds")
  void mutatedRecordsStopNoDevice(long seed) throws IOException {
    startCluster(seed, PROFILES.get(Math.floorMod(seed, PROFILES.size())));
    Content large =
        new TestClient(cluster, 2)
            .uploadFiles(Lane.BULK, generateBytes(50_000))
            .getContents()
            .getFirst();
    List<Item> items =
        List.of(
            smallFile,
            new Item.File(large, 1, true),
            new Item.Directory(),
            new Item.Symlink("../a"),
            new Item.File(
                new Content(2 << 20, large.hash(), large.chunks(), large.listRanges()), 1, false));
    RandomGenerator random = cluster.getWorld().forkRandom();
    Mutator mutator = new Mutator(random);

    for (int count = 0; count < 100; count++) {
      SegmentProto.Builder segment =
          createSegment(
              PATHS.get(random.nextInt(PATHS.size())), items.get(random.nextInt(items.size())));
      if (lastCounter > 1 && random.nextBoolean()) {
        // May cover the record's own dot, and dots that do not exist yet.
        DotSet context = DotSet.ofRange(replica.getId(), 1, random.nextLong(1, lastCounter + 3));
        segment.setContext(WireTypes.toProto(context));
      }
      byte[] message = mutator.mutateMessage(segment.build().toByteArray());
      SegmentProto mutated;
      try {
        mutated = SegmentProto.parseFrom(message);
      } catch (IOException _) {
        mutated = segment.build();
      }
      writer.commitBody(replica, lastCounter, encodeSegment(mutated));
      cluster.getWorld().runFor(Duration.ofMillis(random.nextInt(300)));
    }

    reader.restartProcess();
    assertStillSyncing();
  }

  @ParameterizedTest
  @EnumSource
  void noRecordIsInstalledOutsideItsPath(FileSystemProfile profile) throws IOException {
    startCluster(1, profile);
    commitRecord("target", new Item.Directory());
    commitRecord("link", new Item.Symlink("target"));
    commitRecord("private", new Item.Symlink(".flette"));
    cluster.getWorld().runFor(Duration.ofSeconds(5));
    assertThat(reader.getDisk().readSymlink("link")).isEqualTo("target");
    List<String> invalidPaths =
        List.of(
            "../escaped",
            "/escaped",
            "target/../escaped",
            "target//escaped",
            ".flette/escaped",
            ".FLETTE/escaped",
            ".\ufb02ette/escaped",
            ".fle\u200dtte/escaped",
            ".flette./escaped",
            "FLETTE~1/escaped");
    List<String> pathsBelowLinks =
        List.of("link/child", "LINK/child", "private/child", "PRIVATE/child");

    for (String path : invalidPaths) {
      commitRecord(path, smallFile);
    }
    for (String path : pathsBelowLinks) {
      commitRecord(path, smallFile);
    }
    cluster.getWorld().runFor(Duration.ofSeconds(10));

    List<String> installed = new ArrayList<>(reader.getDisk().listRecursively().keySet());
    assertThat(installed).noneMatch(path -> path.contains("escaped"));
    assertThat(installed)
        .filteredOn(path -> path.endsWith("child"))
        .isNotEmpty()
        .isSubsetOf(pathsBelowLinks);
    assertStillSyncing();
  }

  private void startCluster(long seed, FileSystemProfile profile) throws IOException {
    cluster = new SimulatedCluster(seed, 10, 4);
    cluster.startServers();
    reader = cluster.getDevice(0);
    reader.getNode().setFileSystemProfile(profile);
    reader.startProcess();
    cluster.getDevice(3).startProcess();
    cluster.awaitSynced();
    smallFile =
        new TestClient(cluster, 2)
            .saveFiles(generateBytes(100))
            .segment()
            .records()
            .getFirst()
            .findItem();
    writer = new RawWriter(cluster, 1);
    replica = Replica.generateReplica("d001", cluster.getWorld().forkRandom());
  }

  private SegmentProto.Builder createSegment(String path, Item item) {
    SegmentProto.Builder segment =
        SegmentProto.newBuilder().setReplicaId(replica.getId()).setFirstCounter(++lastCounter);
    if (isLegacy) {
      return segment.addLegacyRecords(
          LegacyRecordProto.newBuilder()
              .setPath(path)
              .setItem(ItemCodec.toProto(item))
              .setTimeDeltaMillis(1)
              .setRankDelta(1));
    }
    ChainProto.Builder chain = null;
    for (String name : path.split("/", -1)) {
      if (chain != null) {
        segment.addAncestors(chain);
      }
      chain = ChainProto.newBuilder().setParentNumber(segment.getAncestorsCount()).setName(name);
    }
    if (!(item instanceof Item.Directory)) {
      chain.setNode(NodeProto.newBuilder().setNonce(lastCounter));
    }
    ChangeProto.Save.Builder save =
        ChangeProto.Save.newBuilder().setItem(ItemCodec.toProto(item)).setRankDelta(1);
    return segment.addRecords(
        RecordProto.newBuilder()
            .setChain(chain)
            .setChange(ChangeProto.newBuilder().setSave(save))
            .setTimeDeltaMillis(1));
  }

  private byte[] encodeSegment(SegmentProto segment) {
    return new Envelope("segment", isLegacy ? 1 : 3, 1 << 26).wrapMessage(segment);
  }

  private void commitRecord(String path, Item item) throws IOException {
    SegmentProto segment = createSegment(path, item).build();
    writer.commitBody(replica, lastCounter, encodeSegment(segment));
  }

  private void assertStillSyncing() throws IOException {
    SimulatedDevice other = cluster.getDevice(3);
    reader.writeText("sent", "sent");
    other.writeText("received", "received");
    assertThat(
            cluster
                .getWorld()
                .runUntil(
                    () ->
                        other.listEntries().containsKey("sent")
                            && reader.listEntries().containsKey("received"),
                    Duration.ofMinutes(1)))
        .as("both saves arrive within 60 s")
        .isTrue();
  }
}
