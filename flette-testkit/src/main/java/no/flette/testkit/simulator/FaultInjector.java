package no.flette.testkit.simulator;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import no.flette.grid.placement.Placement;
import no.flette.platform.Scheduler;
import no.flette.simulation.DelayRange;
import no.flette.simulation.SimulatedDisk.Action;
import no.flette.simulation.SimulatedNetwork;
import no.flette.simulation.SimulatedNode;

/**
 * Injects random faults, and ends them after a random time or at {@link #healAll}.
 *
 * <p>Any number of nodes may be down or cut off. At most {@link #MAX_DAMAGED_SERVER_COUNT} servers
 * ever lose synced data, which is what P1 promises to survive.
 */
final class FaultInjector {
  static final int MAX_DAMAGED_SERVER_COUNT = 7;

  private static final long MIN_RESIZED_FREE_BYTES = 8 << 10;
  private static final long LARGE_DISK_BYTES = 1L << 40;

  /** The faults that change no outcome, and do not end a device's isolation. */
  private static final List<String> DELAYING_FAULT_NAMES =
      List.of(
          "crash",
          "pause",
          "slow workers",
          "connection resets",
          "partial view",
          "high latency",
          "server outage",
          "device power loss",
          "device crash at a step",
          "device power loss at a step",
          "watcher faults");

  private static final class Recovery {
    final Action action;

    Recovery(Action action) {
      this.action = action;
    }
  }

  final List<Supervisor> serverSupervisors = new ArrayList<>();
  final Set<SimulatedServer> damagedServers = new LinkedHashSet<>();
  private final RunContext context;
  private final SimulatedNetwork network;
  private final Map<String, Action> faults = new LinkedHashMap<>();
  private final List<String> enabledNames = new ArrayList<>();
  private final List<Recovery> recoveries = new ArrayList<>();
  private final Set<Integer> drainingNumbers = new TreeSet<>();
  private final DeviceFaults deviceFaults;

  FaultInjector(RunContext context) {
    this.context = context;
    network = context.world.getNetwork();
    context.cluster.getServers().forEach(s -> serverSupervisors.add(new Supervisor(context, s)));
    deviceFaults = new DeviceFaults(context, this);
    addProcessFaults();
    addNetworkFaults();
    addServerFaults();
    deviceFaults.addFaults(faults);
    double share = context.chooseElement(List.of(0.1, 0.3, 1.0));
    faults.keySet().stream().filter(_ -> context.drawChance(share)).forEach(enabledNames::add);
    if (context.scenario.siteCount() > 0) {
      faults.put("site outage", () -> stopServers(chooseSite()));
      faults.put("site partition", this::partitionSite);
      for (int count = 1 + enabledNames.size() / 10; count > 0; count--) {
        enabledNames.addAll(List.of("site outage", "site partition", "site partition"));
      }
    }
  }

  void injectFault() throws IOException {
    if (!enabledNames.isEmpty()) {
      injectFault(context.chooseElement(enabledNames));
    }
  }

  private void injectFault(String name) throws IOException {
    context.world.traceMessage("fault: " + name);
    context.faultCount++;
    Objects.requireNonNull(faults.get(name)).run();
  }

  void injectDelayingFault() throws IOException {
    injectFault(context.chooseElement(DELAYING_FAULT_NAMES));
  }

  /** Gives the servers disks that are 10% to 80% full, or very large, until {@link #healAll}. */
  void resizeDisks() {
    context.world.traceMessage("the disks change their sizes");
    double smallShare = drawShare();
    for (SimulatedServer server : context.cluster.getServers()) {
      double freeBytes =
          server.getVolumeBytes() * StrictMath.pow(36, context.random.nextDouble()) / 4;
      server
          .getDisk()
          .setUsableBytes(
              context.drawChance(smallShare)
                  ? Simulation.RESERVED_BYTES + MIN_RESIZED_FREE_BYTES + (long) freeBytes
                  : LARGE_DISK_BYTES);
      recoveries.add(new Recovery(() -> server.getDisk().setUsableBytes(LARGE_DISK_BYTES)));
    }
  }

  /** Every running server learns of the new one, and {@code approve} refuses if too few run. */
  void addServer() throws IOException {
    List<SimulatedServer> servers = context.cluster.getServers();
    List<SimulatedServer> running = servers.stream().filter(SimulatedServer::isRunning).toList();
    if (running.size() < Placement.HOLDER_COUNT) {
      return;
    }
    SimulatedServer added = context.cluster.enrollServer();
    context.world.traceMessage(added + " is added");
    for (SimulatedServer host : running) {
      Scheduler scheduler = host.getEnvironment().scheduler();
      scheduler.execute(() ->
          RunContext.runAction(() ->
              scheduler.observeFuture(
                  host.getMembershipStore()
                      .mergeStatements(context.cluster.getLatestMembership().listStatements()),
                  _ -> {},
                  _ -> {})));
    }
    added.setConfig(servers.getFirst().getConfig());
    serverSupervisors.add(new Supervisor(context, added));
    serverSupervisors.getLast().setHeld(false);
  }

