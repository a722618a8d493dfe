package no.flette.cli.daemon;

import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Files;
import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import no.flette.cli.home.Home;
import no.flette.cli.setup.NodeInitializer;
import no.flette.grid.rpc.MembershipExchange;
import no.flette.grid.rpc.RefusingHandler;
import no.flette.grid.rpc.RpcServer;
import no.flette.grid.trust.MembershipStore;
import no.flette.platform.Scheduler;
import no.flette.platform.net.Address;

/**
 * A node that waits for the administrator's approval. A server listens for the statement, since the
 * first servers of a grid have no peer to ask. A device asks the servers of its invitation.
 */
public final class PendingNode implements Node {
  private static final Duration POLL_INTERVAL = Duration.ofSeconds(2);

  /** Lets the reply to the approval reach the administrator before the connection closes. */
  private static final Duration HANDOVER_DELAY = Duration.ofMillis(500);

  private final Home home;
  private final Optional<Address> listenAddress;
  private final Node.Loader approvedNode;
  private final CompletableFuture<Node.Loader> successor = new CompletableFuture<>();

  private PendingNode(Home home, Optional<Address> listenAddress, Node.Loader approvedNode) {
    this.home = home;
    this.listenAddress = listenAddress;
    this.approvedNode = approvedNode;
  }

  /** Returns the node to run in a server's home. */
  public static Node loadServer(Home home) throws IOException {
    ServerNode node = ServerNode.loadNode(home);
    return Files.exists(home.getRequestFile())
        ? new PendingNode(
            home, Optional.of(node.settings().listenAddress()), () -> ServerNode.loadNode(home))
        : node;
  }

  /** Returns the node to run in a device's home. */
  public static Node loadDevice(Home home) throws IOException {
    Node node = DeviceNode.loadNode(home);
    return Files.exists(home.getRequestFile())
        ? new PendingNode(home, Optional.empty(), () -> DeviceNode.loadNode(home))
        : node;
  }

  @Override
  public Running startNode(Context context) throws IOException {
    Closeable service = () -> {};
    if (listenAddress.isPresent()) {
      service =
          new RpcServer(
              context.environment(),
              context.network(),
              listenAddress.get(),
              context.membership(),
              (_, _) -> new RefusingHandler("the server is starting"));
    } else {
      pollServers(context);
    }
    context.membership().addListener(() -> checkApproval(context));
    checkApproval(context);
    return new Running(
        service,
        Map.of(),
        null,
        "waiting for the administrator to approve " + home.getRequestFile());
  }

  @Override
  public CompletableFuture<Node.Loader> awaitSuccessor() {
    return successor;
  }

  private void pollServers(Context context) {
    Scheduler scheduler = context.environment().scheduler();
    MembershipExchange exchange =
        new MembershipExchange(
            context.environment(),
            context.network(),
            context.identity().getFingerprint(),
            context.membership());
    scheduler.observeFuture(
        exchange.exchangeStatements(Map.of()),
        _ -> scheduler.scheduleTask(POLL_INTERVAL, () -> pollServers(context)));
  }

  private void checkApproval(Context context) {
    MembershipStore store = context.membership();
    if (store.getMembership().wasEnrolled(context.identity().getFingerprint())) {
      Scheduler scheduler = context.environment().scheduler();
      Runnable handover =
          () ->
              successor.complete(() -> {
                NodeInitializer.completeEnrollment(home, store.getMembership());
                return approvedNode.loadNode();
              });
      // The reply follows the save of the approval, and so does the end of a later merge.
      scheduler.observeFuture(
          store.mergeStatements(store.getMembership().listStatements()),
          _ -> scheduler.scheduleTask(HANDOVER_DELAY, handover),
          _ -> scheduler.scheduleTask(HANDOVER_DELAY, handover));
    }
  }
}
