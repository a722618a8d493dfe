package no.flette.testkit.grid;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import no.flette.core.ChunkRef;
import no.flette.core.Dot;
import no.flette.core.DotSet;
import no.flette.core.Hash;
import no.flette.core.PackRange;
import no.flette.core.ServerSet;
import no.flette.grid.coding.FolderKeys;
import no.flette.grid.coding.Pack;
import no.flette.grid.coding.PackBuilder;
import no.flette.grid.format.ChunkSalts;
import no.flette.grid.format.ShareMessages;
import no.flette.grid.format.WireTypes;
import no.flette.grid.proto.Commit;
import no.flette.grid.proto.GetCommits;
import no.flette.grid.proto.Prepare;
import no.flette.grid.proto.PutCommit;
import no.flette.grid.proto.PutShares;
import no.flette.grid.proto.Request;
import no.flette.grid.proto.Response;
import no.flette.grid.proto.SegmentHeader;
import no.flette.grid.proto.Share;
import no.flette.grid.proto.Signed;
import no.flette.grid.rpc.RpcChannel;
import no.flette.grid.rpc.ServerLink;
import no.flette.grid.trust.Commits;
import no.flette.grid.trust.Replica;
import no.flette.testkit.simulator.SimulatedCluster;
import no.flette.testkit.simulator.SimulatedDevice;

/**
 * Sends a device's requests to servers 0 to 9 directly, to store what a correct client never would.
 */
final class RawWriter implements ServerLink.Listener {
  private static final ServerSet HOLDERS = new ServerSet(IntStream.range(0, 10).boxed().toList());

  private final SimulatedCluster cluster;
  private final SimulatedDevice host;
  private final List<ServerLink> links = new ArrayList<>();

  RawWriter(SimulatedCluster cluster, int deviceIndex) throws IOException {
    this.cluster = cluster;
    this.host = cluster.getDevice(deviceIndex);
    for (int number : HOLDERS.numbers()) {
      links.add(
          new ServerLink(
              host.getEnvironment(),
              host.getNetwork(),
              host.getIdentity().getFingerprint(),
              host.getMembershipStore(),
              number,
              this));
      links.getLast().setEnabled(true);
    }
    assertThat(
            cluster
                .getWorld()
                .runUntil(() -> links.stream().allMatch(ServerLink::isUp), TestClient.TIMEOUT))
        .isTrue();
  }

  @Override
  public void onUp(RpcChannel channel) {}

  @Override
  public void onDown(IOException cause) {}

  /** Stores arbitrary bytes, with a valid checksum, as a server's share of {@code range}. */
  void putWrongShare(int serverNumber, PackRange range) throws IOException {
    byte[] data = new byte[range.length()];
    host.getEnvironment().random().nextBytes(data);
    sendRequest(
        serverNumber,
        Request.newBuilder()
            .setPutShares(PutShares.newBuilder().addShares(createShare(range, data))));
  }

  /** Returns the replica of the commit that has {@code dot}. */
  Replica findReplica(Dot dot) throws IOException {
    GetCommits.Builder query = GetCommits.newBuilder().setDots(WireTypes.toProto(DotSet.of(dot)));
    Response response = sendRequest(0, Request.newBuilder().setGetCommits(query));
    Commit commit =
        Commit.parseFrom(response.getCommits().getAnnouncements(0).getCommit().getPayload());
    return new Replica(commit.getDevice(), commit.getReplicaNonce());
  }

  /** Commits a segment of one record whose plaintext body is {@code body}. */
  void commitBody(Replica replica, long counter, byte[] body) throws IOException {
    FolderKeys keys =
        cluster.getInitialMembership().listFolders(host.getIdentity()).getFirst().keys();
    PackBuilder builder = new PackBuilder(host.getEnvironment().random(), keys);
    List<ChunkRef> chunks =
        builder.appendSplit(ChunkSalts.insertSalts(body, host.getEnvironment().random()));
    Pack pack = builder.buildPack();
    ByteString header =
        SegmentHeader.newBuilder()
            .setFormatVersion(1)
            .setReplicaId(replica.getId())
            .setFirstCounter(counter)
            .setRecordCount(1)
            .addReferences(WireTypes.toProto(pack.getRange()))
            .build()
            .toByteString();
    Commits.Draft draft =
        new Commits.Draft(
            TestClient.getFolderId(cluster),
            replica,
            counter,
            1,
            Hash.computeHash(header.toByteArray()),
            chunks,
            null,
            HOLDERS,
            ByteString.EMPTY,
            /* isImport= */ false);
    Signed commit = Commits.signCommit(host.getIdentity(), draft).signed();
    for (int number : HOLDERS.numbers()) {
      Share share = createShare(pack.getRange(), pack.encodeShares(List.of(number)).getFirst());
      sendRequest(
          number,
          Request.newBuilder().setPrepare(Prepare.newBuilder().setHeader(header).addShares(share)));
    }
    for (int number : HOLDERS.numbers()) {
      sendRequest(
          number, Request.newBuilder().setPutCommit(PutCommit.newBuilder().setCommit(commit)));
    }
  }

  private Response sendRequest(int serverNumber, Request.Builder request) throws IOException {
    request.setFolderId(TestClient.getFolderId(cluster).value());
    return host.awaitResult(() -> links.get(serverNumber).sendRequest(request.build()));
  }

  private static Share createShare(PackRange range, byte[] data) {
    return ShareMessages.createShare(range, ByteString.copyFrom(data));
  }
}
