package no.flette.server;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import no.flette.core.DotSet;
import no.flette.core.Hash;
import no.flette.core.ServerSet;
import no.flette.grid.FolderId;
import no.flette.grid.format.ParsedCheckpoint;
import no.flette.grid.format.WireTypes;
import no.flette.grid.inspect.GridInspector;
import no.flette.grid.inspect.GridStatus;
import no.flette.grid.inspect.VerifyReport;
import no.flette.grid.proto.Announcement;
import no.flette.grid.proto.Barrier;
import no.flette.grid.proto.CheckpointStatus;
import no.flette.grid.proto.FeedCredit;
import no.flette.grid.proto.ListCheckpoints;
import no.flette.grid.proto.Notification;
import no.flette.grid.proto.PutCheckpoint;
import no.flette.grid.proto.Request;
import no.flette.grid.proto.Response;
import no.flette.grid.proto.Subscribe;
import no.flette.grid.rpc.RpcChannel;
import no.flette.grid.rpc.ServerLink;
import no.flette.grid.trust.Administrator;
import no.flette.grid.trust.Checkpoints;
import no.flette.grid.trust.FolderPermissions;
import no.flette.grid.trust.Identity;
import no.flette.grid.trust.Membership;
import no.flette.grid.trust.MembershipEdit;
import no.flette.grid.trust.MembershipStore;
import no.flette.grid.trust.Replica;
import no.flette.grid.trust.ServerInfo;
import no.flette.platform.fs.FileStat;
import no.flette.platform.net.Address;
import no.flette.platform.net.Network;
import no.flette.server.config.ServerConfig;
import no.flette.simulation.SimulatedDisk;
import no.flette.simulation.SimulatedNode;
import no.flette.simulation.SimulatedWorld;

/** Simulated servers, and devices that send them single requests. */
final class TestGrid {
  static final List<Integer> FIRST_TEN = listRange(0, 10);
  static final ServerConfig CONFIG = ServerConfig.DEFAULT.withReservedBytes(1 << 20);

  private static final Duration TIMEOUT = Duration.ofMinutes(2);
  private static final List<Identity> IDENTITIES =
      IntStream.range(0, 33)
          .mapToObj(seed -> Identity.generateIdentity(new SplittableRandom(seed)))
          .toList();

  /** A change that the administrator signs. */
  interface MembershipChange {
    void apply(MembershipEdit edit) throws IOException;
  }

  final SimulatedWorld world;
  final RandomGenerator random;
  final FolderId folderId;
  final Device writer;
  final Device reader;
  final Device outsider;

  private final ServerConfig config;
  private final Administrator administrator;
  private Membership initialMembership;
  private final List<SimulatedNode> nodes = new ArrayList<>();
  private final Map<Integer, StorageServer> servers = new TreeMap<>();
  private final Replica replica;
  private long lastCounter;

  /** Starts no server. */
  TestGrid(long seed, int serverCount, ServerConfig config) throws IOException {
    this.config = config;
    world = new SimulatedWorld(seed);
    random = world.forkRandom();
    administrator = Administrator.generateKeys(random);
    MembershipEdit edit = administrator.startEdit(administrator.createMembership());
    for (int number = 0; number < serverCount; number++) {
      enrollServer(edit, number);
    }
    folderId = edit.createFolder("a", Duration.ofDays(30), random);
    edit.addDevice("writer", IDENTITIES.get(30).getPublicIdentity());
    edit.addDevice("reader", IDENTITIES.get(31).getPublicIdentity());
    edit.addDevice("outsider", IDENTITIES.get(32).getPublicIdentity());
    edit.grantAccess("writer", folderId, true);
    edit.grantAccess("reader", folderId, false);
    initialMembership = edit.toMembership();
    writer = new Device("writer", IDENTITIES.get(30));
    reader = new Device("reader", IDENTITIES.get(31));
    outsider = new Device("outsider", IDENTITIES.get(32));
    replica = Replica.generateReplica("writer", random);
  }

