package no.flette.testkit.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;
import no.flette.core.DotSet;
import no.flette.core.Hash;
import no.flette.core.PathKeys;
import no.flette.device.Device;
import no.flette.grid.format.ParsedCheckpoint;
import no.flette.grid.format.SignedCheckpoint;
import no.flette.grid.format.WireTypes;
import no.flette.grid.pool.ServerPool;
import no.flette.grid.proto.Frame;
import no.flette.grid.proto.PutCheckpoint;
import no.flette.grid.proto.Request;
import no.flette.grid.trust.Checkpoints;
import no.flette.platform.Lane;
import no.flette.platform.store.KeyValueStore;
import no.flette.platform.store.RowChecksums;
import no.flette.simulation.FileSystemProfile;
import no.flette.testkit.simulator.SimulatedCluster;
import no.flette.testkit.simulator.SimulatedDevice;
import no.flette.testkit.simulator.SimulatedServer;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** One device's error in a checkpoint removes and frees nothing (I11). */
class WrongCheckpointScenarioTest extends BaseScenarioTest {
  /** Long enough for a checkpoint to become the base, and for the collection of what it omits. */
  private static final int COLLECTION_SECONDS = 60;

  private static final Map<String, String> FILES = Map.of("contract", "signed", "plan", "v2");

  /** Edits the rows of a stopped device's index. */
  private interface IndexEdit {
    void editRows(KeyValueStore store) throws IOException;
  }

  private int signedCount;

  @BeforeEach
  void writeFiles() throws IOException {
    startCluster(new SimulatedCluster(1, 10, 3, Duration.ofSeconds(8)), FileSystemProfile.LINUX);
    alpha.writeText("contract", "signed");
    writeAndSync(alpha, "plan", "v1");
    runFor(COLLECTION_SECONDS);
  }

  @Test
  void lostIndexRowRemovesNoFile() throws IOException {
    editIndex(store -> store.deleteKey(getEntryKey("contract")));
    beta.getDisk().deleteFile("contract");

    saveOnBetaAlone();

    assertThat(beta.readAllTexts()).as("files after the rebuild").isEqualTo(FILES);
    assertOnOldAndNewDevice(FILES);
  }

  @Test
  void wrongIndexOfTheLastReleaseIsRebuiltWithoutAWrite() throws IOException {
    editIndex(store -> {
      store.deleteKey(getEntryKey("contract"));
      store.deleteKey("Kchecked".getBytes(StandardCharsets.UTF_8));
    });
    beta.getDisk().deleteFile("contract");

    beta.startProcess();

    waitUntil(() -> containsText(beta, "signed"));
  }

  @Test
  void staleIndexRowRevivesNoFile() throws IOException {
    // Without a local file, the stale row is no reason for a publication.
    writeAndSync(alpha, "aux", "obsolete");
    beta.getNode().wipeDisks();
    beta.getNode().setFileSystemProfile(FileSystemProfile.WINDOWS);
    beta.startProcess();
    runFor(10);
    List<byte[]> staleValues = new ArrayList<>();
    editIndex(store -> staleValues.add(store.getValue(getEntryKey("aux"))));
    beta.startProcess();
    alpha.getDisk().deleteFile("aux");
    cluster.awaitSynced();
    runFor(COLLECTION_SECONDS);
    editIndex(store -> store.putValue(getEntryKey("aux"), staleValues.getFirst()));
    List<PutCheckpoint> published = new ArrayList<>();
    rewriteCheckpoints(
        beta,
        original -> {
          published.add(original);
          return original;
        });

    saveOnBetaAlone();

    assertThat(Checkpoints.parseCheckpoint(published.getFirst().getCheckpoint()).entryCount())
        .isEqualTo(FILES.size());

    assertOnOldAndNewDevice(FILES);
  }

  @Test
  void futureCountersInAnIndexHideNoLaterSave() throws IOException {
    editIndex(store -> {
      for (KeyValueStore.Row row : store.scanRows(new byte[] {'k'}, new byte[] {'l'}, 100)) {
        DotSet dots = DotSet.ofRange(ByteBuffer.wrap(row.key()).getLong(1), 1, 1000);
        store.putValue(
            row.key(),
            RowChecksums.appendChecksum(row.key(), WireTypes.toProto(dots).toByteArray()));
      }
    });
    // The writer keeps its replica, but publishes no checkpoint.
    rewriteCheckpoints(alpha, _ -> PutCheckpoint.getDefaultInstance());
    gamma.getNode().crashNode();
    beta.startProcess();
    runFor(COLLECTION_SECONDS);

    alpha.writeText("plan", "v2");
    alpha.awaitAcknowledged();

    assertOnOldAndNewDevice(FILES);
    assertEverywhere(FILES);
  }

  /** Release 0.1.0 signed every checkpoint in this way. */
  @Test
  void unverifiedCheckpointWithoutEntriesRemovesAndFreesNothing() throws IOException {
    rewriteCheckpoints(beta, original -> signWithoutEntries(original, /* isVerified= */ false));

    saveOnBetaAlone();

    assertThat(signedCount).isPositive();
    assertOnOldAndNewDevice(FILES);
  }