  /** Ends every temporary fault. Stalled connections, clock offsets and damage remain. */
  void healAll() throws IOException {
    listSupervisors().forEach(Supervisor::clearTriggers);
    while (!recoveries.isEmpty()) {
      recoveries.removeFirst().action.run();
    }
  }

  void recoverLater(Action action) {
    Recovery recovery = new Recovery(action);
    recoveries.add(recovery);
    context.scheduleAction(
        context.sampleDuration(0.05, 40),
        () -> {
          if (recoveries.remove(recovery)) {
            action.run();
          }
        });
  }

  List<Supervisor> listSupervisors() {
    List<Supervisor> all = new ArrayList<>(serverSupervisors);
    context.workstations.forEach(workstation -> all.add(workstation.supervisor));
    return all;
  }

  private void addProcessFaults() {
    faults.put("crash", () -> chooseNode().crashNode());
    faults.put(
        "pause",
        () -> {
          SimulatedNode node = chooseNode();
          node.setPaused(true);
          recoverLater(() -> node.setPaused(false));
        });
    faults.put(
        "clock jump",
        () -> {
          Duration offset = context.sampleDuration(0.01, 1e8);
          chooseNode().shiftWallClock(context.drawChance(0.5) ? offset : offset.negated());
        });
    faults.put(
        "I/O errors",
        () -> {
          Supervisor supervisor = chooseSupervisor();
          supervisor.setErrorProbability(context.chooseElement(List.of(0.005, 0.05, 0.5)));
          recoverLater(() -> supervisor.setErrorProbability(0));
        });
    faults.put(
        "slow workers",
        () -> {
          SimulatedNode node = chooseNode();
          node.setWorkDelay(DelayRange.of(Duration.ZERO, context.sampleDuration(0.05, 3)));
          recoverLater(() -> node.setWorkDelay(SimulatedNode.DEFAULT_WORK_DELAY));
        });
  }

  private void addNetworkFaults() {
    faults.put("connection resets", () -> network.resetConnections(chooseNode(), drawShare()));
    faults.put("connection stalls", () -> network.stallConnections(chooseNode(), drawShare()));
    faults.put("one-way partition", () -> blockLinks(chooseNode(), false));
    faults.put("partial view", () -> blockLinks(deviceFaults.chooseNode(), true));
    faults.put(
        "isolation",
        () -> {
          SimulatedHost<?> host = chooseSupervisor().host;
          host.setIsolated(true);
          recoverLater(() -> host.setIsolated(false));
        });
    faults.put(
        "high latency",
        () -> {
          network.setLatency(DelayRange.of(Duration.ZERO, context.sampleDuration(0.05, 3)));
          recoverLater(() -> network.setLatency(SimulatedNetwork.DEFAULT_LATENCY));
        });
    faults.put(
        "slow uplink",
        () -> {
          SimulatedNode node = chooseNode();
          network.limitUplink(node, context.random.nextLong(20_000, 2_000_000));
          recoverLater(() -> network.limitUplink(node, Long.MAX_VALUE));
        });
  }

  private void addServerFaults() {
    faults.put("server power loss", () -> chooseServers().forEach(s -> s.getNode().losePower()));
    faults.put("server outage", () -> stopServers(chooseServers()));
    faults.put(
        "server power loss at a step",
        () -> {
          Supervisor supervisor = context.chooseElement(serverSupervisors);
          supervisor.runAtStep(context.random.nextInt(1, 40), supervisor.host.getNode()::losePower);
        });
    faults.put(
        "server disk full",
        () -> {
          SimulatedServer server = context.chooseElement(context.cluster.getServers());
          deviceFaults.fillDisk(server.getDisk(), 0);
        });
    faults.put(
        "grid full",
        () ->
            context
                .cluster
                .getServers()
                .forEach(s -> deviceFaults.fillDisk(s.getDisk(), Simulation.RESERVED_BYTES)));
    faults.put("server drain", this::toggleDraining);
    faults.put("server wipe", () -> chooseServerToDamage().getNode().wipeDisks());
    faults.put("server index loss", () -> chooseServerToDamage().getNode().wipeStores());
    faults.put(
        "server rollback",
        () -> {
          SimulatedNode node = chooseServerToDamage().getNode();
          SimulatedNode.Snapshot snapshot = node.takeSnapshot();
          recoverLater(() -> node.restoreSnapshot(snapshot));
        });
    faults.put("server index damage", () -> chooseServerToDamage().getNode().damageStores());
    faults.put("server corruption", () -> corruptFiles(chooseServerToDamage()));
  }

