package no.flette.cli.daemon;

import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import no.flette.cli.home.DiskSpace;
import no.flette.cli.home.Home;
import no.flette.cli.home.HomeLock;
import no.flette.cli.home.HomeReserve;
import no.flette.cli.home.LastFailure;
import no.flette.cli.home.NodeKind;
import no.flette.device.Device;
import no.flette.grid.coding.CodingWarmUp;
import no.flette.platform.Errors;
import no.flette.platform.Futures;
import no.flette.platform.fs.FileSystems;
import no.flette.platform.net.NettyNetwork;
import no.flette.platform.os.Uptime;
import no.flette.platform.store.SqliteLibrary;
import no.flette.platform.store.StoreDamagedException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The life cycle of a node's process: lock the home, start, announce readiness, stop. */
public final class Daemon implements Closeable {
  private static final Logger LOGGER = LoggerFactory.getLogger(Daemon.class);
  private static final Duration STOP_TIMEOUT = Duration.ofSeconds(15);
  private static final int EXIT_FAILURE = 1;

  /** Limits the rate of restarts if the cause of a failure persists. */
  private static final Duration MIN_RECOVERY_INTERVAL = Duration.ofSeconds(2);

  private static final Duration LOCK_POLL_INTERVAL = Duration.ofSeconds(2);

  /**
   * The automatic restarts since the last successful start or change of the configuration.
   *
   * @param keptReserveBytes the part of the reserve that they leave to the next command
   */
  private record Restarts(int keptReserveBytes, long configMillis) {}

  private final Home home;
  private final HomeLock lock;
  private final DaemonApi api = new DaemonApi();
  private NodeRun run;
  private @Nullable Node startedNode;
  private long nextRecoveryNanos = System.nanoTime();
  private String summary = "";
  private @Nullable Restarts restarts;

  private Daemon(Home home) throws IOException {
    this.home = home;
    this.lock = HomeLock.lockHome(home);
    this.run = new NodeRun(this::haltUnlessRecoverable);
  }

  /**
   * Loads the native libraries in parallel, while another thread parses the command line. The
   * initialization of this class precedes it, so no two threads initialize the logger at once.
   */
  public static void preloadLibraries() {
    try (ExecutorService threads = Executors.newCachedThreadPool()) {
      // The first use of a library repeats a failed load and reports its error.
      threads.execute(NettyNetwork::preloadLibrary);
      threads.execute(CodingWarmUp::preloadLibrary);
      var _ =
          threads.submit(() -> {
            SqliteLibrary.loadLibrary();
            return true;
          });
      var _ = threads.submit(Uptime::readMillis);
      var _ = threads.submit(() -> FileSystems.openRoot(Path.of("")).statPath(""));
    }
  }

