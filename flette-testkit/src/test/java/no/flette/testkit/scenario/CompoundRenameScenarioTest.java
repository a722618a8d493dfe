package no.flette.testkit.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.time.Duration;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import no.flette.core.CopyNames;
import no.flette.core.Permissions;
import no.flette.platform.fs.FileHandle;
import no.flette.platform.fs.FileSystem.OpenMode;
import no.flette.simulation.DelayRange;
import no.flette.simulation.FileSystemProfile;
import no.flette.testkit.simulator.SimulatedDevice;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Renames that replace an entry, reuse a name or are published in several segments. */
class CompoundRenameScenarioTest extends BaseHistoryScenarioTest {
  private static final Permissions OWNER_ONLY = Permissions.of(Permissions.OWNER_ONLY);

  /** The unacknowledged part of the rename exists only on the stopped device. */
  @Test
  void interruptedLargeRenameWinsAgainstADeleteOnceItsDeviceReturns() throws IOException {
    Map<String, String> files = new TreeMap<>();
    for (int index = 0; index < 2500; index++) {
      files.put("Draft/" + index, "text");
    }
    writeFiles(alpha, files);
    runFor(5);
    alpha.getDisk().renamePath("Draft", "Final");
    crashAlphaAtNextCommit();
    setPaused(beta, true);
    beta.getDisk().deleteRecursively("Draft");
    runFor(40);
    setPaused(beta, false);
    runFor(60);
    assertThat(gamma.listEntries()).isEmpty();
    assertThat(listVersions(gamma, "Final")).as("stored renames").hasSizeLessThan(files.size());

    alpha.startProcess();

    syncAfterDelay();
    assertThat(gamma.readAllTexts().keySet())
        .hasSize(files.size())
        .allMatch(path -> path.startsWith("Final/"));
  }

  @ParameterizedTest
  @CsvSource({"0, false", "0, true", "5, false", "5, true"})
  void copyThatIsRenamedTwiceLeavesNoIntermediateName(int pauseSeconds, boolean isOffline)
      throws IOException {
    writeAndSync(alpha, "site.dwg", "site");
    createConflict("plan.dwg");
    runFor(5);
    setPaused(beta, isOffline);
    setPaused(gamma, true);
    gamma.getDisk().renamePath("plan.dwg", "final.dwg");

    beta.getDisk().renamePath(findPath(beta, "from alpha"), "draft.dwg");
    runFor(pauseSeconds);
    beta.getDisk().renameReplacing("draft.dwg", "site.dwg");

    resumeDevices();
    assertThat(gamma.readAllTexts())
        .containsEntry("site.dwg", "from alpha")
        .containsValue("from beta")
        .doesNotContainKeys("draft.dwg", "plan.dwg")
        .doesNotContainValue("site");
  }

  @ParameterizedTest
  @ValueSource(strings = {"012", "021", "102", "120", "201", "210"})
  void restrictionFollowsARenameOverAFileInARenamedDirectory(String order) throws IOException {
    List<String> targets = List.of("0/b.txt", "1/b.md", "b.txt", "b.md");
    for (int index = 0; index < targets.size(); index++) {
      writeFiles(beta, Map.of(index + "/a.txt", "secret " + index, targets.get(index), "other"));
    }
    runFor(5);
    for (SimulatedDevice device : cluster.getDevices()) {
      setPaused(device, true);
    }
    for (int index = 0; index < targets.size(); index++) {
      alpha.getDisk().setPermissions(index + "/a.txt", OWNER_ONLY);
      beta.getDisk().renameReplacing(index + "/a.txt", targets.get(index));
      gamma.getDisk().renamePath("" + index, "renamed " + index);
    }
    runFor(5);
    for (int index = 0; index < order.length(); index++) {
      SimulatedDevice device = cluster.getDevice(order.charAt(index) - '0');
      setPaused(device, false);
      device.awaitAcknowledged();
    }
    syncAfterDelay();

    for (SimulatedDevice device : cluster.getDevices()) {
      assertThat(device.readAllTexts().keySet())
          .hasSize(targets.size())
          .allMatch(path -> device.listEntries().get(path).permissions().isOwnerOnly());
    }
  }

  /** The KEEPs of the other versions are on different servers, so the action has several units. */
  @Test
  void copyThatIsRenamedOutOfALargeConflictAlwaysHasAName() throws IOException {
    for (int seed = 1; seed <= 3; seed++) {
      startCluster(seed, 20, FileSystemProfile.LINUX);
      for (SimulatedDevice device : cluster.getDevices()) {
        setPaused(device, true);
        device.writeText("plan.dwg", "from " + device);
      }
      resumeDevices();
      String copyPath =
          beta.readAllTexts().keySet().stream()
              .filter(CopyNames::hasMarker)
              .findFirst()
              .orElseThrow();
      String text = beta.readAllTexts().get(copyPath);
      setPaused(beta, true);
      for (int index = 0; index < 3; index++) {
        beta.writeText("site.dwg", "prerequisite " + index);
        runFor(3);
      }
      beta.getDisk().deleteFile("site.dwg");
      runFor(3);
      beta.getDisk().renamePath(copyPath, "site.dwg");
      runFor(3);
      setPaused(beta, false);

      assertThat(
              cluster.getWorld().runUntil(() -> !containsText(gamma, text), Duration.ofSeconds(10)))
          .as("the version has no name with seed %d", seed)
          .isFalse();
      assertThat(gamma.readAllTexts()).containsEntry("site.dwg", text).hasSize(3);
    }
  }

