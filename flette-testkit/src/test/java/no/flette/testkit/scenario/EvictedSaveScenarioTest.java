package no.flette.testkit.scenario;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicBoolean;
import no.flette.core.Permissions;
import no.flette.platform.fs.FileHandle;
import no.flette.platform.fs.FileStat;
import no.flette.platform.fs.FileSystem;
import no.flette.simulation.OperationHook;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Beta saves a document whose version it has evicted, or has only downloaded. */
class EvictedSaveScenarioTest extends BaseOnDemandScenarioTest {
  private static final String PATH = "d/facade.psd";

  @BeforeEach
  void loadDocument() throws IOException {
    restartWithCache(1000);
    writeAndSync(alpha, PATH, "loaded");
    fetchPath(PATH);
    readFirstByte(PATH);
    runFor(5);
  }

  private void readFirstByte(String path) throws IOException {
    try (FileHandle file = beta.getDisk().openFile(path, FileSystem.OpenMode.READ)) {
      file.readBytes(0, new byte[1], 0, 1);
    }
  }

  @ParameterizedTest
  @CsvSource({"d/facade.psd, true", "d, false", "d, true"})
  void evictedUnreadVersionConflicts(String freedPath, boolean isRestarted) throws IOException {
    writeAndSync(alpha, PATH, "unread");
    assertThat(runCommand(files -> files.freePath(freedPath)).fileCount()).isOne();
    if (isRestarted) {
      restartWithCache(1000);
    }
    writeAndSync(beta, PATH, "saved");

    assertConflictEverywhere(PATH, "saved", "unread");
  }

  @ParameterizedTest
  @ValueSource(ints = {Permissions.OWNER_ONLY, Permissions.EXECUTABLE})
  void saveKeepsTheModeOfTheEvictedFile(int bits) throws IOException {
    alpha.getDisk().setPermissions(PATH, Permissions.of(bits));
    syncAfterDelay();
    runCommand(files -> files.freePath(""));
    writeAndSync(beta, PATH, "saved");

    assertEverywhere(Map.of(PATH, "saved"));
    assertPermissions(PATH, bits);
  }

  @ParameterizedTest
  @CsvSource({"d, r, r/facade.psd", "d/facade.psd, north.psd, north.psd"})
  void evictedBaseFollowsARename(String source, String target, String path) throws IOException {
    runCommand(files -> files.freePath(PATH));
    alpha.getDisk().renamePath(source, target);
    syncAfterDelay();
    alpha.getDisk().setPermissions(path, Permissions.of(Permissions.OWNER_ONLY));
    syncAfterDelay();
    writeAndSync(beta, path, "saved");

    assertEverywhere(Map.of(path, "saved"));
    assertPermissions(path, Permissions.OWNER_ONLY);
  }

  @ParameterizedTest
  @CsvSource({"d, r, r/facade.psd", "d/facade.psd, north.psd, north.psd"})
  void editAfterTheRenameOfAnEvictedFileConflicts(String source, String target, String path)
      throws IOException {
    runCommand(files -> files.freePath(PATH));
    alpha.getDisk().renamePath(source, target);
    syncAfterDelay();
    writeAndSync(alpha, path, "unread");
    writeAndSync(beta, path, "saved");

    assertConflictEverywhere(path, "saved", "unread");
  }

  @ParameterizedTest
  @CsvSource({
    "d,            r,         r/facade.psd, edit fetch,                       true",
    "d,            r,         r/facade.psd, edit restart fetch,               true",
    "d,            r,         r/facade.psd, fetch edit,                       true",
    "d/facade.psd, north.psd, north.psd,    edit fetch,                       true",
    "d,            r,         r/facade.psd, fetch,                            false",
    "d,            r,         r/facade.psd, edit fetch read,                  false",
    "d,            r,         r/facade.psd, edit fetch read free fetch,         false",
    "d,            r,         r/facade.psd, edit fetch read free restart fetch, false"
  })
  void loadedDocumentFollowsARenameWhileItIsEvicted(
      String source, String target, String path, String script, boolean isConflict)
      throws IOException {
    runCommand(files -> files.freePath(PATH));
    alpha.getDisk().renamePath(source, target);
    syncAfterDelay();
    for (String action : script.split(" ", -1)) {
      switch (action) {
        case "edit" -> writeAndSync(alpha, path, "second");
        case "fetch" -> fetchPath(path);
        case "free" -> runCommand(files -> files.freePath(path));
        case "restart" -> restartWithCache(1000);
        default -> readFirstByte(path);
      }
      runFor(5);
    }
    writeAndSync(beta, path, "saved");

    if (isConflict) {
      assertConflictEverywhere(path, "saved", "second");
    } else {
      assertEverywhere(Map.of(path, "saved"));
    }
  }