  /** Returns a grid in which every server has recovered. */
  static TestGrid startGrid(int serverCount, ServerConfig config) throws IOException {
    TestGrid grid = new TestGrid(1, serverCount, config);
    grid.startServers(listRange(0, serverCount));
    grid.awaitRecovery(listRange(0, serverCount));
    return grid;
  }

  static List<Integer> listRange(int start, int end) {
    return IntStream.range(start, end).boxed().toList();
  }

  SimulatedNode getNode(int number) {
    return nodes.get(number);
  }

  SimulatedDisk getDisk(int number) {
    return nodes.get(number).getDisk("data");
  }

  StorageServer getServer(int number) {
    return servers.get(number);
  }

  void startServers(List<Integer> numbers) throws IOException {
    for (int number : numbers) {
      List.of(writer, reader, outsider).forEach(device -> device.disconnectFromServer(number));
      SimulatedNode node = nodes.get(number);
      Identity identity = IDENTITIES.get(number);
      servers.put(
          number,
          StorageServer.startServer(
              node.getEnvironment(),
              node.getNetwork(identity.getFingerprint()),
              identity,
              openMembership(node),
              node.getFileSystem("data"),
              node.getStores(),
              config));
    }
  }

  /** Returns the network of a server's node, for a test that takes the role of that server. */
  Network getNetwork(int number) {
    return nodes.get(number).getNetwork(getServerInfo(number).fingerprint());
  }

  ServerInfo getServerInfo(int number) {
    return initialMembership.findServer(number).orElseThrow();
  }

  /** Enrolls and starts {@code count} more servers. */
  void addServers(int count) throws IOException {
    List<Integer> numbers = listRange(nodes.size(), nodes.size() + count);
    changeMembership(edit -> {
      for (int number : numbers) {
        enrollServer(edit, number);
      }
    });
    initialMembership = writer.membership.getMembership();
    world.awaitResult(reader.membership.mergeStatements(initialMembership.listStatements()));
    startServers(numbers);
  }

  private void enrollServer(MembershipEdit edit, int number) throws IOException {
    nodes.add(world.addNode("s" + number));
    edit.addServer(
        number, new Address("s" + number, 7000), IDENTITIES.get(number).getFingerprint());
  }

  void crashServers(List<Integer> numbers) {
    numbers.forEach(number -> nodes.get(number).crashNode());
  }

  void wipeAndStartServers(List<Integer> numbers) throws IOException {
    numbers.forEach(number -> nodes.get(number).wipeDisks());
    startServers(numbers);
  }

  void awaitRecovery(List<Integer> numbers) {
    waitUntil(() -> numbers.stream().noneMatch(number -> servers.get(number).isRecovering()));
  }

  void waitUntil(BooleanSupplier condition) {
    assertThat(world.runUntil(condition, TIMEOUT)).as("condition within " + TIMEOUT).isTrue();
  }

  void runForSeconds(long seconds) {
    world.runFor(Duration.ofSeconds(seconds));
  }

  /** Gives the change to the writer, which passes it to the servers that it is connected to. */
  void changeMembership(MembershipChange change) throws IOException {
    startMembershipChange(change);
    runForSeconds(1);
  }

  /** Like {@link #changeMembership}, without time for the servers to act on it. */
  void startMembershipChange(MembershipChange change) throws IOException {
    startMembershipChange(writer, change);
  }

  void startMembershipChange(Device recipient, MembershipChange change) throws IOException {
    MembershipEdit edit = administrator.startEdit(recipient.membership.getMembership());
    change.apply(edit);
    world.awaitResult(recipient.membership.mergeStatements(edit.signStatements()));
  }

  TestSegment createSegment(int shareBytes, List<Integer> holders) {
    return createSegment(++lastCounter, shareBytes, holders);
  }

  TestSegment createSegment(long counter, int shareBytes, List<Integer> holders) {
    return TestSegment.createSegment(
        random, writer.identity, folderId, replica, counter, shareBytes, holders);
  }

