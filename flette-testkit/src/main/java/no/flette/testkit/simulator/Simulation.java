package no.flette.testkit.simulator;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import no.flette.grid.inspect.VerifyReport;
import no.flette.server.config.ServerConfig;
import no.flette.simulation.SimulatedDisk.Action;
import no.flette.simulation.SimulatedWorld;
import no.flette.testkit.simulator.SimulatedUser.ActionKind;
import no.flette.testkit.simulator.Violation.Invariant;
import org.jspecify.annotations.Nullable;

/**
 * One seeded run: a phase with faults, an optional durability audit, a healed phase, and an
 * optional script.
 */
public final class Simulation {
  static final long RESERVED_BYTES = 256 << 10;

  private static final Duration REPAIR_TIMEOUT = Duration.ofMinutes(5);
  private static final Duration COLLECTION_TIME = Duration.ofSeconds(10);
  private static final int RESIZE_COUNT = 8;
  private static final int MAX_ADDED_SERVER_COUNT = 3;

  /**
   * The outcome of a run.
   *
   * @param convergenceTime from the end of all faults until all devices agreed
   * @param failure null if every check passed
   */
  public record Result(
      long seed,
      long traceDigest,
      int writeCount,
      int acknowledgedCount,
      int faultCount,
      int releasedShareCount,
      Duration convergenceTime,
      @Nullable Throwable failure) {
    public String getReplayCommand() {
      return "bin/simulate --seeds 1 --first-seed " + seed + " --trace";
    }
  }

  private final RunContext context;
  private final SimulatedWorld world;
  private final Scenario scenario;
  private final FaultInjector faults;
  private boolean isFaultPhase = true;
  private Duration convergenceTime = Duration.ZERO;

  private Simulation(RunContext context) {
    this.context = context;
    world = context.world;
    scenario = context.scenario;
    faults = new FaultInjector(context);
  }

  /** Runs {@code seed}, and sends a readable trace to {@code traceSink} unless that is null. */
  public static Result runSeed(long seed, @Nullable Consumer<String> traceSink) {
    return runSeed(seed, /* forcesRebalancing= */ false, traceSink);
  }

  static Result runSeed(
      long seed, boolean forcesRebalancing, @Nullable Consumer<String> traceSink) {
    RunContext context = new RunContext(seed, forcesRebalancing);
    if (traceSink != null) {
      context.world.setTraceSink(traceSink);
      FrameTracer.attachToWorld(context.world);
    }
    Simulation simulation = new Simulation(context);
    Throwable failure = null;
    try {
      simulation.runPhases();
    } catch (IOException | RuntimeException | AssertionError | StackOverflowError e) {
      failure = e;
      context.workstations.forEach(Workstation::printState);
    }
    return new Result(
        seed,
        context.world.getTraceDigest(),
        context.history.getWrites().size(),
        context.acknowledgedCount,
        context.faultCount,
        context.releasedShareCount,
        simulation.convergenceTime,
        failure);
  }

  private void runPhases() throws IOException {
    world.traceMessage(scenario.toString());
    startNodes();
    runFaultPhase();
    if (scenario.hasAudit()) {
      auditDurability();
    }
    runHealedPhase();
    if (scenario.hasShortRetention()) {
      auditCollection();
    }
    if (scenario.siteCount() > 0) {
      auditSiteLoss();
    }
    if (scenario.script() != Script.NONE) {
      runScript();
    }
  }

  /** Sync waits complete without a wiped site, and on its return every share is rebuilt. */
  private void auditSiteLoss() throws IOException {
    awaitRepair();
    int site = context.random.nextInt(scenario.siteCount());
    world.traceMessage("audit without site " + site);
    faults.damagedServers.addAll(context.listSiteServers(site));
    for (Supervisor supervisor : faults.serverSupervisors) {
      if (context.listSiteServers(site).stream().anyMatch(supervisor.host::equals)) {
        supervisor.setHeld(true);
        supervisor.host.getNode().wipeDisks();
      }
    }
    context.awaitSynced();
    waitUntilPasses(this::checkConverged);
    faults.serverSupervisors.forEach(supervisor -> supervisor.setHeld(false));
    world.runFor(COLLECTION_TIME);
    awaitRepair();
  }

