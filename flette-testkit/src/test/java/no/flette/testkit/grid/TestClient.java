package no.flette.testkit.grid;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import no.flette.core.Chain;
import no.flette.core.Change;
import no.flette.core.CommittedSegment;
import no.flette.core.Dot;
import no.flette.core.DotSet;
import no.flette.core.FileId;
import no.flette.core.Hash;
import no.flette.core.Item;
import no.flette.core.LegacyRecords;
import no.flette.core.LogRecord;
import no.flette.core.SegmentMerge;
import no.flette.core.Version;
import no.flette.grid.FolderId;
import no.flette.grid.Priority;
import no.flette.grid.checkpoint.CheckpointReader;
import no.flette.grid.client.GridClient;
import no.flette.grid.content.FolderContent;
import no.flette.grid.content.Upload;
import no.flette.grid.log.CommitStore;
import no.flette.grid.log.FolderLog;
import no.flette.grid.log.FolderLog.PreparedSegment;
import no.flette.platform.Lane;
import no.flette.simulation.SimulatedWorld;
import no.flette.testkit.process.TestFiles;
import no.flette.testkit.simulator.SimulatedCluster;
import no.flette.testkit.simulator.SimulatedDevice;

/** One run of a grid client on a simulated device, with a listener in place of the index. */
final class TestClient implements FolderLog.Listener, CommitStore {
  static final Duration TIMEOUT = Duration.ofMinutes(2);

  final SimulatedDevice host;
  final GridClient client;
  final FolderLog log;
  final FolderContent content;
  final List<CommittedSegment> delivered = new ArrayList<>();
  int outOfOrderCount;

  private final Map<Dot, ByteString> savedCommits = new TreeMap<>();
  private final SimulatedWorld world;
  private DotSet knowledge = DotSet.EMPTY;
  private DotSet lostSegmentDots = DotSet.EMPTY;
  private DotSet checkpointDots = DotSet.EMPTY;

  /** Starts a client with empty knowledge and waits until it reaches every running server. */
  TestClient(SimulatedCluster cluster, int deviceIndex) throws IOException {
    world = cluster.getWorld();
    host = cluster.getDevice(deviceIndex);
    client =
        new GridClient(
            host.getEnvironment(),
            host.getNetwork(),
            host.getIdentity(),
            host.getMembershipStore());
    log = client.openLog(getFolderId(cluster));
    content = client.openContent(getFolderId(cluster));
    log.subscribeToFeeds(this);
    client.setOnline(true);
    awaitReachableCount(
        (int) cluster.getServers().stream().filter(server -> server.isRunning()).count());
  }

  static SimulatedCluster startServers(int serverCount) throws IOException {
    SimulatedCluster cluster = new SimulatedCluster(1, serverCount, 3);
    cluster.startServers();
    return cluster;
  }

  static FolderId getFolderId(SimulatedCluster cluster) {
    return cluster.getInitialMembership().listFolders().getFirst().id();
  }

  static byte[] generateBytes(int size) {
    return TestFiles.generateBytes(size, size);
  }

  static LogRecord createRecord(String path, Item item) {
    Change change = item == null ? new Change.Remove(false) : new Change.Save(item, 0);
    Chain chain = LegacyRecords.createChain(FileId.ofRandom(path, 1), path);
    return new LogRecord(
        chain, change, 0, true, DotSet.EMPTY, DotSet.EMPTY, DotSet.EMPTY, DotSet.EMPTY, null);
  }

  static Version getVersion(CommittedSegment committed, int index) {
    return new SegmentMerge(committed, DotSet.EMPTY).getLiveRecord(index).findVersion();
  }

  @Override
  public DotSet getKnowledge() {
    return knowledge;
  }

  @Override
  public void onSegment(CommittedSegment committed, boolean isLive) {
    DotSet dots = committed.segment().getDots();
    assertThat(knowledge.containsAll(dots)).as("%s is delivered twice", dots).isFalse();
    outOfOrderCount += knowledge.containsAll(committed.segment().context()) ? 0 : 1;
    knowledge = knowledge.computeUnion(dots);
    delivered.add(committed);
  }

