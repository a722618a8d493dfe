package no.flette.testkit.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Random;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import no.flette.core.PathKeys;
import no.flette.device.DeviceConfig;
import no.flette.device.ondemand.OnDemandFiles;
import no.flette.simulation.FileSystemProfile;
import no.flette.testkit.simulator.SimulatedCluster;
import no.flette.testkit.simulator.SimulatedDevice;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Random histories in which beta fetches files on demand, and fails just after each action. Alpha
 * is a full device. The expected tree is a map to which each user's action is applied.
 */
class OnDemandFaultScenarioTest extends BaseScenarioTest {
  private static final int SEED_COUNT = Integer.getInteger("flette.onDemandSeeds", 12);
  private static final int STEP_COUNT = 25;
  private static final long CACHE_BYTES = 20;

  private final NavigableMap<String, String> expected = new TreeMap<>();
  private final List<String> trace = new ArrayList<>();
  private Random random = new Random(0);

  static IntStream listSeeds() {
    return IntStream.range(0, SEED_COUNT);
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void everyDeviceFollowsOnlyTheUsersActions(int seed) throws IOException {
    random = new Random(seed * 7919L);
    startCluster(seed, SERVER_COUNT, FileSystemProfile.LINUX);
    beta.setConfig(
        DeviceConfig.DEFAULT.withCacheBytes(Map.of(SimulatedCluster.FOLDER, CACHE_BYTES)));
    beta.restartProcess();
    for (int index = 0; index < 8; index++) {
      expected.put("d%d/s%d/f%d.dwg".formatted(index % 2, index % 3, index), "text " + index);
    }
    writeFiles(alpha, expected);

    for (int step = 0; step < STEP_COUNT; step++) {
      runAction(List.copyOf(expected.keySet()).get(random.nextInt(expected.size())), "n" + step);
      injectFault();
      runFor(random.nextBoolean() ? 5 : 70);
      cluster.awaitSynced();

      assertThat(gamma.readAllTexts()).as("the tree after %s", trace).isEqualTo(expected);
      assertThat(gamma.listConflicts()).as("conflicts after %s", trace).isEmpty();
      assertThat(beta.readAllTexts().entrySet())
          .as("the fetched files after %s", trace)
          .isSubsetOf(expected.entrySet());
    }
  }

  private void runAction(String path, String newName) throws IOException {
    String directory = PathKeys.getParent(path);
    SimulatedDevice device = random.nextBoolean() ? alpha : beta;
    int kind = random.nextInt(9);
    trace.add("%s action %d at %s".formatted(device, kind, path));
    if (kind < 5 && device == beta) {
      beta.awaitResult(() -> getFiles().fetchPath(path));
      assertThat(beta.readText(path)).as("the open after %s", trace).isEqualTo(expected.get(path));
      runFor(3);
    }
    switch (kind) {
      case 0 -> saveFile(device, path, newName);
      case 1 -> saveFile(device, directory + "/" + newName + ".dwg", newName);
      case 2 -> renamePath(device, path, directory + "/" + newName + ".dwg");
      case 3 -> renamePath(device, directory, PathKeys.getParent(directory) + "/" + newName);
      case 4 -> {
        if (expected.size() > 3) {
          device.getDisk().deleteFile(path);
          expected.remove(path);
        }
      }
      case 5 -> startCommand(() -> getFiles().fetchPath(path));
      case 6 -> startCommand(() -> getFiles().pinPath(directory));
      default -> startCommand(() -> getFiles().freePath(kind == 7 ? directory : ""));
    }
  }

  private void injectFault() throws IOException {
    int delayMillis = random.nextInt(random.nextBoolean() ? 30 : 1500);
    int kind = random.nextInt(7);
    trace.add("fault %d after %d ms".formatted(kind, delayMillis));
    cluster.getWorld().runFor(Duration.ofMillis(delayMillis));
    switch (kind) {
      case 0 -> beta.getNode().crashNode();
      case 1 -> beta.getNode().wipeStores();
      case 2 -> {
        beta.setIsolated(true);
        runFor(20);
        beta.setIsolated(false);
      }
      case 3 -> cluster.getServer(random.nextInt(SERVER_COUNT)).restartProcess();
      default -> {}
    }
    if (!beta.isRunning()) {
      beta.startProcess();
    }
  }

  private void saveFile(SimulatedDevice device, String path, String text) throws IOException {
    device.writeText(path, text);
    expected.put(path, text);
  }

  private void renamePath(SimulatedDevice device, String source, String target) throws IOException {
    device.getDisk().renamePath(source, target);
    for (String path : List.copyOf(expected.keySet())) {
      if (PathKeys.isWithin(path, source)) {
        expected.put(PathKeys.replacePrefix(path, source, target), expected.remove(path));
      }
    }
  }

  /** Does not await the result, so that the fault interrupts the command. */
  private void startCommand(Callable<CompletableFuture<?>> command) throws IOException {
    beta.awaitResult(() -> {
      var _ = command.call();
      return CompletableFuture.completedFuture(true);
    });
  }

  private OnDemandFiles getFiles() throws IOException {
    return beta.getProgram().getOnDemandFiles(SimulatedCluster.FOLDER);
  }
}