  /** The first install looks like a removal to the watcher, and its task outlives it. */
  @Test
  void renameBetweenTwoInstallsIsAMove() throws IOException {
    startCluster(1, SERVER_COUNT, FileSystemProfile.MACOS);
    writeAndSync(alpha, "plan.dwg", "first");
    runFor(5);
    beta.getNode().setWorkDelay(DelayRange.of(Duration.ofMillis(100), Duration.ofMillis(101)));
    cluster.getWorld().getNetwork().limitDownlink(beta.getNode(), 50_000);
    alpha.writeText("plan.dwg", "second");
    cluster.getWorld().runFor(Duration.ofMillis(300));
    String text = HexFormat.of().formatHex(createRandomBytes(200_000, 1));
    alpha.writeText("plan.dwg", text);
    runFor(2);

    beta.getDisk().renamePath("plan.dwg", "final.dwg");

    syncAfterDelay();
    assertThat(gamma.listEntries()).containsOnlyKeys("final.dwg");
    assertThat(containsText(gamma, text)).isTrue();
  }

  @Test
  void copyThatIsRenamedOverARenamedFileKeepsThatFile() throws IOException {
    writeAndSync(alpha, "site.dwg", "site");
    createConflict("plan.dwg");
    runFor(5);
    setPaused(alpha, true);
    alpha.getDisk().renamePath("site.dwg", "survey.dwg");

    beta.getDisk().renameReplacing(findPath(beta, "from alpha"), "site.dwg");

    resumeDevices();
    assertEverywhere(
        Map.of("plan.dwg", "from beta", "site.dwg", "from alpha", "survey.dwg", "site"));
  }

  @ParameterizedTest
  @CsvSource({"a.txt, b.txt", "b.txt, b.txt", "a.txt, a.bak", "a.txt, a.txt~", "a.bak, a.bak"})
  void concurrentRestrictionOfEitherNameAppliesToTheTarget(String restrictedPath, String targetPath)
      throws IOException {
    writeFiles(alpha, Map.of("a.txt", "a", "b.txt", "b", "a.bak", "backup"));
    runFor(5);
    setPaused(alpha, true);
    alpha.getDisk().setPermissions(restrictedPath, OWNER_ONLY);

    beta.getDisk().renameReplacing("a.txt", targetPath);
    beta.writeText("a.txt", "saved");

    resumeDevices();
    for (SimulatedDevice device : cluster.getDevices()) {
      assertThat(device.listEntries().get(targetPath).permissions())
          .as("on %s", device)
          .isEqualTo(OWNER_ONLY);
    }
  }

  @Test
  void concurrentRestrictionFollowsACopyToANewExtension() throws IOException {
    createConflict("plan.txt");
    runFor(5);
    setPaused(alpha, true);
    alpha.getDisk().setPermissions("plan.txt", OWNER_ONLY);

    beta.getDisk().renamePath(findPath(beta, "from alpha"), "plan.csv");

    resumeDevices();
    assertThat(gamma.listEntries().get("plan.csv").permissions()).isEqualTo(OWNER_ONLY);
  }

  @ParameterizedTest
  @CsvSource({"0, false", "20, false", "300, false", "0, true", "20, true", "300, true"})
  void copyOfAMovedTreeIsNotDatedBeforeTheMove(int pauseMillis, boolean isOffline)
      throws IOException {
    writeFiles(alpha, Map.of("D/plan", "plan", "E/site", "site"));
    runFor(100);
    long startMillis = markTime().timeMillis();
    setPaused(alpha, isOffline);

    alpha.getDisk().renamePath("E", "D/T");
    cluster.getWorld().runFor(Duration.ofMillis(pauseMillis));
    alpha.getDisk().renamePath("D", "Q");
    cluster.getWorld().runFor(Duration.ofMillis(pauseMillis));
    for (String path : List.of("/plan", "/T/site")) {
      alpha.writeText("D" + path, alpha.readText("Q" + path));
      try (FileHandle file = alpha.getDisk().openFile("D" + path, OpenMode.READ_WRITE)) {
        file.setAttributes(alpha.listEntries().get("Q" + path).modifiedNanos(), false);
      }
    }

    resumeDevices();
    assertEverywhere(alpha.readAllTexts());
    assertThat(listVersions(gamma, ""))
        .filteredOn(entry -> entry.path().matches("Q.*|D/T.*"))
        .isNotEmpty()
        .allMatch(entry -> entry.timeMillis() > startMillis);
  }

  private void resumeDevices() throws IOException {
    runFor(10);
    for (SimulatedDevice device : cluster.getDevices()) {
      setPaused(device, false);
    }
    syncAfterDelay();
  }
}
