package no.flette.cli.daemon;

import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Consumer;
import no.flette.cli.api.LocalApiServer;
import no.flette.cli.api.LoopBridge;
import no.flette.cli.home.DaemonInfo.ApiEndpoint;
import no.flette.cli.home.Home;
import no.flette.cli.home.HomeLock;
import no.flette.cli.home.LastFailure;
import no.flette.cli.monitor.Monitor;
import no.flette.grid.trust.Identity;
import no.flette.grid.trust.MembershipStore;
import no.flette.platform.EventLoop;
import no.flette.platform.Futures;
import no.flette.platform.Resources;
import no.flette.platform.fs.FileSystem;
import no.flette.platform.fs.FileSystems;
import no.flette.platform.net.NettyNetwork;
import no.flette.platform.store.KeyValueStore;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/** One run of a {@link Node}: its event loop, network, stores and local API. */
final class NodeRun implements Closeable {
  /** In the order in which they are closed. */
  private final List<Closeable> resources = new ArrayList<>();

  private final List<KeyValueStore> stores = new CopyOnWriteArrayList<>();
  private final CompletableFuture<Throwable> failure = new CompletableFuture<>();
  private final EventLoop eventLoop;
  private final LoopBridge loop;

  /** {@code onFailure} runs on the failed loop, before anything else learns of the failure. */
  NodeRun(Consumer<Throwable> onFailure) {
    eventLoop = new EventLoop("flette", onFailure.andThen(failure::complete));
    loop = new LoopBridge(eventLoop);
    resources.add(this::abandonStores);
  }

  /** Completes with the exception that has stopped the event loop. */
  CompletableFuture<Throwable> awaitFailure() {
    return failure;
  }

  /** Starts {@code node}, announces it in {@code lock} and returns its summary. */
  String startNode(Home home, HomeLock lock, DaemonApi api, Node node) throws IOException {
    FileSystem homeFiles = FileSystems.openRoot(home.directory());
    Identity identity = Identity.loadIdentity(homeFiles);
    Node.Context context =
        new Node.Context(
            eventLoop.createEnvironment(),
            addResource(new NettyNetwork(eventLoop, identity.toTlsCredentials())),
            identity,
            MembershipStore.openStore(eventLoop, homeFiles),
            loop,
            factory -> new TrackingFactory(factory, stores));
    Node.Running running = runOnLoop(() -> node.startNode(context));
    resources.addFirst(() -> closeService(running.service()));
    LastFailure.clearFailure(home);
    lock.publishReady(startApi(api, running));
    return running.summary();
  }

  @Override
  public void close() throws IOException {
    List<Closeable> remaining = List.copyOf(resources);
    resources.clear();
    Resources.closeAll(remaining);
  }

  private void closeService(Closeable service) throws IOException {
    try {
      runOnLoop(() -> {
        // No task may run on a closed service.
        eventLoop.close();
        service.close();
        return service;
      });
    } catch (IOException error) {
      if (!failure.isDone()) {
        throw error;
      }
      try (service) {
        abandonStores();
      } catch (IOException | UncheckedIOException closeError) {
        LoggerFactory.getLogger(NodeRun.class)
            .debug("a failed node did not close cleanly", closeError);
      }
    }
  }

  /** Waits for the workers, and discards uncommitted writes, which a failed task may have left. */
  private void abandonStores() throws IOException {
    eventLoop.close();
    Resources.closeAll(stores);
  }

  /** Unlike {@link LoopBridge#runOperation}, also returns if the loop fails. */
  private <T> T runOnLoop(LoopBridge.Operation<T> operation) throws IOException {
    CompletableFuture<T> result =
        loop.startOperation(() -> CompletableFuture.completedFuture(operation.run()));
    var _ = failure.thenAccept(result::completeExceptionally);
    try {
      return result.join();
    } catch (CompletionException error) {
      throw Futures.requireIoException(error);
    }
  }

  private @Nullable ApiEndpoint startApi(DaemonApi daemonApi, Node.Running running)
      throws IOException {
    Monitor monitor = running.monitor();
    if (monitor == null) {
      return null;
    }
    Map<String, LocalApiServer.Handler> routes = new HashMap<>(running.routes());
    routes.putAll(monitor.createRoutes());
    // The local API starts first, because it sets a property that the JDK reads only once.
    LocalApiServer api = daemonApi.serveRoutes(routes);
    resources.addFirst(api::suspendRoutes);
    resources.addFirst(monitor.startListener());
    return api.getEndpoint();
  }

  private <T extends Closeable> T addResource(T resource) {
    resources.addFirst(resource);
    return resource;
  }

  private record TrackingFactory(KeyValueStore.Factory factory, List<KeyValueStore> opened)
      implements KeyValueStore.Factory {
    @Override
    public KeyValueStore openStore(String name) throws IOException {
      KeyValueStore store = factory.openStore(name);
      opened.add(store);
      return store;
    }

    @Override
    public List<KeyValueStore.Row> salvageRows(String name, byte[] fromKey, byte[] toKey)
        throws IOException {
      return factory.salvageRows(name, fromKey, toKey);
    }

    @Override
    public void deleteStore(String name) throws IOException {
      factory.deleteStore(name);
    }
  }
}
