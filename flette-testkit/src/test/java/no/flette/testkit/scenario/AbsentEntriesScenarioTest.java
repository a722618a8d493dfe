package no.flette.testkit.scenario;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import no.flette.device.ondemand.AbsentEntries.AbsentEntry;
import no.flette.device.ondemand.AbsentEntries.RenameCheck;
import no.flette.device.ondemand.OnDemandFiles;
import no.flette.platform.Futures;
import no.flette.platform.Scheduler;
import no.flette.testkit.simulator.SimulatedCluster;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What beta's daemon tells a mount. */
class AbsentEntriesScenarioTest extends BaseOnDemandScenarioTest {
  @BeforeEach
  void joinOnDemand() throws IOException {
    restartWithCache(1000);
    writeFiles(alpha, Map.of("d/a.dwg", "a", "d/e/b.dwg", "b"));
  }

  @ParameterizedTest
  @CsvSource({"r, r/a.dwg", "r/e, r/e/b.dwg"})
  void listingWaitsForTheCaptureOfARename(String directory, String path) throws IOException {
    fetchPath("d");
    beta.getDisk().renamePath("d", "r");

    assertThat(listEntries(directory)).extracting(AbsentEntry::path).contains(path);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 240})
  void conflictCopyIsListedAndFetchedUnderItsName(int nameLength) throws IOException {
    String path = "c/" + "n".repeat(nameLength) + ".dwg";
    writeAndSync(alpha, path, "base");
    alpha.writeText(path, "short");
    gamma.writeText(path, "the longer one");
    syncAfterDelay();

    List<AbsentEntry> entries = listEntries("c");

    assertThat(entries).hasSize(2);
    for (AbsentEntry entry : entries.reversed()) {
      fetchPath(entry.path());
      assertThat(beta.readText(entry.path())).hasSize((int) entry.size());
    }
    assertThat(listEntries("c")).isEmpty();
  }

  @Test
  void fileWithTheNameOfADirectoryIsListedAsItsCopy() throws IOException {
    alpha.writeText("c/x", "file");
    gamma.writeText("c/x/y", "child");
    syncAfterDelay();

    List<AbsentEntry> entries = listEntries("c");
    assertThat(entries).extracting(AbsentEntry::isDirectory).containsExactly(true, false);
    fetchPath(entries.getLast().path());

    assertThat(beta.readText(entries.getLast().path())).isEqualTo("file");
  }

  @ParameterizedTest
  @CsvSource({"r/*, false", "r/e/*.dwg, false", "r/, false", "r/*.bak, true"})
  void absentFilesFollowARenameOnlyToSyncedPaths(String rule, boolean canFollow)
      throws IOException {
    writeAndSync(alpha, ".fletteignore", rule + "\n");

    RenameCheck check = runCommand(files -> files.prepareRename("d", "r"));

    assertThat(check).isEqualTo(new RenameCheck(true, canFollow));
  }

  @Test
  void listingFailsUntilTheLogIsMerged() throws IOException {
    setPaused(beta, true);
    runFor(1);
    beta.wipeIndexAndJournal();
    beta.startProcess();
    setPaused(beta, true);
    runFor(5);
    assertThatThrownBy(() -> listEntries("")).hasMessageContaining("until its log has been read");

    setPaused(beta, false);
    syncAfterDelay();
    assertThat(listEntries("")).extracting(AbsentEntry::path).containsExactly("d");
  }

  @Test
  void cacheKeepsATreeThatIsDownloadedForItsMove() throws IOException {
    List<String> paths = List.of("t/0", "t/1", "t/2", "t/3");
    for (String path : paths) {
      writeAndSync(alpha, path, path.repeat(300));
    }
    runCommand(files -> files.prepareRename("t", ".Trash-1000/t"));
    for (String path : paths) {
      fetchPath(path);
      runFor(50);
    }
    assertThat(beta.readAllTexts()).containsOnlyKeys(paths);

    runFor(130);
    assertThat(beta.readAllTexts()).hasSize(1);
  }

  @Test
  void fileIsListedAfterAnInterruptedEviction() throws IOException {
    for (int step = 1; step <= 40; step++) {
      fetchPath("d/a.dwg");
      runFor(5);
      losePowerAtStep(beta, step);
      OnDemandFiles running = beta.getProgram().getOnDemandFiles(SimulatedCluster.FOLDER);
      beta.getEnvironment()
          .scheduler()
          .execute(() -> {
            var _ = Futures.startOperation(() -> running.freePath("d/a.dwg"));
          });
      runFor(1);
      beta.getNode().setOperationHook((_, _, _) -> {});
      beta.getNode().losePower();
      beta.startProcess();
      waitUntil(this::isFolderRunning);

      boolean isListed =
          listEntries("d").stream().anyMatch(entry -> entry.path().equals("d/a.dwg"));
      assertThat(isListed || beta.listEntries().containsKey("d/a.dwg"))
          .as("step %d", step)
          .isTrue();
      syncAfterDelay();
    }
  }

  @Test
  void listingIsWholeWhileAColleaguesRenameIsMerged() throws IOException {
    for (int index = 0; index < 1500; index++) {
      alpha.writeText("big/%d/%d".formatted(index % 5, index), "text");
    }
    syncAfterDelay();
    runFor(30);
    OnDemandFiles files = beta.getProgram().getOnDemandFiles(SimulatedCluster.FOLDER);
    Set<Integer> sizes = new TreeSet<>();
    Scheduler scheduler = beta.getEnvironment().scheduler();
    alpha.getDisk().renamePath("big", "moved");
    runFor(1);

    for (int micros = 0; micros < 500_000; micros += 100) {
      for (String directory : List.of("big/0", "moved/0", "moved/4")) {
        scheduler.execute(() ->
            scheduler.observeFuture(
                files.getAbsentEntries().listChildren(directory, ""),
                page -> sizes.add(page.entries().size())));
      }
      cluster.getWorld().runFor(Duration.ofNanos(100_000));
    }

    assertThat(sizes).containsOnly(0, 300);
  }

  private boolean isFolderRunning() {
    try {
      var _ = beta.getProgram().getOnDemandFiles(SimulatedCluster.FOLDER);
      return true;
    } catch (IOException _) {
      return false;
    }
  }

  private List<AbsentEntry> listEntries(String directory) throws IOException {
    return runCommand(files -> files.getAbsentEntries().listChildren(directory, "")).entries();
  }
}
