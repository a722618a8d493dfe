package no.flette.testkit.setup;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import no.flette.cli.api.DeviceClient;
import no.flette.cli.home.NodeKind;
import no.flette.device.DeviceApi;
import no.flette.testkit.process.CommandResult;
import org.junit.jupiter.api.Test;

/** Joining and leaving folders while the daemon runs, and the messages for wrong settings. */
class FolderJoinTest extends SharedGridTest {
  @Test
  void joinsWithAnExistingCopyAndNoFalseConflict() throws IOException {
    Files.writeString(ownerRoot.resolve("edited.txt"), "on the grid");
    grid.syncDevices(OWNER);
    Path root = Files.createDirectories(grid.getRoot(GUEST, folder));
    Files.writeString(root.resolve("plan.txt"), "first");
    Files.writeString(root.resolve("edited.txt"), "in the copy");
    Files.writeString(root.resolve("new.txt"), "only in the copy");

    grid.runAdmin("share", folder, GUEST);
    grid.joinFolder(GUEST, folder);
    grid.joinFolder(GUEST, folder);
    grid.syncDevices(GUEST, OWNER);

    assertThat(ownerRoot.resolve("new.txt")).hasContent("only in the copy");
    assertThat(new DeviceClient(grid.getHome(OWNER)).listConflicts())
        .filteredOn(conflict -> conflict.folder().equals(folder))
        .extracting(DeviceApi.Conflict::path)
        .containsExactly("edited.txt");
  }

  @Test
  void publishesNoDeleteForFilesRemovedAfterLeaving() throws IOException {
    grid.runAdmin("share", folder, GUEST);
    Path root = grid.joinFolder(GUEST, folder);
    grid.syncDevices(GUEST);
    Files.writeString(root.resolve("last.txt"), "saved just before leaving");

    grid.runCommand(GUEST, "folder", "leave", folder);
    assertThat(grid.runCommand(GUEST, "status")).doesNotContain(folder);
    assertThat(listNames(root)).containsExactlyInAnyOrder("plan.txt", "last.txt");
    Files.delete(root.resolve("plan.txt"));
    grid.joinFolder(GUEST, folder);
    grid.syncDevices(GUEST, OWNER);

    assertThat(listNames(ownerRoot)).containsExactlyInAnyOrder("plan.txt", "last.txt");
    assertThat(listNames(root)).containsExactlyInAnyOrder("plan.txt", "last.txt");
  }

  @Test
  void joinsOnDemandAndOpensPinsAndFreesAFile() throws IOException {
    grid.runAdmin("share", folder, GUEST);
    Path root = grid.getRoot(GUEST, folder);
    grid.runCommand(GUEST, "folder", "join", folder, root.toString(), "--on-demand");
    grid.syncDevices(OWNER, GUEST);
    assertThat(listNames(root)).isEmpty();

    grid.runCommand(GUEST, "open", folder + "/plan.txt", "--no-launch");
    assertThat(root.resolve("plan.txt")).hasSameBinaryContentAs(ownerRoot.resolve("plan.txt"));
    assertThat(grid.runCommand(GUEST, "free", folder)).contains("freed 1 files");
    grid.syncDevices(GUEST, OWNER);
    assertThat(listNames(root)).isEmpty();

    assertThat(grid.runCommand(GUEST, "pin", folder)).contains("ready for offline use: 1 files");
    assertThat(listNames(root)).containsExactly("plan.txt");
  }

  @Test
  void listsExtendsAndClearsTheSelection() throws IOException {
    for (String name : List.of("Site/Scans", "Archive", "Tower")) {
      Files.writeString(Files.createDirectories(ownerRoot.resolve(name)).resolve("a.txt"), name);
    }
    grid.runAdmin("share", folder, GUEST);
    Path root = grid.joinFolder(GUEST, folder);
    grid.syncDevices(OWNER, GUEST);

    grid.runCommand(
        GUEST,
        "folder",
        "selection",
        "add",
        folder,
        "--include",
        "./Site/",
        "--exclude",
        "Site/Scans");
    grid.runCommand(
        GUEST, "folder", "selection", "add", folder, "--include", root.resolve("Tower").toString());
    grid.syncDevices(GUEST);
    assertThat(grid.runCommand(GUEST, "folder", "selection", "list", folder).lines())
        .containsExactly("include Site", "include Tower", "exclude Site/Scans");
    assertThat(listNames(root)).containsExactlyInAnyOrder("plan.txt", "Site", "Tower");
    assertThat(root.resolve("Site")).isEmptyDirectory();

    assertThat(
            grid.runCommand(GUEST, "folder", "selection", "remove", folder, "site/scans", "--json"))
        .isEqualToIgnoringWhitespace("{\"include\": [\"Site\", \"Tower\"], \"exclude\": []}");
    assertThat(grid.tryRun(GUEST, "folder", "selection", "add", folder).exitCode()).isEqualTo(2);
    assertThat(grid.tryRun(GUEST, "folder", "selection", "clear", "other").toString())
        .contains("folder 'other' is not joined");

    grid.runCommand(GUEST, "folder", "selection", "clear", folder);
    grid.syncDevices(GUEST);
    assertThat(root.resolve("Archive/a.txt")).hasContent("Archive");
    assertThat(root.resolve("Site/Scans/a.txt")).hasContent("Site/Scans");
  }

