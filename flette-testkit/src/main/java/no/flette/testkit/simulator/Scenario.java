package no.flette.testkit.simulator;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.random.RandomGenerator;
import no.flette.simulation.FileSystemProfile;

/**
 * The shape of one run. Runs differ widely, because a few faults or paths at high intensity reach
 * states that an even mix of everything does not.
 *
 * @param profiles one per device that has a user from the start
 * @param duration of the phase with faults
 * @param paths the files that users create
 * @param retention a short one makes checkpoints and truncation race with everything else
 * @param hasRebalancing whether disks change their sizes and servers are added, in a longer run
 */
record Scenario(
    int serverCount,
    List<FileSystemProfile> profiles,
    Duration duration,
    int actionCount,
    int faultCount,
    List<String> paths,
    boolean hasLargeFiles,
    boolean hasFastRepair,
    boolean hasAudit,
    Duration retention,
    Script script,
    int siteCount,
    boolean hasRebalancing) {
  private static final List<String> ALL_PATHS =
      List.of("a.dwg", "b.txt", "p", "p/x.txt", "d/a.dwg", "d/e/c.txt", "d/e", "Mål 1/plan ø.dwg");
  private static final int[] SERVER_COUNTS = {10, 10, 11, 11, 11, 12, 12, 12, 13, 13, 14, 17, 20};
  private static final int FULL_GRID_SERVER_COUNT = 30;
  private static final int REBALANCING_SECONDS = 90;

  /** Returns whether versions expire within a run. */
  boolean hasShortRetention() {
    return !retention.equals(SimulatedCluster.DEFAULT_RETENTION);
  }

  static Scenario generateScenario(RandomGenerator random, boolean hasRebalancing) {
    int serverCount =
        random.nextInt(40) == 0
            ? FULL_GRID_SERVER_COUNT
            : SERVER_COUNTS[random.nextInt(SERVER_COUNTS.length)];
    boolean isMixed = random.nextInt(3) == 0;
    FileSystemProfile[] allProfiles = FileSystemProfile.values();
    List<FileSystemProfile> profiles = new ArrayList<>();
    for (int remaining = random.nextInt(2, 5); remaining > 0; remaining--) {
      profiles.add(
          isMixed ? allProfiles[random.nextInt(allProfiles.length)] : FileSystemProfile.LINUX);
    }
    List<String> paths = new ArrayList<>(ALL_PATHS);
    for (int count = random.nextInt(1, paths.size() + 1); paths.size() > count; ) {
      paths.remove(random.nextInt(paths.size()));
    }
    return new Scenario(
        serverCount,
        profiles,
        Duration.ofSeconds(random.nextInt(2, 40) + (hasRebalancing ? REBALANCING_SECONDS : 0)),
        random.nextInt(5, 60),
        random.nextInt(10) == 0 ? 0 : random.nextInt(1, 30),
        paths,
        random.nextInt(25) == 0,
        random.nextInt(4) == 0,
        random.nextInt(5) < 2,
        random.nextBoolean()
            ? SimulatedCluster.DEFAULT_RETENTION
            : Duration.ofSeconds(1L << random.nextInt(1, 9)),
        Script.drawScript(random),
        serverCount == FULL_GRID_SERVER_COUNT && random.nextInt(4) > 0 ? 3 : 0,
        hasRebalancing);
  }
}
