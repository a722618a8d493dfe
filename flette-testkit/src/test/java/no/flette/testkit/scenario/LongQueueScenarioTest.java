package no.flette.testkit.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.util.HashMap;
import java.util.Map;
import javax.management.JMException;
import javax.management.ObjectName;
import no.flette.device.DeviceConfig;
import no.flette.device.filter.LocklessTypes;
import no.flette.device.index.rows.QueuedOperation;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A queue that is longer than the limit of its scheduled units. */
class LongQueueScenarioTest extends BaseScenarioTest {
  private static final int UNIT_LIMIT = 40;
  private static final String ENTRY_CLASS_NAME = "no.flette.device.queue.QueueEntry";
  private static final int OPERATION_LIMIT = 10 * UNIT_LIMIT;
  private static final int FILE_COUNT = 300;
  private static final int RENAME_COUNT = 4;

  @BeforeEach
  void limitQueue() throws IOException {
    beta.setConfig(new DeviceConfig(Map.of(), LocklessTypes.DEFAULT, (_, _) -> {}, UNIT_LIMIT));
    beta.restartProcess();
    for (int fileIndex = 0; fileIndex < FILE_COUNT; fileIndex++) {
      alpha.writeText("name0/" + fileIndex, "text " + fileIndex);
    }
    syncAfterDelay();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void offlineRenamesKeepFewRowsInMemoryAndArePublished(boolean restarts) throws Exception {
    long initialRowCount = countInstances(QueuedOperation.class.getName());
    long initialEntryCount = countInstances(ENTRY_CLASS_NAME);
    setPaused(beta, true);
    Map<String, String> expected = new HashMap<>();
    String directory = "name" + RENAME_COUNT;
    for (int number = 1; number <= RENAME_COUNT; number++) {
      beta.getDisk().renamePath("name" + (number - 1), "name" + number);
      runFor(5);
      beta.writeText("name" + number + "/note" + number, "note " + number);
      expected.put(directory + "/note" + number, "note " + number);
      runFor(5);
    }
    beta.writeText(directory + "/0", "offline edit");
    beta.getDisk().deleteFile(directory + "/1");
    alpha.writeText("name0/2", "concurrent edit");
    runFor(10);
    if (restarts) {
      beta.restartProcess();
      runFor(10);
    }

    assertThat(beta.getFolderStatus().queuedCount()).isGreaterThan(FILE_COUNT);
    assertThat(beta.getFolderStatus().problems()).anyMatch(text -> text.contains("queue is full"));
    assertThat(countInstances(ENTRY_CLASS_NAME) - initialEntryCount)
        .isLessThan((restarts ? 2L : 1L) * (OPERATION_LIMIT + FILE_COUNT));
    // The simulator can still refer to the previous process.
    assertThat(countInstances(QueuedOperation.class.getName()) - initialRowCount)
        .isLessThan(3L * UNIT_LIMIT);

    setPaused(beta, false);
    cluster.awaitSynced();
    expected.put(directory + "/0", "offline edit");
    expected.put(directory + "/2", "concurrent edit");
    for (int fileIndex = 3; fileIndex < FILE_COUNT; fileIndex++) {
      expected.put(directory + "/" + fileIndex, "text " + fileIndex);
    }
    assertEverywhere(expected);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void offlineDeletesStopAtTheOperationLimit(boolean restarts) throws Exception {
    for (int fileIndex = FILE_COUNT; fileIndex < 2 * OPERATION_LIMIT; fileIndex++) {
      alpha.writeText("name0/" + fileIndex, "text " + fileIndex);
    }
    syncAfterDelay();
    long initialEntryCount = countInstances(ENTRY_CLASS_NAME);
    setPaused(beta, true);
    for (int fileIndex = 0; fileIndex < 2 * OPERATION_LIMIT; fileIndex++) {
      beta.getDisk().deleteFile("name0/" + fileIndex);
    }
    runFor(120);

    assertThat(countInstances(ENTRY_CLASS_NAME) - initialEntryCount)
        .as("entries in memory")
        .isLessThan(OPERATION_LIMIT + UNIT_LIMIT);
    beta.writeText("note", "offline save");
    runFor(10);
    if (restarts) {
      beta.restartProcess();
      runFor(60);
    }
    setPaused(beta, false);
    assertEverywhere(Map.of("note", "offline save"));
  }

  @Test
  void renameThatAFullQueuePostponesAtAStartHoldsNoOtherInstall() throws IOException {
    setPaused(beta, true);
    for (int number = 1; number <= 2; number++) {
      beta.getDisk().renamePath("name" + (number - 1), "name" + number);
      runFor(5);
    }
    beta.getNode().crashNode();
    beta.getDisk().renamePath("name2", "name3");
    alpha.writeText("note", "unrelated");
    alpha.writeText("name0/0", "concurrent edit");
    alpha.awaitAcknowledged();
    cluster.getServers().subList(9, SERVER_COUNT).forEach(server -> server.getNode().crashNode());

    beta.startProcess();
    setPaused(beta, false);

    waitUntil(() -> containsText(beta, "unrelated"));
    runFor(30);
    assertThat(beta.getFolderStatus().problems()).anyMatch(text -> text.contains("queue is full"));
    assertThat(beta.listEntries()).doesNotContainKey("name2");
    cluster.startServers();
    syncAfterDelay();
    assertThat(alpha.readAllTexts())
        .hasSize(FILE_COUNT + 1)
        .containsEntry("name3/0", "concurrent edit")
        .isEqualTo(beta.readAllTexts());
  }

  /** The histogram counts only reachable objects. */
  private static long countInstances(String className) throws JMException {
    String histogram =
        (String)
            ManagementFactory.getPlatformMBeanServer()
                .invoke(
                    new ObjectName("com.sun.management:type=DiagnosticCommand"),
                    "gcClassHistogram",
                    new Object[] {new String[0]},
                    new String[] {String[].class.getName()});
    return histogram
        .lines()
        .filter(line -> line.endsWith(" " + className))
        .mapToLong(line -> Long.parseLong(line.strip().split(" +", -1)[1]))
        .sum();
  }
}
