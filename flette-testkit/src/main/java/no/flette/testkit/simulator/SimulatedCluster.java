package no.flette.testkit.simulator;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import no.flette.core.Hash;
import no.flette.grid.trust.Administrator;
import no.flette.grid.trust.Membership;
import no.flette.grid.trust.MembershipEdit;
import no.flette.grid.trust.SignatureVerifier;
import no.flette.simulation.SimulatedWorld;

/**
 * Real servers and devices that share one folder, on one thread in virtual time.
 *
 * <pre>{@code
 * SimulatedCluster cluster = SimulatedCluster.start(seed, 12, 2);
 * cluster.getDevice(0).writeText("plan.dwg", "v1");
 * cluster.awaitSynced();
 * assertThat(cluster.getDevice(1).readText("plan.dwg")).isEqualTo("v1");
 * }</pre>
 *
 * <p>To configure nodes or file system profiles first, use the constructor and {@link #startAll}.
 */
public final class SimulatedCluster {
  /** The name of the shared folder. */
  public static final String FOLDER = "a";

  public static final Duration DEFAULT_RETENTION = Duration.ofDays(30);

  static final int SITE_SIZE = 10;

  private static final Duration READY_TIMEOUT = Duration.ofSeconds(60);

  /** A change that the administrator signs. */
  public interface MembershipChange {
    void apply(MembershipEdit edit) throws IOException;
  }

  private record Signature(ByteString publicKey, Hash digest, ByteString signature) {}

  private final SimulatedWorld world;
  private final Membership initialMembership;
  private final List<SimulatedServer> servers = new ArrayList<>();
  private final List<SimulatedDevice> devices = new ArrayList<>();
  private final Map<Signature, Boolean> verificationResults = new HashMap<>();
  private Membership latestMembership;

  /** Creates servers {@code s000}... and devices {@code d000}..., and starts none of them. */
  public SimulatedCluster(long seed, int serverCount, int deviceCount) {
    this(seed, serverCount, deviceCount, DEFAULT_RETENTION);
  }

  /** The same with the given retention of the folder. */
  public SimulatedCluster(long seed, int serverCount, int deviceCount, Duration retention) {
    this(seed, serverCount, 0, deviceCount, retention);
  }

  /** The first servers form {@code siteCount} sites of {@link #SITE_SIZE}. */
  SimulatedCluster(long seed, int serverCount, int siteCount, int deviceCount, Duration retention) {
    world = new SimulatedWorld(seed);
    initialMembership = ClusterKeys.getMembership(serverCount, siteCount, deviceCount, retention);
    latestMembership = initialMembership;
    for (int number = 0; number < serverCount; number++) {
      servers.add(new SimulatedServer(this, ClusterKeys.getServerName(number)));
    }
    for (int index = 0; index < deviceCount; index++) {
      String name = ClusterKeys.getDeviceName(index);
      devices.add(new SimulatedDevice(this, name, name));
    }
  }

  /** Creates a cluster with default settings and calls {@link #startAll}. */
  public static SimulatedCluster startCluster(long seed, int serverCount, int deviceCount)
      throws IOException {
    SimulatedCluster cluster = new SimulatedCluster(seed, serverCount, deviceCount);
    cluster.startAll();
    return cluster;
  }

  /** Starts the stopped servers, waits until all are ready, and starts the stopped devices. */
  public void startAll() throws IOException {
    startServers();
    startStopped(devices);
  }

  /** Starts the stopped servers and runs until none is recovering. */
  public void startServers() throws IOException {
    startStopped(servers);
    if (!world.runUntil(() -> servers.stream().allMatch(SimulatedServer::isReady), READY_TIMEOUT)) {
      throw new AssertionError(
          "servers are still recovering after "
              + READY_TIMEOUT
              + ": "
              + servers.stream().filter(server -> !server.isReady()).toList());
    }
  }

  /** Runs until every running device has published its changes and has those of the others. */
  public void awaitSynced() throws IOException {
    List<SimulatedDevice> running = devices.stream().filter(SimulatedDevice::isRunning).toList();
    for (SimulatedDevice device : running) {
      device.awaitAcknowledged();
    }
    for (SimulatedDevice device : running) {
      device.awaitSynced();
    }
  }

  /** Signs {@code change} and gives it to the running {@code host}, from which it spreads. */
  public CompletableFuture<?> changeMembership(SimulatedHost<?> host, MembershipChange change)
      throws IOException {
    signChange(change);
    return host.getMembershipStore().mergeStatements(latestMembership.listStatements());
  }

  /** Adds {@code change} to the administrator's membership only. */
  void signChange(MembershipChange change) throws IOException {
    MembershipEdit edit = getAdministrator().startEdit(latestMembership);
    change.apply(edit);
    latestMembership = edit.toMembership();
  }

  Membership getLatestMembership() {
    return latestMembership;
  }

  /** Adds a stopped server that is in the membership once {@code host} has spread the change. */
  public SimulatedServer addServer(SimulatedHost<?> host) throws IOException {
    SimulatedServer server = enrollServer();
    host.awaitResult(
        () -> host.getMembershipStore().mergeStatements(latestMembership.listStatements()));

    return server;
  }

  /** Adds a stopped server to the administrator's membership only. */
  SimulatedServer enrollServer() throws IOException {
    int number = servers.size();
    signChange(edit -> ClusterKeys.addServer(edit, number));
    servers.add(new SimulatedServer(this, ClusterKeys.getServerName(number)));
    return servers.getLast();
  }

  /** Adds a stopped machine with the identity, working copy and index of {@code original}. */
  public SimulatedDevice cloneDevice(SimulatedDevice original) {
    SimulatedDevice clone =
        new SimulatedDevice(this, original + "-clone" + devices.size(), original.getDeviceName());
    clone.getNode().setFileSystemProfile(original.getNode().getFileSystemProfile());
    clone.getNode().restoreSnapshot(original.getNode().takeSnapshot());
    devices.add(clone);
    return clone;
  }

  public SimulatedWorld getWorld() {
    return world;
  }

  public SimulatedServer getServer(int number) {
    return servers.get(number);
  }

  public List<SimulatedServer> getServers() {
    return Collections.unmodifiableList(servers);
  }

  public SimulatedDevice getDevice(int index) {
    return devices.get(index);
  }

  public List<SimulatedDevice> getDevices() {
    return Collections.unmodifiableList(devices);
  }

  public Administrator getAdministrator() {
    return ClusterKeys.ADMINISTRATOR;
  }

  public Membership getInitialMembership() {
    return initialMembership;
  }

  /** Returns a verifier that checks each distinct signature once for all nodes. */
  SignatureVerifier getVerifier() {
    return (publicKey, digest, signature) ->
        verificationResults.computeIfAbsent(
            new Signature(publicKey, digest, signature),
            _ -> SignatureVerifier.ED25519.isValid(publicKey, digest, signature));
  }

  private static void startStopped(List<? extends SimulatedHost<?>> hosts) throws IOException {
    for (SimulatedHost<?> host : hosts) {
      if (!host.isRunning()) {
        host.startProcess();
      }
    }
  }
}
