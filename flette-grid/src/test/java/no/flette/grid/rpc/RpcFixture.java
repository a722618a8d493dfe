package no.flette.grid.rpc;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import no.flette.grid.proto.Abort;
import no.flette.grid.proto.Notification;
import no.flette.grid.proto.Request;
import no.flette.grid.proto.Response;
import no.flette.grid.trust.Identity;
import no.flette.grid.trust.Membership;
import no.flette.grid.trust.MembershipStore;
import no.flette.grid.trust.TestGrid;
import no.flette.platform.net.Address;
import no.flette.platform.net.Connection;
import no.flette.platform.net.Fingerprint;
import no.flette.simulation.SimulatedNode;
import no.flette.simulation.SimulatedWorld;

/** One simulated server that records its requests, and factories for its clients. */
final class RpcFixture {
  static final Request REQUEST = Request.newBuilder().setAbort(Abort.getDefaultInstance()).build();
  static final Response SUCCESS = Response.getDefaultInstance();

  final TestGrid grid = new TestGrid();
  final SimulatedWorld world = new SimulatedWorld(1);
  final SimulatedNode serverNode = world.addNode("server");
  final SimulatedNode clientNode = world.addNode("client");
  final List<Request> requests = new ArrayList<>();
  final List<Notification> notifications = new ArrayList<>();
  Function<Request, CompletableFuture<Response>> responder =
      _ -> CompletableFuture.completedFuture(SUCCESS);
  MembershipStore serverStore;
  RpcServer server;

  /** A link to server 0 that records its events. */
  final class Client implements ServerLink.Listener {
    final List<String> events = new ArrayList<>();
    final MembershipStore store;
    final ServerLink link;

    Client(SimulatedNode node, Identity identity, Membership membership) throws IOException {
      store = createStore(node, membership);
      Fingerprint self = identity.getFingerprint();
      link = new ServerLink(node.getEnvironment(), node.getNetwork(self), self, store, 0, this);
      link.setEnabled(true);
      world.runFor(Duration.ofSeconds(2));
    }

    @Override
    public void onUp(RpcChannel channel) {
      events.add("up");
    }

    @Override
    public void onDown(IOException cause) {
      events.add("down");
    }
  }

  /** Records the events of a server-side or a raw client-side channel. */
  final class RecordingHandler implements RpcChannel.Handler {
    @Override
    public CompletableFuture<Response> onRequest(Request request) {
      requests.add(request);
      return responder.apply(request);
    }

    @Override
    public void onNotification(Notification notification) {
      notifications.add(notification);
    }

    @Override
    public void onClose(IOException cause) {}
  }

  RpcFixture() throws IOException {
    startServer(grid.server, TestGrid.SERVER_ADDRESS, grid.membership);
  }

  void startServer(Identity identity, Address address, Membership membership) throws IOException {
    serverStore = createStore(serverNode, membership);
    server =
        new RpcServer(
            serverNode.getEnvironment(),
            serverNode.getNetwork(identity.getFingerprint()),
            address,
            serverStore,
            (_, _) -> new RecordingHandler());
  }

  Client startClient() throws IOException {
    return startClient(clientNode, grid.alice, grid.membership);
  }

  Client startClient(SimulatedNode node, Identity identity, Membership membership)
      throws IOException {
    return new Client(node, identity, membership);
  }

  Connection connectToServer(Fingerprint self) throws IOException {
    return world.awaitResult(
        clientNode
            .getNetwork(self)
            .connectToPeer(TestGrid.SERVER_ADDRESS, grid.server.getFingerprint()));
  }

  /** Starts a channel that has not sent Hello. */
  RpcChannel startChannel(Connection connection) {
    RpcChannel channel =
        new RpcChannel(clientNode.getEnvironment(), connection, new RecordingHandler());
    channel.startChannel();
    return channel;
  }

  private static MembershipStore createStore(SimulatedNode node, Membership membership)
      throws IOException {
    MembershipStore.createStore(node.getFileSystem("home"), membership);
    return MembershipStore.openStore(node.getEnvironment().scheduler(), node.getFileSystem("home"));
  }
}
