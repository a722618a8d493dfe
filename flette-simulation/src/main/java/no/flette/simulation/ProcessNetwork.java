package no.flette.simulation;

import java.io.Closeable;
import java.io.IOException;
import java.net.BindException;
import java.net.ConnectException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import no.flette.platform.Scheduler;
import no.flette.platform.net.Address;
import no.flette.platform.net.Connection;
import no.flette.platform.net.Fingerprint;
import no.flette.platform.net.Network;

/** Connects and accepts on behalf of one process. */
final class ProcessNetwork implements Network {
  private static final Duration CONNECT_TIMEOUT = Duration.ofSeconds(10);

  record Acceptor(ProcessNetwork owner, Consumer<Connection> onAccept) {}

  private final SimulatedWorld world;
  private final SimulatedNetwork network;
  private final SimulatedProcess process;
  private final Fingerprint fingerprint;

  ProcessNetwork(SimulatedWorld world, SimulatedProcess process, Fingerprint fingerprint) {
    this.world = world;
    this.network = world.getNetwork();
    this.process = process;
    this.fingerprint = fingerprint;
  }

  @Override
  public CompletableFuture<Connection> connectToPeer(Address address, Fingerprint expectedPeer) {
    Handshake handshake = new Handshake(address, expectedPeer);
    world.scheduleNanos(network.sampleLatencyNanos(), handshake::reachAcceptor);
    return handshake.result;
  }

  @Override
  public Closeable listenOnAddress(Address address, Consumer<Connection> onAccept)
      throws IOException {
    process.requireAlive();
    Acceptor acceptor = new Acceptor(this, onAccept);
    if (network.acceptors.putIfAbsent(address, acceptor) != null) {
      throw new BindException("address " + address + " is already in use");
    }
    process.addResource(_ -> network.acceptors.remove(address, acceptor));
    return () -> network.acceptors.remove(address, acceptor);
  }

  private final class Handshake {
    final CompletableFuture<Connection> result = new CompletableFuture<>();
    private final Address address;
    private final Fingerprint expectedPeer;
    private final Scheduler.Timer timeout;

    Handshake(Address address, Fingerprint expectedPeer) {
      this.address = address;
      this.expectedPeer = expectedPeer;
      timeout = process.scheduleTask(CONNECT_TIMEOUT, () -> failHandshake("timed out"));
    }

    void reachAcceptor() {
      Acceptor acceptor = network.acceptors.get(address);
      if (acceptor == null) {
        sendReply(() -> failHandshake("refused"));
        return;
      }
      SimulatedProcess remote = acceptor.owner.process;
      if (!network.isBlocked(process.node, remote.node)
          && !network.isBlocked(remote.node, process.node)) {
        remote.dispatchTask(() -> acceptConnection(acceptor));
      }
    }

    private void acceptConnection(Acceptor acceptor) {
      if (result.isDone() || !process.isAlive()) {
        return;
      }
      if (!acceptor.owner.fingerprint.equals(expectedPeer)) {
        sendReply(() -> failHandshake("the peer has an unexpected key"));
      } else {
        var local = new SimulatedConnection(world, process, expectedPeer);
        var remote = new SimulatedConnection(world, acceptor.owner.process, fingerprint);
        SimulatedConnection.pairEndpoints(local, remote);
        sendReply(() -> completeHandshake(local));
        acceptor.onAccept.accept(remote);
      }
    }

    private void sendReply(Runnable task) {
      process.scheduleTask(Duration.ofNanos(network.sampleLatencyNanos()), task);
    }

    private void completeHandshake(Connection connection) {
      timeout.cancel();
      if (!result.complete(connection)) {
        connection.close();
      }
    }

    private void failHandshake(String reason) {
      timeout.cancel();
      result.completeExceptionally(new ConnectException("connect to " + address + ": " + reason));
    }
  }
}