  private void stopServers(List<SimulatedServer> servers) {
    for (SimulatedServer server : servers) {
      Supervisor supervisor = serverSupervisors.get(context.cluster.getServers().indexOf(server));
      supervisor.setHeld(true);
      server.getNode().crashNode();
      recoverLater(() -> supervisor.setHeld(false));
    }
  }

  private List<SimulatedServer> chooseSite() {
    return context.listSiteServers(context.random.nextInt(context.scenario.siteCount()));
  }

  /** Cuts off a site together with some devices, which can still write to it. */
  private void partitionSite() {
    List<SimulatedNode> inside = new ArrayList<>();
    chooseSite().forEach(server -> inside.add(server.getNode()));
    context.workstations.stream()
        .filter(_ -> context.drawChance(0.5))
        .forEach(workstation -> inside.add(workstation.device.getNode()));
    context.world.traceMessage(inside + " are cut off");
    List<SimulatedNode> outside =
        listSupervisors().stream()
            .map(supervisor -> supervisor.host.getNode())
            .filter(node -> !inside.contains(node))
            .toList();
    inside.forEach(node -> outside.forEach(other -> network.partitionNodes(node, other)));
    recoverLater(() ->
        inside.forEach(node ->
            outside.forEach(other -> {
              network.unblockLink(node, other);
              network.unblockLink(other, node);
            })));
  }

  /** Starts or ends a drain. At least 10 servers stay active, as writes require. */
  private void toggleDraining() {
    List<SimulatedServer> servers = context.cluster.getServers();
    int number = context.random.nextInt(servers.size());
    SimulatedServer host = context.chooseElement(servers);
    boolean isDraining = !drainingNumbers.contains(number);
    // An end could reach only a server that is then wiped, so a number counts for the whole run.
    if (!host.isRunning()
        || (isDraining && servers.size() - drainingNumbers.size() <= Placement.HOLDER_COUNT)) {
      return;
    }
    drainingNumbers.add(number);
    context.world.traceMessage("server " + number + " sets draining to " + isDraining);
    Scheduler scheduler = host.getEnvironment().scheduler();
    scheduler.execute(() ->
        RunContext.runAction(() ->
            scheduler.observeFuture(
                context.cluster.changeMembership(
                    host, edit -> edit.setServerDraining(number, isDraining)),
                _ -> {},
                _ -> {})));
  }

  private void corruptFiles(SimulatedServer server) throws IOException {
    context.world.traceMessage(server + " has corrupt files");
    for (var entry : server.getDisk().listRecursively().entrySet()) {
      for (int count = context.random.nextInt(8);
          count > 0 && entry.getValue().size() > 0;
          count--) {
        server.getDisk().corruptFile(entry.getKey());
      }
    }
  }

  private void blockLinks(SimulatedNode node, boolean isSymmetric) {
    boolean isOutbound = context.drawChance(0.5);
    List<SimulatedServer> servers = chooseServers();
    context.world.traceMessage(node + " loses links, outbound " + isOutbound + ", to " + servers);
    for (SimulatedServer server : servers) {
      if (isSymmetric || isOutbound) {
        blockLink(node, server.getNode());
      }
      if (isSymmetric || !isOutbound) {
        blockLink(server.getNode(), node);
      }
    }
  }

  private void blockLink(SimulatedNode sender, SimulatedNode receiver) {
    network.blockLink(sender, receiver);
    recoverLater(() -> network.unblockLink(sender, receiver));
  }

  private double drawShare() {
    return context.chooseElement(List.of(0.1, 0.3, 0.7, 1.0));
  }

  private List<SimulatedServer> chooseServers() {
    double share = drawShare();
    return context.cluster.getServers().stream().filter(_ -> context.drawChance(share)).toList();
  }

  private SimulatedServer chooseServerToDamage() {
    SimulatedServer server =
        context.chooseElement(
            damagedServers.size() < MAX_DAMAGED_SERVER_COUNT
                ? context.cluster.getServers()
                : List.copyOf(damagedServers));
    damagedServers.add(server);
    return server;
  }

  private Supervisor chooseSupervisor() {
    return context.drawChance(0.5)
        ? context.chooseElement(serverSupervisors)
        : context.chooseElement(context.workstations).supervisor;
  }

  private SimulatedNode chooseNode() {
    return chooseSupervisor().host.getNode();
  }
}
