package no.flette.testkit.simulator;

import java.io.IOException;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import no.flette.grid.inspect.GridInspector;
import no.flette.grid.trust.Identity;
import no.flette.grid.trust.Membership;
import no.flette.grid.trust.MembershipStore;
import no.flette.platform.Environment;
import no.flette.platform.net.Network;
import no.flette.simulation.SimulatedNode;
import org.jspecify.annotations.Nullable;

/** A simulated machine with an identity and a membership, which runs a program of type T. */
public abstract class SimulatedHost<T> {
  private static final String HOME_DISK = "home";

  final SimulatedCluster cluster;
  private final SimulatedNode node;
  private final Identity identity;
  private @Nullable MembershipStore membership;
  private @Nullable T program;

  SimulatedHost(SimulatedCluster cluster, String nodeName, Identity identity) {
    this.cluster = cluster;
    this.identity = identity;
    node = cluster.getWorld().addNode(nodeName);
    node.addExitListener(() -> {
      program = null;
      membership = null;
    });
  }

  abstract T createProgram() throws IOException;

  Membership getEnrolledMembership() {
    return cluster.getInitialMembership();
  }

  /** Returns the machine, for crashes, power losses, pauses, snapshots and hooks. */
  public SimulatedNode getNode() {
    return node;
  }

  public Identity getIdentity() {
    return identity;
  }

  public Environment getEnvironment() {
    return node.getEnvironment();
  }

  public Network getNetwork() {
    return node.getNetwork(identity.getFingerprint());
  }

  /** Returns the current process's membership. An empty home gets the initial membership. */
  public MembershipStore getMembershipStore() throws IOException {
    if (membership == null) {
      if (node.getDisk(HOME_DISK).statPath(MembershipStore.FILE_NAME) == null) {
        MembershipStore.createStore(node.getDisk(HOME_DISK), getEnrolledMembership());
      }
      membership =
          MembershipStore.openStore(
              getEnvironment().scheduler(), node.getFileSystem(HOME_DISK), cluster.getVerifier());
    }
    return membership;
  }

  public boolean isRunning() {
    return program != null;
  }

  public T getProgram() {
    return Objects.requireNonNull(program, () -> node + " is not running");
  }

  /** Starts the program at once. Call it between events, not from a task of another node. */
  public void startProcess() throws IOException {
    if (isRunning()) {
      throw new IllegalStateException(node + " is already running");
    }
    cluster.getWorld().traceMessage(node + " starts");
    program = createProgram();
  }

  /** Returns an inspector that runs on this machine with its identity. */
  public GridInspector createInspector() throws IOException {
    return new GridInspector(getEnvironment(), getNetwork(), identity, getMembershipStore());
  }

  /** Kills the process and starts a new one. */
  public void restartProcess() throws IOException {
    node.crashNode();
    startProcess();
  }

  /** Cuts or restores all of this machine's links. */
  public void setIsolated(boolean isIsolated) {
    cluster.getWorld().traceMessage(node + (isIsolated ? " is isolated" : " is reconnected"));
    cluster.getWorld().getNetwork().setIsolated(node, isIsolated);
  }

  /** Runs {@code operation} on the event loop, and the world until its future completes. */
  public <R extends @Nullable Object> R awaitResult(Callable<CompletableFuture<R>> operation)
      throws IOException {
    CompletableFuture<CompletableFuture<R>> started = new CompletableFuture<>();
    getEnvironment()
        .scheduler()
        .execute(() -> {
          try {
            started.complete(operation.call());
          } catch (Exception e) {
            started.completeExceptionally(e);
          }
        });
    return cluster.getWorld().awaitResult(cluster.getWorld().awaitResult(started));
  }

  @Override
  public String toString() {
    return node.getName();
  }
}
