package no.flette.testkit.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.TimeUnit;
import no.flette.platform.fs.FileHandle;
import no.flette.platform.fs.FileSystem.OpenMode;
import no.flette.simulation.SimulatedNode;
import no.flette.testkit.simulator.SimulatedDevice;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvFileSource;

/** The reduced histories of simulator seeds that failed on earlier commits. */
class SeedHistoryScenarioTest extends BaseSpoolScenarioTest {
  private static final Duration SHORT_DELAY = Duration.ofMillis(50);

  private final Deque<SimulatedNode.Snapshot> backups = new ArrayDeque<>();

  @ParameterizedTest(name = "seed {0}")
  @CsvFileSource(resources = "/seed-histories.txt", delimiter = '|')
  void historyEndsWithTheExpectedFiles(String seed, String steps, String expectedFiles)
      throws IOException {
    for (String group : steps.split("; ", -1)) {
      for (String step : group.split(", ", -1)) {
        runStep(List.of(step.split(" ", -1)));
        cluster.getWorld().runFor(SHORT_DELAY);
      }
      runFor(SETTLE_SECONDS);
    }
    cluster.startAll();
    cluster.getDevices().forEach(device -> device.setIsolated(false));
    syncAfterDelay();

    for (SimulatedDevice device : cluster.getDevices()) {
      assertThat(device.readAllTexts().entrySet())
          .as("files of seed %s on %s", seed, device)
          .map(file -> file.toString().replaceAll("\\.conflict-[-\\w]+", "+"))
          .map(file -> isFlagged(device, file) ? file.replace("+", "") : file)
          .containsExactlyInAnyOrder(expectedFiles.split(" ", -1));
      assertThat(device.getFolderStatus().queuedCount()).isZero();
    }
  }

  private static boolean isFlagged(SimulatedDevice device, String file) {
    return device.listConflicts().stream()
        .anyMatch(conflict -> file.replace("+", "").startsWith(conflict.path() + "="));
  }

  private void runStep(List<String> words) throws IOException {
    SimulatedDevice device = cluster.getDevice(Integer.parseInt(words.getFirst()));
    String operand = words.size() > 2 ? words.get(2) : "";
    String path = operand.startsWith("=") ? findPath(device, operand.substring(1)) : operand;
    switch (words.get(1)) {
      case "write" -> device.writeText(path, words.getLast());
      case "mkdir" -> device.getDisk().createDirectories(path);
      case "mv" -> device.getDisk().renameReplacing(path, words.getLast());
      case "rm" -> device.getDisk().deleteRecursively(path);
      case "offline" -> device.setIsolated(true);
      case "online" -> device.setIsolated(false);
      case "crash" -> device.getNode().crashNode();
      case "start" -> device.startProcess();
      case "lose-index" -> device.getNode().wipeStores();
      case "lose-journal" -> device.wipeIndexAndJournal();
      case "lose-power" -> {
        device.getDisk().syncAll();
        device.getNode().losePower();
      }
      case "break-rules" -> device.writeText(".fletteignore", "Payroll\\*\n");
      case "touch" -> {
        try (FileHandle file = device.getDisk().openFile(path, OpenMode.READ_WRITE)) {
          long nowMillis = device.getEnvironment().clock().getWallMillis();
          file.setAttributes(TimeUnit.MILLISECONDS.toNanos(nowMillis), false);
        }
      }
      case "expect-always" ->
          assertThat(
                  cluster
                      .getWorld()
                      .runUntil(() -> !containsText(device, operand), Duration.ofSeconds(10)))
              .as("absence of the text %s", operand)
              .isFalse();
      case "back-up" -> backups.push(device.getNode().takeSnapshot());
      case "restore-home" -> device.getNode().restoreStores(backups.pop());
      case "restore-image" -> device.getNode().restoreSnapshot(backups.pop());
      case "exclude" -> restartWithSelection(device, List.of(), List.of(path));
      case "wait" -> device.awaitAcknowledged();
      case "clone" -> {
        SimulatedDevice clone = cluster.cloneDevice(device);
        clone.setIsolated(true);
        clone.startProcess();
      }
      case "expect" -> assertThat(device.readAllTexts()).containsEntry(path, words.getLast());
      case "expect-once" -> assertThat(readHistoryTexts("")).containsOnlyOnce(operand);
      default -> throw new IllegalArgumentException("unknown command in step " + words);
    }
  }
}