  private void runScript() throws IOException {
    world.traceMessage("script " + scenario.script());
    if (context.workstations.size() < ScriptedPhase.ACTOR_COUNT) {
      new Workstation(context, context.getSpareDevice()).supervisor.setHeld(false);
      context.awaitSynced();
    }
    ScriptedPhase phase = new ScriptedPhase(context);
    DeleteScripts deletes = new DeleteScripts(context, phase);
    TransferScripts transfers = new TransferScripts(context, phase);
    switch (scenario.script()) {
      case NONE -> {}
      case RACES -> new RaceRunner(context, phase, faults).runRaces();
      case MOVE_DURING_INSTALL -> new DirectoryMoveScript(context, phase).moveDuringInstall();
      case REMOVE_ROOT -> deletes.removeRoot();
      case DELETE_WITHOUT_WRITE_ACCESS -> deletes.deleteWithoutWriteAccess();
      case RENAME_WITH_INVALID_RULES -> deletes.renameWhileIgnoreFileIsInvalid();
      case EXCLUDE_QUEUED_CHANGES -> deletes.excludeQueuedChanges();
      case DELETE_WITH_IGNORED_FILE -> deletes.deleteDirectoryWithIgnoredFile();
      case LOSE_INDEX_ROW -> deletes.loseIndexRow();
      case LOSE_RANDOM_ROWS -> deletes.loseRandomRows();
      case DELETE_ON_FULL_GRID -> deletes.deleteOnFullGrid();
      case APPEND_CONTINUOUSLY -> transfers.appendContinuously();
      case INTERRUPT_UPLOAD -> transfers.interruptUpload();
      case INTERRUPT_DOWNLOAD -> transfers.interruptDownload();
      case INTERRUPT_DOWNLOAD_ON_SLOW_DOWNLINK -> transfers.interruptDownloadOnSlowDownlink();
    }
  }

  /** Once the log has expired, every version that is left must be intact on 10 servers. */
  private void auditCollection() throws IOException {
    world.runFor(scenario.retention().plus(COLLECTION_TIME));
    awaitRepair();
  }

  private void awaitRepair() throws IOException {
    SimulatedServer host = context.cluster.getServer(0);
    long deadlineNanos = world.getNanos() + REPAIR_TIMEOUT.toNanos();
    while (true) {
      // A read reveals corruption, which is then repaired.
      VerifyReport report = host.awaitResult(() -> host.createInspector().verifyShares());
      if (report.isClean() && report.dependentCountsBySite().isEmpty()) {
        return;
      }
      if (world.getNanos() >= deadlineNanos) {
        throw new Violation(Invariant.P1_DURABLE, "repair does not complete: " + report.problems());
      }
      world.runFor(COLLECTION_TIME);
    }
  }

  private void startNodes() throws IOException {
    // A small reserve makes volumes small, so that compaction runs on a few kilobytes of garbage.
    ServerConfig config = ServerConfig.DEFAULT.withReservedBytes(RESERVED_BYTES);
    if (scenario.hasFastRepair() || scenario.siteCount() > 0) {
      config =
          config
              .withRepairAfter(context.sampleDuration(1, 10))
              .withScrubInterval(context.sampleDuration(3, 20));
    }
    for (SimulatedServer server : context.cluster.getServers()) {
      server.setConfig(config);
    }
    context.cluster.startServers();
    for (int index = 0; index < scenario.profiles().size(); index++) {
      SimulatedDevice device = context.cluster.getDevice(index);
      device.getNode().setFileSystemProfile(scenario.profiles().get(index));
      device.getDisk().enableInodeReuse();
      Workstation workstation = new Workstation(context, device);
      if (context.drawChance(0.1)) {
        device.getDisk().setTimestampTick(Duration.ofSeconds(1));
        workstation.hasCoarseTimestamps = true;
      }
      workstation.supervisor.setHeld(false);
    }
  }

  private void runFaultPhase() throws IOException {
    List<ActionKind> kinds = new ArrayList<>(List.of(ActionKind.SAVE_IN_PLACE));
    for (ActionKind kind : ActionKind.values()) {
      if (!kind.isFilter() || context.drawChance(0.3)) {
        kinds.addAll(Collections.nCopies(context.random.nextInt(3), kind));
      }
    }
    scheduleRandomly(scenario.actionCount(), () -> performAction(context.chooseElement(kinds)));
    scheduleRandomly(scenario.faultCount(), faults::injectFault);
    if (scenario.hasRebalancing()) {
      scheduleRandomly(RESIZE_COUNT, faults::resizeDisks);
      scheduleRandomly(context.random.nextInt(MAX_ADDED_SERVER_COUNT + 1), faults::addServer);
      if (!scenario.hasShortRetention()) {
        new ShareOracle(context, faults.damagedServers).startChecks();
      }
    }
    scheduleRandomly(scenario.actionCount() / 2, () -> chooseStation().checks.checkSafety());
    world.runFor(scenario.duration().multipliedBy(2).dividedBy(3));
    // An audit is most severe immediately after an acknowledgement.
    int acknowledgedCount = context.acknowledgedCount;
    var _ =
        world.runUntil(
            () -> scenario.hasAudit() && context.acknowledgedCount > acknowledgedCount,
            scenario.duration().dividedBy(3));
    isFaultPhase = false;
    world.traceMessage("all faults end");
    faults.healAll();
    for (Workstation workstation : context.workstations) {
      workstation.finishApplications();
    }
  }

