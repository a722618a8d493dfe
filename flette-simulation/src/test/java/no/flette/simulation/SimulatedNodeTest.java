package no.flette.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import no.flette.platform.Lane;
import no.flette.platform.Scheduler;
import no.flette.platform.fs.FileSystem;
import no.flette.platform.store.KeyValueStore;
import org.junit.jupiter.api.Test;

class SimulatedNodeTest {
  private static final byte[] KEY = {1};

  private final SimulatedWorld world = new SimulatedWorld(1);
  private final SimulatedNode node = world.addNode("node");
  private final Scheduler scheduler = node.getEnvironment().scheduler();

  @Test
  void defectFailsRunWithItsCause() {
    RuntimeException defect = new IllegalStateException("broken");
    scheduler.execute(() -> {
      throw defect;
    });
    assertThatThrownBy(() -> world.runFor(Duration.ofSeconds(1)))
        .hasMessageContaining("defect on node")
        .hasCause(defect);
  }

  @Test
  void crashInsideOffloadedTaskSkipsItsCleanup() throws IOException {
    FileSystem files = node.getFileSystem("disk");
    node.setOperationHook((_, _, path) -> {
      if (path.equals("second")) {
        node.crashNode();
      }
    });
    var result =
        scheduler.offloadWork(
            Lane.BULK,
            () -> {
              files.createDirectory("first");
              try {
                files.createDirectory("second");
              } finally {
                files.deleteDirectory("first");
              }
              return true;
            });
    world.runFor(Duration.ofSeconds(1));
    assertThat(result).isNotDone();
    assertThat(node.getDisk("disk").listRecursively()).containsOnlyKeys("first");
  }

  @Test
  void pauseDefersTasksAndKeepsTimersCancelable() {
    List<String> calls = new ArrayList<>();
    scheduler.execute(() -> calls.add("task"));
    Scheduler.Timer timer = scheduler.scheduleTask(Duration.ofMillis(1), () -> calls.add("timer"));
    node.setPaused(true);
    world.runFor(Duration.ofSeconds(1));
    assertThat(calls).isEmpty();
    timer.cancel();
    node.setPaused(false);
    world.runFor(Duration.ofSeconds(1));
    assertThat(calls).containsExactly("task");
  }

  @Test
  void crashKeepsEveryCommitOfStore() throws IOException {
    writeVersions(node);
    node.crashNode();
    assertThat(node.getStores().openStore("store").getValue(KEY)).containsExactly(3);
  }

  @Test
  void powerLossKeepsCommitPrefixSinceSync() throws IOException {
    Set<Integer> values = new TreeSet<>();
    for (int seed = 0; seed < 100; seed++) {
      SimulatedNode other = new SimulatedWorld(seed).addNode("other");
      writeVersions(other);
      other.losePower();
      values.add((int) other.getStores().openStore("store").getValue(KEY)[0]);
    }
    assertThat(values).containsExactly(1, 2, 3);
  }

  /** Leaves value 1 synced, 2 and 3 committed, and 4 uncommitted. */
  private static void writeVersions(SimulatedNode node) throws IOException {
    KeyValueStore store = node.getStores().openStore("store");
    for (byte value = 1; value <= 3; value++) {
      store.putValue(KEY, new byte[] {value});
      store.commitWrites();
      if (value == 1) {
        store.syncCommits();
      }
    }
    store.putValue(KEY, new byte[] {4});
  }
}
