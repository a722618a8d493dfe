package no.flette.testkit.simulator;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import no.flette.simulation.SimulatedDisk.Action;
import no.flette.simulation.SimulatedWorld;
import no.flette.testkit.simulator.Violation.Invariant;

/** What the users, the fault injectors and the checks of one run share. */
final class RunContext {
  static final Duration VISIBILITY_TIMEOUT = Duration.ofSeconds(60);

  private static final Duration CHECK_INTERVAL = Duration.ofMillis(500);

  final Scenario scenario;
  final SimulatedCluster cluster;
  final SimulatedWorld world;
  final SplittableRandom random;
  final History history;
  final Oracle oracle;
  final WireMonitor wire;
  final ContentRegistry contents;
  final AccessChanges access;
  final PublicationMonitor publications = new PublicationMonitor(this);
  final IgnoreActions ignoreActions = new IgnoreActions(this);
  final List<Workstation> workstations = new ArrayList<>();

  /** The lock and temporary files of the run. They can keep a deleted directory on one device. */
  final Set<String> applicationPaths = new LinkedHashSet<>();

  /**
   * The names of conflict copies that may be published as ordinary files, because a device without
   * an index showed a collected version, or because a user renamed their directory.
   */
  final Set<String> republishableCopyNames = new HashSet<>();

  int acknowledgedCount;
  int faultCount;
  int releasedShareCount;

  RunContext(long seed) {
    this(seed, /* forcesRebalancing= */ false);
  }

  RunContext(long seed, boolean forcesRebalancing) {
    scenario = Scenario.generateScenario(new SplittableRandom(~seed), forcesRebalancing);
    cluster =
        new SimulatedCluster(
            seed,
            scenario.serverCount(),
            scenario.siteCount(),
            scenario.profiles().size() + 1,
            scenario.retention());
    world = cluster.getWorld();
    history = new History(world::getNanos);
    oracle = new Oracle(history);
    wire = new WireMonitor(history);
    random = world.forkRandom();
    contents = new ContentRegistry(world.forkRandom());
    world.getNetwork().addFrameObserver(wire);
    world.getNetwork().addFrameObserver(publications);
    access = new AccessChanges(this, cluster.getInitialMembership().listFolders().getFirst().id());
  }

  /** Returns the device that has no user during the phase with faults. */
  SimulatedDevice getSpareDevice() {
    return cluster.getDevice(scenario.profiles().size());
  }

  List<SimulatedServer> listSiteServers(int site) {
    return cluster
        .getServers()
        .subList(site * SimulatedCluster.SITE_SIZE, (site + 1) * SimulatedCluster.SITE_SIZE);
  }

  /** Retries {@code check} for 60 s. {@code safetyCheck} must pass every time. */
  void waitUntilPasses(Action check, Action safetyCheck) throws IOException {
    waitUntilPasses(VISIBILITY_TIMEOUT, check, safetyCheck);
  }

  void waitUntilPasses(Duration timeout, Action check, Action safetyCheck) throws IOException {
    long deadlineNanos = world.getNanos() + timeout.toNanos();
    while (true) {
      runChecked(CHECK_INTERVAL, safetyCheck);
      try {
        check.run();
        return;
      } catch (Violation violation) {
        if (world.getNanos() >= deadlineNanos) {
          throw violation;
        }
      }
    }
  }

  /** Runs the world for at least {@code duration}, and {@code safetyCheck} at intervals. */
  void runChecked(Duration duration, Action safetyCheck) throws IOException {
    for (long endNanos = world.getNanos() + duration.toNanos(); world.getNanos() < endNanos; ) {
      access.publishChanges();
      world.runFor(CHECK_INTERVAL);
      safetyCheck.run();
    }
  }

  /** Completes a wait for acknowledgement on every device, and then a sync wait. */
  void awaitSynced() {
    var _ =
        world.runUntil(
            () -> workstations.stream().allMatch(workstation -> workstation.device.isRunning()),
            VISIBILITY_TIMEOUT);
    // The last change of access may have been signed while no server was running.
    runAction(access::publishChanges);
    for (boolean isSynced : List.of(false, true)) {
      List<Workstation> waiting = new ArrayList<>(workstations);
      for (Workstation workstation : workstations) {
        workstation.checks.startWait(isSynced, () -> waiting.remove(workstation));
      }
      if (!world.runUntil(waiting::isEmpty, VISIBILITY_TIMEOUT)) {
        throw new Violation(
            Invariant.P5_VISIBLE, "a wait on " + waiting.getFirst().name + " does not complete");
      }
    }
  }

  <T> T chooseElement(List<T> elements) {
    return elements.get(random.nextInt(elements.size()));
  }

  boolean drawChance(double probability) {
    return random.nextDouble() < probability;
  }

  /** Samples log-uniformly, so that races at every time scale are equally likely. */
  Duration sampleDuration(double minSeconds, double maxSeconds) {
    double seconds = minSeconds * StrictMath.pow(maxSeconds / minSeconds, random.nextDouble());
    return Duration.ofNanos((long) (seconds * 1e9));
  }

  void scheduleAction(Duration delay, Action action) {
    world.scheduleTask(delay, () -> runAction(action));
  }

  /** Runs an action of the harness, for which an I/O failure is a defect. */
  static void runAction(Action action) {
    try {
      action.run();
    } catch (IOException e) {
      throw new AssertionError("a simulator action failed: " + e, new UncheckedIOException(e));
    }
  }
}