  /** Runs {@code node} until a signal or a failure ends the process. Returns only by throwing. */
  public static void runNode(Home home, Node node, Consumer<String> output) throws IOException {
    Daemon daemon = new Daemon(home);
    Thread.setDefaultUncaughtExceptionHandler((_, defect) -> daemon.haltProcess(defect));
    HeapTrimmer.startThread();
    Thread.ofPlatform().name("home-lock").daemon().start(daemon::pollLock);
    Thread stopHook = new Thread(daemon::stopProcess, "shutdown");
    Runtime.getRuntime().addShutdownHook(stopHook);
    try {
      Node current = node;
      while (true) {
        Node.Loader successor = daemon.runUntilRestart(current, output);
        daemon.stopForRestart();
        current = successor.loadNode();
      }
    } finally {
      // The hook would replace the exit code of the failure.
      Runtime.getRuntime().removeShutdownHook(stopHook);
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
    api.close();
    run.close();
    LastFailure.clearFailure(home);
    if (startedNode != null) {
      startedNode.fillReserve();
    }
    lock.close();
  }

  private void pollLock() {
    while (true) {
      LockSupport.parkNanos(LOCK_POLL_INTERVAL.toNanos());
      try {
        lock.renewLock();
      } catch (IOException error) {
        LOGGER.debug("cannot renew the lock of {}", home, error);
      }
    }
  }

  private synchronized void startNode(Node node) throws IOException {
    HomeReserve.runWithReserve(
        home, getKeptReserveBytes(), () -> summary = run.startNode(home, lock, api, node));
    restarts = null;
    startedNode = node;
    node.fillReserve();
  }

  private int getKeptReserveBytes() {
    return restarts == null ? 0 : restarts.keptReserveBytes();
  }

  private long getConfigMillis() {
    return home.getConfigFile(NodeKind.DEVICE).toFile().lastModified();
  }

  /** Returns the successor that {@code node} asks for, or the one that overcomes its failure. */
  private Node.Loader runUntilRestart(Node node, Consumer<String> output) throws IOException {
    Throwable failure;
    try {
      startNode(node);
      output.accept("ready: " + summary);
      CompletableFuture<Node.Loader> successor = node.awaitSuccessor();
      CompletableFuture.anyOf(successor, run.awaitFailure()).join();
      if (successor.isDone()) {
        return successor.join();
      }
      failure = run.awaitFailure().join();
    } catch (IOException error) {
      failure = error;
    }
    IOException cause = Futures.requireIoException(failure);
    Node.Loader recovery = findRecovery(failure).orElseThrow(() -> cause);
    if (restarts == null) {
      restarts = new Restarts(HomeReserve.getCommandBytes(home), getConfigMillis());
    } else if (restarts.configMillis() != getConfigMillis()) {
      // A command has changed the selection, perhaps to free space.
      restarts = null;
      return () -> DeviceNode.loadUnsuspended(home);
    }
    LOGGER.warn("restarting: {}", Errors.describeError(cause));
    return () -> {
      LockSupport.parkNanos(nextRecoveryNanos - System.nanoTime());
      nextRecoveryNanos = System.nanoTime() + MIN_RECOVERY_INTERVAL.toNanos();
      return recovery.loadNode();
    };
  }

  /** Keeps the lock, so that no client takes the restart for the end of the daemon. */
  private synchronized void stopForRestart() throws IOException {
    try (var _ = run) {
      HomeReserve.runWithReserve(home, getKeptReserveBytes(), lock::publishStarting);
    } catch (IOException error) {
      if (findRecovery(error).isEmpty()) {
        throw error;
      }
    }
    run = new NodeRun(this::haltUnlessRecoverable);
    // Closes the files of abandoned transfers, which would keep their disk space.
    System.gc();
  }

  private Optional<Node.Loader> findRecovery(Throwable failure) throws IOException {
    if (home.getNodeKind() != NodeKind.DEVICE) {
      return Errors.findCause(failure, StoreDamagedException.class)
          .map(_ -> () -> ServerNode.loadNode(home));
    }
    if (Device.isResolvedByRestart(failure)) {
      return Optional.of(() -> DeviceNode.loadNode(home));
    }
    return DiskSpace.isCausedByFullDisk(home, failure)
        ? Optional.of(() -> DeviceNode.loadNode(home, true))
        : Optional.empty();
  }

  private void haltUnlessRecoverable(Throwable failure) {
    try {
      if (findRecovery(failure).isPresent()) {
        return;
      }
    } catch (IOException error) {
      failure.addSuppressed(error);
    }
    haltProcess(failure);
  }

  /** Ends with halt, because the JVM would otherwise report a requested stop as 128 + signal. */
  private void stopProcess() {
    CompletableFuture.delayedExecutor(STOP_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS)
        .execute(() -> {
          LOGGER.error("the node did not stop within {} seconds", STOP_TIMEOUT.toSeconds());
          Runtime.getRuntime().halt(EXIT_FAILURE);
        });
    try {
      synchronized (this) {
        close();
        Runtime.getRuntime().halt(0);
      }
    } catch (IOException error) {
      LOGGER.error("the node did not stop cleanly", error);
      Runtime.getRuntime().halt(EXIT_FAILURE);
    }
  }

  /**
   * Halts the process without an orderly stop, so that state that may be wrong never reaches the
   * disk. An I/O error is no defect, so it gets no stack trace.
   */
  private void haltProcess(Throwable failure) {
    try {
      if (failure instanceof UncheckedIOException
          && failure.getCause() instanceof IOException error) {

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