  @Test
  void joinsOnlyTheSelectionAndChangesIt() throws IOException {
    Files.writeString(Files.createDirectory(ownerRoot.resolve("site")).resolve("a.txt"), "a");
    Files.writeString(Files.createDirectory(ownerRoot.resolve("archive")).resolve("b.txt"), "b");
    grid.runAdmin("share", folder, GUEST);
    Path root = grid.getRoot(GUEST, folder);

    grid.runCommand(GUEST, "folder", "join", folder, root.toString(), "--include", "site");
    grid.syncDevices(OWNER, GUEST);

    assertThat(root.resolve("site/a.txt")).hasContent("a");
    assertThat(root.resolve("archive/b.txt")).doesNotExist();

    grid.runCommand(GUEST, "folder", "join", folder, root.toString(), "--exclude", "site");
    grid.syncDevices(GUEST, OWNER);
    assertThat(root.resolve("archive/b.txt")).hasContent("b");
    assertThat(root.resolve("site/a.txt")).doesNotExist();
    assertThat(ownerRoot.resolve("site/a.txt")).hasContent("a");

    grid.runCommand(GUEST, "folder", "leave", folder);
    assertThat(grid.getHome(GUEST).getConfigFile(NodeKind.DEVICE)).content().doesNotContain(folder);
  }

  @Test
  void leavesAFolderWhileAnotherHasChangesThatCannotBeSaved() throws IOException {
    grid.runAdmin("create-folder", "templates");
    grid.runAdmin("share", "templates", GUEST, "--read-only");
    grid.runAdmin("share", folder, GUEST);
    grid.joinFolder(GUEST, folder);
    Files.writeString(grid.joinFolder(GUEST, "templates").resolve("a3.dwt"), "never saved");

    grid.runCommand(GUEST, "folder", "leave", folder);

    assertThat(grid.runCommand(GUEST, "status")).doesNotContain(folder).contains("templates");
    grid.runCommand(GUEST, "folder", "leave", "templates", "--force");
  }

  @Test
  void leaveDeletesTheIndexOfAnUnsharedFolder() throws IOException {
    grid.runAdmin("share", folder, GUEST);
    Path state = grid.getHome(GUEST).getStateDirectory();
    List<String> namesBefore = listIndexNames(state);
    grid.joinFolder(GUEST, folder);
    grid.syncDevices(GUEST);
    assertThat(listIndexNames(state)).isNotEqualTo(namesBefore);
    grid.runAdmin("unshare", folder, GUEST);
    grid.waitForOutput("is not shared with device", GUEST, "status");

    grid.runCommand(GUEST, "folder", "leave", folder, "--force");

    assertThat(listIndexNames(state)).isEqualTo(namesBefore);
  }

  private static List<String> listIndexNames(Path state) throws IOException {
    try (Stream<Path> files = Files.list(state)) {
      return files
          .map(file -> file.getFileName().toString())
          .filter(name -> name.startsWith("folder-") && name.endsWith(".db"))
          .sorted()
          .toList();
    }
  }

  @Test
  void namesTheCauseOfAWrongRoot() throws IOException {
    grid.runAdmin("create-folder", "second");
    grid.runAdmin("share", "second", OWNER, GUEST);

    assertFailure(OWNER, "nested", "folder", "join", "second", ownerRoot + "/inner");
    assertFailure(OWNER, "private directory", "folder", "join", "second", OWNER + "/state/x");
    assertFailure(OWNER, "already joined", "folder", "join", folder, "elsewhere");
    assertFailure(GUEST, "another folder", "folder", "join", "second", ownerRoot.toString());
    assertThat(listNames(ownerRoot)).containsExactly("plan.txt");
  }

  @Test
  void namesATypoAndKeepsRunning() throws IOException {
    Path file = grid.getHome(OWNER).getConfigFile(NodeKind.DEVICE);
    String original = Files.readString(file);
    Files.writeString(file, original + "uplaod_limit = 10 Mbit/s\n");
    String expectedMessage =
        "device.conf:%d: unknown key 'uplaod_limit'".formatted(original.lines().count() + 1);

    assertFailure(OWNER, expectedMessage, "reload");
    assertFailure(OWNER, expectedMessage, "device", "run");
    Files.writeString(file, original + "folder.inner = " + ownerRoot.resolve("inner"));
    assertFailure(OWNER, "nested", "device", "run");
    Files.writeString(file, original);
    assertFailure(OWNER, "already running", "device", "run");
    assertFailure("s0", "already running", "server", "run");
    grid.syncDevices(OWNER);
  }

  private void assertFailure(String nodeName, String expectedMessage, String... arguments)
      throws IOException {
    CommandResult result = grid.tryRun(nodeName, arguments);
    assertThat(result.exitCode()).isEqualTo(1);
    assertThat(result.errorOutput()).contains(expectedMessage).hasLineCount(1);
  }
}