  private void performAction(ActionKind kind) throws IOException {
    Workstation workstation = chooseStation();
    workstation.user.performAction(kind);
    if (context.drawChance(0.4)) {
      scheduleInFaultPhase(
          context.sampleDuration(0.0001, 1),
          () -> workstation.checks.startWait(context.drawChance(0.4), () -> {}));
    }
  }

  /** Half of the events follow the previous one closely, which makes races common. */
  private void scheduleRandomly(int count, Action action) {
    Duration delay = Duration.ZERO;
    for (int index = 0; index < count; index++) {
      delay =
          context.drawChance(0.5)
              ? delay.plus(context.sampleDuration(0.0002, 1))
              : Duration.ofNanos(context.random.nextLong(scenario.duration().toNanos()));
      scheduleInFaultPhase(delay, action);
    }
  }

  private void scheduleInFaultPhase(Duration delay, Action action) {
    context.scheduleAction(
        delay,
        () -> {
          if (isFaultPhase) {
            action.run();
          }
        });
  }

  /** P1: after a power loss everywhere, a new device reads without the writers and 7 servers. */
  private void auditDurability() throws IOException {
    Set<SimulatedServer> lost = chooseLostServers();
    world.traceMessage("audit without " + lost);
    for (Workstation workstation : context.workstations) {
      workstation.supervisor.setHeld(true);
      workstation.losePower();
    }
    boolean isWiped = context.drawChance(0.5);
    if (isWiped) {
      faults.damagedServers.addAll(lost);
    }
    for (Supervisor supervisor : faults.serverSupervisors) {
      supervisor.host.getNode().losePower();
      boolean isLost = lost.stream().anyMatch(supervisor.host::equals);
      if (isLost && isWiped) {
        supervisor.host.getNode().wipeDisks();
      }
      supervisor.setHeld(isLost);
    }
    Workstation reader = new Workstation(context, context.getSpareDevice());
    reader.supervisor.setHeld(false);
    reader.checks.awaitAcknowledgedVersions(this::checkSafety);
  }

  /** Prefers the holders of the newest commit, whose shares have had no time to spread. */
  private Set<SimulatedServer> chooseLostServers() {
    List<SimulatedServer> servers = context.cluster.getServers();
    List<SimulatedServer> candidates = new ArrayList<>(servers);
    candidates.removeIf(server -> !context.wire.getLatestHolders().contains(server.toString()));
    Set<SimulatedServer> lost = new LinkedHashSet<>(faults.damagedServers);
    while (lost.size() < FaultInjector.MAX_DAMAGED_SERVER_COUNT) {
      candidates.removeAll(lost);
      lost.add(context.chooseElement(candidates.isEmpty() ? servers : candidates));
    }
    return lost;
  }

  /** Convergence must come unprompted. The waits afterwards show that the state is final. */
  private void runHealedPhase() throws IOException {
    world.traceMessage("all nodes start");
    faults.listSupervisors().forEach(supervisor -> supervisor.setHeld(false));
    long startNanos = world.getNanos();
    waitUntilPasses(this::checkConverged);
    convergenceTime = Duration.ofNanos(world.getNanos() - startNanos);
    context.ignoreActions.forgetRules();
    if (context.workstations.stream().anyMatch(Workstation::isSelective)) {
      context.workstations.forEach(workstation -> workstation.changeSelection(SelectedPaths.ALL));
      waitUntilPasses(this::checkConverged);
    }
    context.awaitSynced();
    waitUntilPasses(this::checkConverged);
  }

  private void checkConverged() throws IOException {
    context.workstations.forEach(workstation -> workstation.setTrafficPaused(false));
    if (context.ignoreActions.deleteOwnFiles()) {
      throw new Violation(Invariant.P2_REPLACED, "a deleted ignore file keeps returning");
    }
    context.workstations.forEach(Workstation::publishWithheldFiles);
    Workstation first = context.workstations.getFirst();
    Set<String> expected = first.checks.checkConverged();
    for (Workstation workstation : context.workstations.subList(1, context.workstations.size())) {
      Set<String> actual = workstation.checks.checkConverged();
      if (!first.isSelective() && !workstation.isSelective() && !actual.equals(expected)) {
        throw new Violation(
            Invariant.P5_VISIBLE,
            first.name + " shows " + expected + " but " + workstation.name + " shows " + actual);
      }
    }
  }

  private void waitUntilPasses(Action check) throws IOException {
    context.waitUntilPasses(check, this::checkSafety);
  }

  private void checkSafety() throws IOException {
    for (Workstation workstation : context.workstations) {
      workstation.checks.checkSafety();
    }
  }

  private Workstation chooseStation() {
    return context.chooseElement(context.workstations);
  }
}
