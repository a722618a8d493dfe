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

/** What the users, the fault injectors and the checks of one run share. */
final class RunContext {
  final Scenario scenario;
  final SimulatedCluster cluster;
  final SimulatedWorld world;
  final SplittableRandom random;
  final History history;
  final Oracle oracle;
  final WireMonitor wire;
  final ContentRegistry contents;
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

  RunContext(long seed) {
    scenario = Scenario.generateScenario(new SplittableRandom(~seed));
    // The extra device stays stopped until the durability audit.
    cluster =
        new SimulatedCluster(
            seed, scenario.serverCount(), scenario.profiles().size() + 1, scenario.retention());
    world = cluster.getWorld();
    history = new History(world::getNanos);
    oracle = new Oracle(history);
    wire = new WireMonitor(history);
    random = world.forkRandom();
    contents = new ContentRegistry(world.forkRandom());
    world.getNetwork().addFrameObserver(wire);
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