  @Override
  public CompletableFuture<Void> mergeCheckpoint(CheckpointReader checkpoint) {
    return checkpoint
        .readPages(0, "", _ -> {})
        .thenRun(() -> knowledge = knowledge.computeUnion(checkpoint.getVector()));
  }

  @Override
  public Optional<CompletableFuture<DotSet>> resumeCheckpointMerge() {
    return Optional.empty();
  }

  @Override
  public ByteString loadBaseVector() {
    return ByteString.EMPTY;
  }

  @Override
  public void saveBaseVector(ByteString bytes) {}

  @Override
  public CommitStore getCommitStore() {
    return this;
  }

  @Override
  public void saveCommit(Dot firstDot, ByteString signedCommit) {
    savedCommits.put(firstDot, signedCommit);
  }

  @Override
  public List<ByteString> listCommits(DotSet dots) {
    return savedCommits.keySet().stream().filter(dots::containsDot).map(savedCommits::get).toList();
  }

  @Override
  public void deleteCommits(DotSet dots) {
    savedCommits.keySet().removeIf(dots::containsDot);
    checkpointDots = checkpointDots.computeUnion(dots);
  }

  @Override
  public DotSet getCheckpointDots() {
    return checkpointDots;
  }

  @Override
  public DotSet getLostSegmentDots() {
    return lostSegmentDots;
  }

  @Override
  public void setLostSegmentDots(DotSet dots) {
    lostSegmentDots = dots;
  }

  @Override
  public boolean isIndexChecked() {
    return true;
  }

  @Override
  public void markIndexChecked() {}

  @Override
  public void onConnectivityChange() {}

  void waitUntil(BooleanSupplier condition) {
    assertThat(world.runUntil(condition, TIMEOUT)).as("condition within %s", TIMEOUT).isTrue();
  }

  void awaitReachableCount(int expectedCount) {
    waitUntil(() -> client.getReachableServerCount() == expectedCount);
  }

  Upload uploadFiles(Lane lane, byte[]... files) throws IOException {
    List<FolderContent.SmallFile> batch = new ArrayList<>();
    for (byte[] bytes : files) {
      batch.add(new FolderContent.SmallFile(bytes, Hash.computeHash(bytes)));
    }
    return host.awaitResult(() -> content.uploadBatch(Priority.of(lane, 0), batch));
  }

  /** Prepares one record per content of {@code uploads}. */
  PreparedSegment prepareSegment(Upload... uploads) throws IOException {
    List<LogRecord> records = new ArrayList<>();
    for (Upload upload : uploads) {
      upload
          .getContents()
          .forEach(file ->
              records.add(createRecord("file" + records.size(), new Item.File(file, 0, false))));
    }
    return prepareSegment(records, List.of(uploads));
  }

  PreparedSegment prepareSegment(List<LogRecord> records, List<Upload> uploads) throws IOException {
    PreparedSegment prepared =
        host.awaitResult(() -> log.prepareSegment(Lane.INTERACTIVE, knowledge, records, uploads));
    knowledge = knowledge.computeUnion(prepared.segment().segment().getDots());
    return prepared;
  }

  CommittedSegment commitSegment(PreparedSegment prepared) throws IOException {
    host.awaitResult(() -> log.publishCommit(prepared.commit()));
    return prepared.segment();
  }

  /** Uploads, prepares and commits {@code files} as one segment. */
  CommittedSegment saveFiles(byte[]... files) throws IOException {
    return commitSegment(prepareSegment(uploadFiles(Lane.INTERACTIVE, files)));
  }

  byte[] readContent(CommittedSegment committed, int index) throws IOException {
    return host.awaitResult(() ->
        content
            .downloadBatch(Priority.SMALL_SAVE, List.of(getVersion(committed, index)))
            .getFirst());
  }

  void awaitBarrier() throws IOException {
    host.awaitResult(log::awaitBarrier);
  }
}
