package no.flette.bench.scale;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import no.flette.cli.cluster.ClusterSpec;
import no.flette.core.Hash;
import no.flette.device.Device;
import no.flette.device.DeviceConfig;
import no.flette.grid.FolderId;
import no.flette.grid.trust.Administrator;
import no.flette.grid.trust.Identity;
import no.flette.grid.trust.Membership;
import no.flette.grid.trust.MembershipEdit;
import no.flette.grid.trust.MembershipStore;
import no.flette.grid.trust.SignatureVerifier;
import no.flette.platform.fs.FileSystem;
import no.flette.platform.net.Address;
import no.flette.platform.net.Network;
import no.flette.server.StorageServer;
import no.flette.server.config.ServerConfig;
import no.flette.simulation.DelayRange;
import no.flette.simulation.SimulatedDisk;
import no.flette.simulation.SimulatedNode;
import no.flette.simulation.SimulatedWorld;

/** The servers, devices and folders of a plan as production code in virtual time, on a LAN. */
final class SimulatedFirm {
  private static final DelayRange DELAY =
      DelayRange.of(Duration.ofNanos(100_000), Duration.ofMillis(1));
  private static final Duration CONNECT_TIME = Duration.ofSeconds(5);

  private record Signature(Hash digest, ByteString signature) {}

  private final SimulatedWorld world;
  private final SplittableRandom random;
  private final List<SimulatedNode> servers = new ArrayList<>();
  private final List<SimulatedNode> devices = new ArrayList<>();
  private final Map<SimulatedNode, Identity> identities = new HashMap<>();
  private final Map<Signature, Boolean> verificationResults = new HashMap<>();

  /** Starts all nodes, and runs until they are connected. */
  SimulatedFirm(Plan plan) throws IOException {
    world = new SimulatedWorld(plan.seed());
    world.getNetwork().setLatency(DELAY);
    random = world.forkRandom();
    Membership membership = createMembership(plan);
    for (SimulatedNode node : servers) {
      var _ =
          StorageServer.startServer(
              node.getEnvironment(),
              getNetwork(node),
              getIdentity(node),
              openMembership(node, membership),
              node.getFileSystem("data"),
              node.getStores(),
              ServerConfig.DEFAULT);
    }
    world.runFor(CONNECT_TIME);
    for (int device = 0; device < plan.deviceCount(); device++) {
      SimulatedNode node = devices.get(device);
      Map<String, FileSystem> roots = new LinkedHashMap<>();
      plan.listFolders(device).stream()
          .map(Plan::getFolderName)
          .forEach(name -> roots.put(name, node.getFileSystem(name)));
      var _ =
          Device.startDevice(
              node.getEnvironment(),
              getNetwork(node),
              getIdentity(node),
              openMembership(node, membership),
              node.getStores(),
              roots,
              DeviceConfig.DEFAULT);
    }
    world.runFor(CONNECT_TIME);
  }

  SimulatedWorld getWorld() {
    return world;
  }

  SimulatedNode getServer(int server) {
    return servers.get(server);
  }

  SimulatedNode getDevice(int device) {
    return devices.get(device);
  }

  SimulatedDisk getDisk(int device, int folder) {
    return devices.get(device).getDisk(Plan.getFolderName(folder));
  }

  static boolean isServer(SimulatedNode node) {
    return node.getName().startsWith("s");
  }

  private Membership createMembership(Plan plan) throws IOException {
    Administrator administrator = Administrator.generateKeys(random);
    MembershipEdit edit = administrator.startEdit(administrator.createMembership());
    for (int server = 0; server < plan.serverCount(); server++) {
      SimulatedNode node = addNode("s" + server, servers);
      edit.addServer(
          server, new Address(node.getName(), plan.basePort()), getIdentity(node).getFingerprint());
    }
    List<FolderId> folders = new ArrayList<>();
    for (int folder = 0; folder < plan.folderCount(); folder++) {
      folders.add(
          edit.createFolder(Plan.getFolderName(folder), ClusterSpec.DEFAULT_RETENTION, random));
    }
    for (int device = 0; device < plan.deviceCount(); device++) {
      SimulatedNode node = addNode("d" + device, devices);
      edit.addDevice(node.getName(), getIdentity(node).getPublicIdentity());
      for (int folder : plan.listFolders(device)) {
        edit.grantAccess(node.getName(), folders.get(folder), true);
      }
    }
    return edit.toMembership();
  }

  private SimulatedNode addNode(String name, List<SimulatedNode> nodes) {
    SimulatedNode node = world.addNode(name);
    node.setWorkDelay(DELAY);
    nodes.add(node);
    return node;
  }

  private Identity getIdentity(SimulatedNode node) {
    return identities.computeIfAbsent(node, _ -> Identity.generateIdentity(random));
  }

  private Network getNetwork(SimulatedNode node) {
    return node.getNetwork(getIdentity(node).getFingerprint());
  }

  /** All nodes share the result of each signature check, which would dominate the run time. */
  private MembershipStore openMembership(SimulatedNode node, Membership membership)
      throws IOException {
    MembershipStore.createStore(node.getDisk("home"), membership);
    return MembershipStore.openStore(
        node.getEnvironment().scheduler(),
        node.getFileSystem("home"),
        (publicKey, digest, signature) ->
            verificationResults.computeIfAbsent(
                new Signature(digest, signature),
                _ -> SignatureVerifier.ED25519.isValid(publicKey, digest, signature)));
  }
}