  /** Prepares and commits a new segment on each of {@code holders}. */
  TestSegment writeSegment(int shareBytes, List<Integer> holders) throws IOException {
    TestSegment segment = createSegment(shareBytes, holders);
    storeSegment(segment, holders);
    return segment;
  }

  /** Writes segments of varied sizes, each to 10 random servers. */
  List<TestSegment> writeRandomSegments(int count) throws IOException {
    List<TestSegment> segments = new ArrayList<>();
    for (int index = 0; index < count; index++) {
      List<Integer> numbers = new ArrayList<>(listRange(0, nodes.size()));
      Collections.shuffle(numbers, random);
      segments.add(
          writeSegment(index == 0 ? 1_200_000 : random.nextInt(1, 40_000), numbers.subList(0, 10)));
    }
    return segments;
  }

  void prepareSegment(TestSegment segment, List<Integer> numbers) throws IOException {
    for (int number : numbers) {
      Response response =
          writer.callServer(number, segment.createPrepare(segment.encodeShare(number)));
      assertThat(response.getMissingRanges().getRangesList()).isEmpty();
    }
  }

  void storeSegment(TestSegment segment, List<Integer> numbers) throws IOException {
    prepareSegment(segment, numbers);
    for (int number : numbers) {
      writer.callServer(number, segment.createPutCommit());
    }
  }

  /** Returns whether server {@code number} returns exactly its share of {@code segment}. */
  boolean hasShare(int number, TestSegment segment) throws IOException {
    return reader
        .callServer(number, segment.createGetShares())
        .getShares()
        .getShares(0)
        .equals(segment.encodeShare(number));
  }

  /** Stores a checkpoint on the first 10 servers. It covers {@code live} and {@code dead}. */
  TestCheckpoint writeCheckpoint(List<TestSegment> live, List<TestSegment> dead)
      throws IOException {
    return storeCheckpoint(createCheckpoint(live, dead));
  }

  TestCheckpoint storeCheckpoint(TestCheckpoint checkpoint) throws IOException {
    for (int number : FIRST_TEN) {
      writer.callServer(number, checkpoint.createPutShares(number));
      assertThat(
              writer
                  .callServer(number, checkpoint.createPutCheckpoint())
                  .getMissingRanges()
                  .getRangesList())
          .isEmpty();
    }
    return checkpoint;
  }

  TestCheckpoint createCheckpoint(List<TestSegment> live, List<TestSegment> dead)
      throws IOException {
    return createCheckpoint(live, TestSegment.collectDots(dead));
  }

  /** Returns the draft of a milestone without pages. {@code index} makes it distinct. */
  PutCheckpoint createMilestoneDraft(int index, boolean isArchive) throws IOException {
    FolderPermissions permissions =
        new FolderPermissions(
            writer.identity, isArchive ? administrator : null, writer.membership, folderId);
    ByteString header = ParsedCheckpoint.encodeHeader(DotSet.EMPTY, List.of(), List.of());
    Checkpoints.Draft draft =
        new Checkpoints.Draft(
            folderId,
            permissions.getDeviceName(),
            index,
            Hash.computeHash(header.toByteArray()),
            0,
            new ServerSet(FIRST_TEN),
            /* isVerified= */ false);
    return PutCheckpoint.newBuilder()
        .setCheckpoint(permissions.signMilestone(draft, Duration.ofDays(1)).signed())
        .setHeader(header)
        .build();
  }

  TestCheckpoint createCheckpoint(List<TestSegment> live, DotSet deadDots) throws IOException {
    return TestCheckpoint.createCheckpoint(
        random,
        writer.identity,
        folderId,
        writer.node.getEnvironment().clock().getWallMillis(),
        live,
        deadDots);
  }

  List<CheckpointStatus> listCheckpoints(int number) throws IOException {
    return reader
        .callServer(
            number,
            Request.newBuilder()
                .setFolderId(folderId.value())
                .setListCheckpoints(ListCheckpoints.getDefaultInstance()))
        .getCheckpoints()
        .getEntriesList();
  }