  @Test
  void checkpointOfAFormerWriterOnOneServerRemovesNothing() throws IOException {
    SimulatedServer staleServer = cluster.getServer(9);
    cluster
        .getServers()
        .forEach(server ->
            cluster
                .getWorld()
                .getNetwork()
                .partitionNodes(staleServer.getNode(), server.getNode()));
    List<PutCheckpoint> withheld = new ArrayList<>();
    rewriteCheckpoints(
        beta,
        original -> {
          withheld.add(signWithoutEntries(original, /* isVerified= */ true));
          return PutCheckpoint.getDefaultInstance();
        });
    saveOnBetaAlone();
    beta.getNode().crashNode();
    rewriteCheckpoints(beta, UnaryOperator.identity());
    ServerPool pool =
        new ServerPool(
            beta.getEnvironment(),
            beta.getNetwork(),
            beta.getIdentity().getFingerprint(),
            beta.getMembershipStore());
    pool.startLinks();
    pool.setOnline(true);
    cluster
        .getServers()
        .subList(0, 9)
        .forEach(server ->
            cluster.getWorld().getNetwork().partitionNodes(beta.getNode(), server.getNode()));
    changeMembership(edit -> edit.revokeDevice(beta.getDeviceName()));
    Request request =
        Request.newBuilder()
            .setFolderId(getFolderId().value())
            .setPutCheckpoint(withheld.getLast())
            .build();
    beta.awaitResult(() -> pool.getServer(9).sendRequest(Lane.BULK, request));
    // The returning device reaches only that server at first, so it misses the revocation too.
    for (SimulatedServer server : cluster.getServers().subList(0, 9)) {
      cluster.getWorld().getNetwork().partitionNodes(alpha.getNode(), server.getNode());
    }
    alpha.startProcess();
    runFor(COLLECTION_SECONDS);
    assertThat(alpha.readAllTexts()).containsKey("contract");

    cluster.getWorld().getNetwork().healPartitions();
    runFor(COLLECTION_SECONDS);
    assertOnOldAndNewDevice(FILES);
  }

  /** The result also claims a dot that no log has, so every device needs it. */
  private PutCheckpoint signWithoutEntries(PutCheckpoint original, boolean isVerified) {
    signedCount++;
    try {
      SignedCheckpoint signed = Checkpoints.parseCheckpoint(original.getCheckpoint());
      DotSet vector =
          ParsedCheckpoint.parseCheckpoint(signed, original.getHeader())
              .vector()
              .computeUnion(DotSet.ofRange(1, 1, 1));
      ByteString header = ParsedCheckpoint.encodeHeader(vector, List.of(), List.of());
      Checkpoints.Draft draft =
          new Checkpoints.Draft(
              getFolderId(),
              signed.device(),
              signed.timeMillis(),
              Hash.computeHash(header.toByteArray()),
              0,
              signed.holders(),
              isVerified);
      return PutCheckpoint.newBuilder()
          .setCheckpoint(Checkpoints.signCheckpoint(beta.getIdentity(), draft).signed())
          .setHeader(header)
          .build();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private void rewriteCheckpoints(SimulatedDevice writer, UnaryOperator<PutCheckpoint> rewriter) {
    cluster
        .getWorld()
        .getNetwork()
        .setFrameRewriter((sender, message, bytes) -> {
          if (!sender.equals(writer.getNode())
              || !((Frame) message).getRequest().hasPutCheckpoint()) {
            return bytes;
          }
          Frame.Builder frame = ((Frame) message).toBuilder();
          return frame
              .setRequest(
                  frame.getRequest().toBuilder()
                      .setPutCheckpoint(rewriter.apply(frame.getRequest().getPutCheckpoint())))
              .build()
              .toByteArray();
        });
  }

  private void editIndex(IndexEdit edit) throws IOException {
    beta.getNode().crashNode();
    try (KeyValueStore store =
        beta.getNode().getStores().openStore(Device.getStoreName(getFolderId()))) {
      assertThat(store.getValue(getEntryKey("contract"))).isNotNull();
      edit.editRows(store);
      store.commitWrites();
      store.syncCommits();
    }
  }

  private static byte[] getEntryKey(String path) {
    return ("t" + PathKeys.getIndexKey(path)).getBytes(StandardCharsets.UTF_8);
  }

  private void saveOnBetaAlone() throws IOException {
    cluster.getDevices().forEach(device -> device.getNode().crashNode());
    beta.startProcess();
    beta.writeText("plan", "v2");
    runFor(COLLECTION_SECONDS);
  }

  private void assertOnOldAndNewDevice(Map<String, String> expected) throws IOException {
    gamma.getNode().wipeDisks();
    cluster.startAll();
    for (SimulatedDevice device : List.of(alpha, gamma)) {
      device.awaitSynced();
      assertThat(device.readAllTexts()).as("files on %s", device).isEqualTo(expected);
    }
  }
}
