package no.flette.cli.daemon;

import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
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
import no.flette.platform.Errors;
import no.flette.platform.EventLoop;
import no.flette.platform.fs.FileSystem;
import no.flette.platform.fs.FileSystems;
import no.flette.platform.net.NettyNetwork;
import no.flette.platform.store.SqliteLibrary;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The life cycle of a node's process: lock the home, start, announce readiness, stop. */
public final class Daemon implements Closeable {
  private static final Logger LOGGER = LoggerFactory.getLogger(Daemon.class);
  private static final Duration STOP_TIMEOUT = Duration.ofSeconds(15);
  private static final int EXIT_FAILURE = 1;

  /** Closed in the reverse order of their start. */
  private final Deque<Closeable> resources = new ArrayDeque<>();

  private final Home home;
  private final HomeLock lock;
  private final FullDiskRecovery fullDisk;
  private String summary = "";
  private volatile boolean isStopping;

  private Daemon(Home home) throws IOException {
    this.home = home;
    this.lock = HomeLock.lockHome(home);
    this.fullDisk = new FullDiskRecovery(home);
  }

  /**
   * Loads the native libraries in parallel, while another thread parses the command line. The
   * initialization of this class precedes it, so no two threads initialize the logger at once.
   */
  public static void preloadLibraries() {
    try (ExecutorService threads = Executors.newCachedThreadPool()) {
      // The first use of a library repeats a failed load and reports its error.
      threads.execute(NettyNetwork::preloadLibrary);
      var _ =
          threads.submit(() -> {
            SqliteLibrary.loadLibrary();
            return true;
          });
      var _ = threads.submit(() -> FileSystems.openRoot(Path.of("")).statPath(""));
    }
  }

  /** Runs {@code node} until a signal or a failure ends the process. Returns only by throwing. */
  public static void runNode(Home home, Node node, Consumer<String> output) throws IOException {
    Daemon daemon = new Daemon(home);
    Thread.setDefaultUncaughtExceptionHandler((_, defect) -> daemon.handleFailure(defect));
    HeapTrimmer.startThread();
    daemon.fullDisk.waitForSpace();
    try {
      daemon.startNode(node);
    } catch (IOException error) {
      daemon.fullDisk.restartIfDiskFull(error);
      throw error;
    }
    Runtime.getRuntime().addShutdownHook(new Thread(daemon::stopProcess, "shutdown"));
    for (Node current = node; ; current = daemon.replaceNode(current.awaitSuccessor().join())) {
      output.accept("ready: " + daemon.summary);
    }
  }

  /** Starts {@code node}. After a failure the process must exit, which releases its resources. */
  public static Daemon startDaemon(Home home, Node node) throws IOException {
    Daemon daemon = new Daemon(home);
    daemon.startNode(node);
    return daemon;
  }

  @Override
  public void close() throws IOException {
    isStopping = true;
    stopNode();
    LastFailure.clearFailure(home);
    lock.close();
  }

  private void startNode(Node node) throws IOException {
    FileSystem homeFiles = FileSystems.openRoot(home.directory());
    Identity identity = Identity.loadIdentity(homeFiles);
    EventLoop eventLoop = addResource(new EventLoop("flette", this::handleFailure));
    LoopBridge loop = new LoopBridge(eventLoop);
    Node.Context context =
        new Node.Context(
            eventLoop.createEnvironment(),
            addResource(new NettyNetwork(eventLoop, identity.toTlsCredentials())),
            identity,
            MembershipStore.openStore(eventLoop, homeFiles),
            loop);
    Node.Running running = loop.runOperation(() -> node.startNode(context));
    resources.push(() ->
        loop.runOperation(() -> {
          // No task may run on a closed service.
          eventLoop.close();
          running.service().close();
          return running;
        }));
    summary = running.summary();
    LastFailure.clearFailure(home);
    lock.publishReady(startApi(running));
  }

  private void stopNode() throws IOException {
    while (!resources.isEmpty()) {
      resources.pop().close();
    }
  }

  /** Keeps the lock, so that no client takes the restart for the end of the daemon. */
  private synchronized Node replaceNode(Node.Loader successor) {
    try {
      lock.publishStarting();
      stopNode();
      Node node = successor.loadNode();
      startNode(node);
      return node;
    } catch (IOException error) {
      handleFailure(new UncheckedIOException(error));
      throw new UncheckedIOException(error);
    }
  }

  private @Nullable ApiEndpoint startApi(Node.Running running) throws IOException {
    Monitor monitor = running.monitor();
    if (monitor == null) {
      return null;
    }
    Map<String, LocalApiServer.Handler> routes = new HashMap<>(running.routes());
    routes.putAll(monitor.createRoutes());
    // The local API starts first, because it sets a property that the JDK reads only once.
    LocalApiServer api = addResource(LocalApiServer.startServer(routes));
    resources.push(monitor.startListener());
    return api.getEndpoint();
  }

  private <T extends Closeable> T addResource(T resource) {
    resources.push(resource);
    return resource;
  }

  /** Ends with halt, because the JVM would otherwise report a requested stop as 128 + signal. */
  private synchronized void stopProcess() {
    CompletableFuture.delayedExecutor(STOP_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS)
        .execute(() -> {
          LOGGER.error("the node did not stop within {} seconds", STOP_TIMEOUT.toSeconds());
          Runtime.getRuntime().halt(EXIT_FAILURE);
        });
    try {
      close();
      Runtime.getRuntime().halt(0);
    } catch (IOException error) {
      LOGGER.error("the node did not stop cleanly", error);
      Runtime.getRuntime().halt(EXIT_FAILURE);
    }
  }

  /**
   * Halts or restarts the process without an orderly stop, so that state that may be wrong never
   * reaches the disk. An I/O error is no defect, so it gets no stack trace.
   */
  private void handleFailure(Throwable failure) {
    try {
      if (failure instanceof UncheckedIOException
          && failure.getCause() instanceof IOException error) {
        if (!isStopping) {
          fullDisk.restartIfDiskFull(error);
        }
        String message =
            Errors.describeError(error)
                + "; correct that, or free space if the disk is full, and start the daemon again";
        LOGGER.error("stopping: {}", message);
        LOGGER.debug("the stack trace of that error", failure);
        LastFailure.recordFailure(home, message);
      } else {
        LOGGER.error("stopping after an unexpected failure", failure);
        LastFailure.recordFailure(home, failure.toString());
      }
    } finally {
      Runtime.getRuntime().halt(EXIT_FAILURE);
    }
  }
}