  @Test
  void saveInPlaceWithTheSizeAndTimeOfAnUnseenVersionConflicts() throws IOException {
    FileStat installed = Objects.requireNonNull(beta.getDisk().statPath(PATH));
    runCommand(files -> files.getUnseenVersions().markPath(PATH));
    runFor(1);
    try (FileHandle file = beta.getDisk().openFile(PATH, FileSystem.OpenMode.READ_WRITE)) {
      file.writeBytes(0, UTF_8.encode("edited"));
      file.setAttributes(installed.modifiedNanos(), installed.permissions());
    }
    syncAfterDelay();

    assertConflictEverywhere(PATH, "edited", "loaded");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void saveOverAnUnseenVersionConflicts(boolean isStopped) throws IOException {
    runCommand(files -> files.getUnseenVersions().markPath(PATH));
    if (isStopped) {
      beta.getNode().crashNode();
    }
    beta.getDisk().deleteFile(PATH);
    beta.writeText(PATH, "saved");
    if (isStopped) {
      beta.startProcess();
    }
    syncAfterDelay();

    assertConflictEverywhere(PATH, "saved", "loaded");
  }

  @ParameterizedTest
  @ValueSource(strings = {"d/north.psd", "north.psd", "d/facade.tif"})
  void markAppliesAfterAnUncapturedRename(String target) throws IOException {
    beta.getDisk().renamePath(PATH, target);
    runCommand(files -> files.getUnseenVersions().markPath(target));
    writeAndSync(beta, target, "saved");

    assertConflictEverywhere(target, "saved", "loaded");
  }

  @ParameterizedTest
  @CsvSource({"d/facade.psd, north.psd, north.psd", "d, r, r/facade.psd"})
  void markFollowsTheRenameOfAnUncapturedSave(String source, String target, String path)
      throws IOException {
    runCommand(files -> files.getUnseenVersions().markPath(PATH));
    beta.writeText(PATH, "saved");
    beta.getDisk().renamePath(source, target);
    syncAfterDelay();

    assertConflictEverywhere(path, "saved", "loaded");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void changeThatPrecedesTheMarkDoesNotEndIt(boolean isSaved) throws IOException {
    beta.writeText(PATH, "loaded, appended");
    runCommand(files -> files.getUnseenVersions().markPath(PATH));
    syncAfterDelay();
    assertEverywhere(Map.of(PATH, "loaded, appended"));
    beta.getDisk().deleteFile(PATH);

    if (isSaved) {
      writeAndSync(beta, PATH, "saved");
      assertConflictEverywhere(PATH, "saved", "loaded, appended");
    } else {
      syncAfterDelay();
      assertEverywhere(Map.of());
    }
  }

  @Test
  void markFailsAtOnceWhileInvalidRulesHoldTheRename() throws IOException {
    beta.writeText(".fletteignore", "- *.bak");
    runFor(5);
    beta.getDisk().renamePath(PATH, "north.psd");

    assertThatThrownBy(() -> runCommand(files -> files.getUnseenVersions().markPath("north.psd")))
        .hasStackTraceContaining("until .fletteignore is valid");
  }

  @Test
  void markEndsWithTheRenameOfAnUnchangedFile() throws IOException {
    runCommand(files -> files.getUnseenVersions().markPath(PATH));
    beta.getDisk().renamePath(PATH, "north.psd");
    syncAfterDelay();
    writeAndSync(beta, "north.psd", "saved");

    assertEverywhere(Map.of("north.psd", "saved"));
  }

  @Test
  void markOfAnUnseenVersionEndsWithItsDelete() throws IOException {
    runCommand(files -> files.getUnseenVersions().markPath(PATH));
    beta.getDisk().deleteFile(PATH);
    syncAfterDelay();
    assertEverywhere(Map.of());
    writeAndSync(beta, PATH, "first");
    writeAndSync(beta, PATH, "second");

    assertEverywhere(Map.of(PATH, "second"));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void changeDuringAnEvictionIsPublished(boolean isRename) throws IOException {
    // The eviction first examines the file after it has marked the row.
    AtomicBoolean isChanged = new AtomicBoolean();
    beta.getNode()
        .setOperationHook((operation, _, path) -> {
          if (operation == OperationHook.Operation.STAT
              && path.equals(PATH)
              && !isChanged.getAndSet(true)) {
            beta.getDisk().renamePath(PATH, isRename ? "d/north.psd" : "d/deleted.tmp");
          }
        });
    runCommand(files -> files.freePath(PATH));
    syncAfterDelay();

    assertThat(isChanged).isTrue();
    assertThat(alpha.readAllTexts())
        .isEqualTo(isRename ? Map.of("d/north.psd", "loaded") : Map.of());
  }

  private void assertPermissions(String path, int bits) {
    assertThat(List.of(alpha, beta))
        .extracting(device -> Objects.requireNonNull(device.listEntries().get(path)).permissions())
        .containsOnly(Permissions.of(bits));
  }
}
