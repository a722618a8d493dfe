package no.flette.server;

import static no.flette.server.TestGrid.CONFIG;
import static no.flette.server.TestGrid.FIRST_TEN;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import no.flette.grid.proto.Failure;
import no.flette.grid.proto.Hello;
import no.flette.grid.proto.Notification;
import no.flette.grid.proto.ReadLog;
import no.flette.grid.proto.Request;
import no.flette.grid.proto.Response;
import no.flette.grid.proto.ServerStatus;
import no.flette.grid.rpc.RemoteException;
import no.flette.grid.rpc.RpcChannel;
import no.flette.grid.trust.ServerInfo;
import no.flette.platform.net.Network;
import no.flette.simulation.SimulatedNode;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Current servers among nodes that behave like release 0.1.0. */
class ProtocolVersionTest {
  private static final Request OLD_HELLO =
      Request.newBuilder()
          .setHello(
              Hello.newBuilder()
                  .setProtocolVersion(1)
                  .setMembershipDigest(ByteString.copyFromUtf8("digest")))
          .build();

  private TestGrid grid;

  @BeforeEach
  void startGrid() throws IOException {
    grid = TestGrid.startGrid(11, CONFIG.withRepairAfter(Duration.ofSeconds(30)));
  }

  @Test
  void oldServerIsMissingOnlyAfterItStops() throws IOException {
    TestSegment segment = grid.writeSegment(1000, FIRST_TEN);
    grid.crashServers(List.of(0));
    startOldServer(0);

    grid.runForSeconds(120);

    assertThat(grid.hasShare(10, segment)).isFalse();
    ServerStatus status = grid.world.awaitResult(grid.getServer(10).readStatus());
    assertThat(status.getReplacedServers().isEmpty()).isTrue();
    assertThat(status.getIncompatibleServersList()).containsExactly(0);
    assertThat(grid.readStatus().servers().getFirst().failure())
        .contains("upgrade Flette on the server");

    grid.crashServers(List.of(0));
    grid.runForSeconds(60);
    assertThat(grid.hasShare(10, segment)).isTrue();
  }

  @Test
  void oldServerStaysConnectedAndIsNotServed() throws IOException {
    grid.crashServers(List.of(0));
    RpcChannel channel = connectToServer(grid.getNode(0), grid.getNetwork(0));

    assertThat(grid.world.awaitResult(channel.sendRequest(OLD_HELLO)).getHello())
        .isEqualTo(OLD_HELLO.getHello());
    grid.runForSeconds(120);

    Request request = Request.newBuilder().setReadLog(ReadLog.getDefaultInstance()).build();
    assertThatThrownBy(() -> grid.world.awaitResult(channel.sendRequest(request)))
        .hasMessageContaining("upgrade Flette on this node");
    assertThat(channel.isOpen()).isTrue();
  }

  @Test
  void oldDeviceGetsARefusalThatItsStatusShows() throws IOException {
    SimulatedNode node = grid.writer.node;
    RpcChannel channel =
        connectToServer(node, node.getNetwork(grid.writer.identity.getFingerprint()));

    assertThatThrownBy(() -> grid.world.awaitResult(channel.sendRequest(OLD_HELLO)))
        .matches(error -> RemoteException.hasCode(error, Failure.Code.FORBIDDEN))
        .hasMessageContaining("upgrade Flette on this node");
  }

  private RpcChannel connectToServer(SimulatedNode node, Network network) throws IOException {
    ServerInfo server = grid.getServerInfo(1);
    RpcChannel channel =
        new RpcChannel(
            node.getEnvironment(),
            grid.world.awaitResult(network.connectToPeer(server.address(), server.fingerprint())),
            new OldHandler());
    channel.startChannel();
    return channel;
  }

  private void startOldServer(int number) throws IOException {
    grid.getNetwork(number)
        .listenOnAddress(
            grid.getServerInfo(number).address(),
            connection ->
                new RpcChannel(grid.getNode(number).getEnvironment(), connection, new OldHandler())
                    .startChannel());
  }

  private static final class OldHandler implements RpcChannel.Handler {
    @Override
    public CompletableFuture<Response> onRequest(Request request) {
      return RpcChannel.refuseRequest(
          Failure.Code.UNSUPPORTED_VERSION,
          "client uses protocol version 2; the server supports 1");
    }

    @Override
    public void onNotification(Notification notification) {}

    @Override
    public void onClose(IOException cause) {}
  }
}