  long getVolumeBytes(int number) {
    return getDisk(number).listRecursively().values().stream()
        .filter(stat -> stat.type() == FileStat.Type.FILE)
        .mapToLong(FileStat::size)
        .sum();
  }

  VerifyReport verifyShares() throws IOException {
    return world.awaitResult(reader.createInspector().verifyShares());
  }

  GridStatus readStatus() throws IOException {
    return world.awaitResult(reader.createInspector().readStatus());
  }

  private MembershipStore openMembership(SimulatedNode node) throws IOException {
    if (node.getDisk("home").statPath(MembershipStore.FILE_NAME) == null) {
      MembershipStore.createStore(node.getFileSystem("home"), initialMembership);
    }
    return MembershipStore.openStore(node.getEnvironment().scheduler(), node.getFileSystem("home"));
  }

  /** Connects to each server on first use, and records its announcements. */
  final class Device implements ServerLink.Listener {
    final Identity identity;
    final List<Announcement> announcements = new ArrayList<>();

    final List<CheckpointStatus> checkpoints = new ArrayList<>();
    final SimulatedNode node;
    private final MembershipStore membership;
    private final Map<Integer, ServerLink> links = new TreeMap<>();

    Device(String name, Identity identity) throws IOException {
      this.identity = identity;
      this.node = world.addNode(name);
      this.membership = openMembership(node);
    }

    GridInspector createInspector() {
      return new GridInspector(
          node.getEnvironment(), node.getNetwork(identity.getFingerprint()), identity, membership);
    }

    CompletableFuture<Response> sendRequest(int number, Request.Builder request) {
      return connectToServer(number).sendRequest(request.build());
    }

    Response callServer(int number, Request.Builder request) throws IOException {
      return world.awaitResult(sendRequest(number, request));
    }

    void subscribeToServer(int number, DotSet known, int credit) throws IOException {
      announcements.clear();
      callServer(
          number,
          Request.newBuilder()
              .setFolderId(folderId.value())
              .setSubscribe(
                  Subscribe.newBuilder().setKnown(WireTypes.toProto(known)).setCredit(credit)));
    }

    void addCredit(int number, int credit) {
      connectToServer(number)
          .findChannel()
          .orElseThrow()
          .sendNotification(
              Notification.newBuilder()
                  .setFolderId(folderId.value())
                  .setFeedCredit(FeedCredit.newBuilder().setCredit(credit))
                  .build());
    }

    CompletableFuture<Response> sendBarrier(int number) {
      return sendRequest(
          number,
          Request.newBuilder()
              .setFolderId(folderId.value())
              .setBarrier(Barrier.getDefaultInstance()));
    }

    boolean hasAnnouncement(TestSegment segment) {
      return announcements.stream()
          .anyMatch(announcement -> announcement.getCommit().equals(segment.commit().signed()));
    }

    /** Discards the connection to an earlier run of a server. */
    void disconnectFromServer(int number) {
      ServerLink link = links.remove(number);
      if (link != null) {
        link.setEnabled(false);
      }
    }

    @Override
    public void onUp(RpcChannel channel) {}

    @Override
    public void onDown(IOException cause) {}

    @Override
    public void onNotification(Notification notification) {
      announcements.addAll(notification.getFeedBatch().getAnnouncementsList());
      if (notification.hasCheckpoint()) {
        checkpoints.add(notification.getCheckpoint());
      }
    }

    private ServerLink connectToServer(int number) {
      ServerLink link =
          links.computeIfAbsent(
              number,
              _ ->
                  new ServerLink(
                      node.getEnvironment(),
                      node.getNetwork(identity.getFingerprint()),
                      identity.getFingerprint(),
                      membership,
                      number,
                      this));
      link.setEnabled(true);
      waitUntil(link::isUp);
      return link;
    }
  }
}
