package no.flette.cli.daemon;

import java.io.Closeable;
import java.io.IOException;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.UnaryOperator;
import no.flette.cli.api.LocalApiServer;
import no.flette.cli.api.LoopBridge;
import no.flette.cli.monitor.Monitor;
import no.flette.grid.trust.Identity;
import no.flette.grid.trust.MembershipStore;
import no.flette.platform.Environment;
import no.flette.platform.net.NettyNetwork;
import no.flette.platform.store.KeyValueStore;
import org.jspecify.annotations.Nullable;

/** The part of a daemon that differs between a server and a device. */
public interface Node {
  /**
   * What every kind of node runs on.
   *
   * @param trackStores wraps a factory, so that its stores are closed even if the node fails
   */
  record Context(
      Environment environment,
      NettyNetwork network,
      Identity identity,
      MembershipStore membership,
      LoopBridge loop,
      UnaryOperator<KeyValueStore.Factory> trackStores) {}

  /**
   * A node that is serving.
   *
   * @param service closed on the event loop
   * @param routes the node's local API, besides the routes of {@code monitor}
   * @param monitor null if the node has no local API at all
   * @param summary what the node serves, for the line that announces readiness
   */
  record Running(
      Closeable service,
      Map<String, LocalApiServer.Handler> routes,
      @Nullable Monitor monitor,
      String summary) {}

  /** Reads a node's configuration. */
  interface Loader {
    Node loadNode() throws IOException;
  }

  /** Completes if this node is to be stopped and another started in the same process. */
  default CompletableFuture<Loader> awaitSuccessor() {
    return new CompletableFuture<>();
  }

  /** Starts the node. Called on its event loop. */
  Running startNode(Context context) throws IOException;

  /** Takes the space that the next start needs. Called after a start and after a stop. */
  default void fillReserve() throws IOException {}
}
