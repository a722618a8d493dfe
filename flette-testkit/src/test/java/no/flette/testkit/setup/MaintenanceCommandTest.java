package no.flette.testkit.setup;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Random;
import no.flette.cli.api.Deadline;
import no.flette.cli.home.Directories;
import no.flette.cli.setup.GridConnection;
import no.flette.grid.inspect.GridInspector;
import no.flette.grid.inspect.GridStatus;
import no.flette.testkit.process.CommandResult;
import no.flette.testkit.process.TestFiles;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** The commands with which users and administrators clean up, and the reports that prompt them. */
class MaintenanceCommandTest extends SharedGridTest {
  /** A retired folder or a queued edit would keep the waits of later tests from completing. */
  @AfterEach
  void leaveFolder() throws IOException {
    for (String device : List.of(OWNER, GUEST)) {
      grid.runCommand(device, "folder", "leave", folder, "--force");
    }
  }

  @Test
  void ruleResolvesOnlyTheConflictsBelowItsPath() throws IOException {
    Path guestRoot = joinAsGuest();
    grid.runCommand(GUEST, "pause");
    List<String> paths = List.of("plan.txt", "site/a.txt", "site/b.txt");
    for (String path : paths) {
      writeFile(ownerRoot, path, "owner");
    }
    grid.syncDevices(OWNER);
    for (String path : paths) {
      writeFile(guestRoot, path, "guest");
    }
    grid.runCommand(GUEST, "resume");
    grid.syncDevices(GUEST, OWNER);

    assertThat(grid.runCommand(OWNER, "resolve", folder, "--keep-oldest", "--dry-run"))
        .contains("site/a.txt: keeping the version by owner", "would resolve 3 of 3");
    assertThat(grid.tryRun(OWNER, "resolve", folder, "--keep-device", "typo").exitCode()).isOne();
    assertThat(grid.tryRun(OWNER, "resolve", folder).exitCode()).isEqualTo(2);
    assertThat(grid.runCommand(OWNER, "resolve", folder + "/site", "--keep-newest"))
        .contains("resolved 2 of 2");
    grid.syncDevices(OWNER);
    assertThat(grid.runCommand(OWNER, "resolve", folder, "--keep-device", OWNER))
        .contains("resolved 1 of 1");
    grid.syncDevices(OWNER, GUEST);

    assertThat(ownerRoot.resolve("site/b.txt")).hasContent("guest");
    assertThat(guestRoot.resolve("plan.txt")).hasContent("owner");
    assertThat(grid.runCommand(GUEST, "conflicts")).contains("no conflicts");
  }

  @Test
  void dryRunOfARuleSkipsAnOpenDocumentAsTheRunDoes() throws IOException {
    Path guestRoot = joinAsGuest();
    grid.runCommand(GUEST, "pause");
    writeFile(ownerRoot, "plan.dwg", OWNER);
    grid.syncDevices(OWNER);
    writeFile(guestRoot, "plan.dwg", GUEST);
    grid.runCommand(GUEST, "resume");
    grid.syncDevices(GUEST, OWNER);
    String mainAuthor = Files.readString(ownerRoot.resolve("plan.dwg"));
    String copyAuthor = mainAuthor.equals(OWNER) ? GUEST : OWNER;
    assertThat(grid.runCommand(OWNER, "resolve", folder, "--keep-device", copyAuthor, "--dry-run"))
        .contains("would resolve 1 of 1");
    writeFile(ownerRoot, "plan.dwl", "lock");

    CommandResult preview =
        grid.tryRun(OWNER, "resolve", folder, "--keep-device", copyAuthor, "--dry-run");
    CommandResult result = grid.tryRun(OWNER, "resolve", folder, "--keep-device", copyAuthor);

    assertThat(result.output()).contains("is open in an application", "resolved 0 of 1");
    assertThat(preview.output()).isEqualTo(result.output().replace("resolved", "would resolve"));
    assertThat(preview.exitCode()).isEqualTo(result.exitCode());
    assertThat(grid.runCommand(OWNER, "resolve", folder, "--keep-device", mainAuthor, "--dry-run"))
        .contains("would resolve 1 of 1");
    grid.syncDevices(OWNER);
    assertThat(ownerRoot.resolve("plan.dwg")).hasContent(mainAuthor);
    assertThat(grid.runCommand(OWNER, "conflicts")).contains("plan.dwg");
  }

  @Test
  void restoreRemovesNewPathsAndKeepsThemInTheHistory() throws IOException {
    writeFile(ownerRoot, "site/a.txt", "drawing");
    Path guestRoot = joinAsGuest();
    String before = Instant.now().toString();
    grid.syncDevices(OWNER);
    Files.move(ownerRoot.resolve("site/a.txt"), ownerRoot.resolve("site/a.txt.locked"));
    grid.syncDevices(OWNER);
    for (String path : List.of("plan.txt", "site/a.txt.locked", "new/deep/note.txt")) {
      writeFile(ownerRoot, path, "encrypted");
    }
    grid.syncDevices(OWNER, GUEST);
    String after = Instant.now().toString();

    assertThat(grid.tryRun(GUEST, "restore", folder, "--at", "2d", "--remove-new").exitCode())
        .isOne();
    assertThat(
            grid.runCommand(GUEST, "restore", folder, "--at", before, "--remove-new", "--dry-run"))
        .contains(
            "would remove " + folder + "/site/a.txt.locked",
            "would restore " + folder + "/plan.txt",
            "2 restored, 4 removed");
    assertThat(guestRoot.resolve("plan.txt")).hasContent("encrypted");
    assertThat(grid.runCommand(GUEST, "restore", folder, "--at", before, "--remove-new"))
        .contains("2 restored, 4 removed");
    grid.syncDevices(GUEST, OWNER);

    for (Path root : List.of(ownerRoot, guestRoot)) {
      assertThat(listNames(root)).containsExactlyInAnyOrder("plan.txt", "site");
      assertThat(listNames(root.resolve("site"))).containsExactly("a.txt");
      assertThat(root.resolve("site/a.txt")).hasContent("drawing");
      assertThat(root.resolve("plan.txt")).hasContent("first");
    }
    grid.runCommand(OWNER, "restore", folder + "/new", "--at", after);
    assertThat(ownerRoot.resolve("new/deep/note.txt")).hasContent("encrypted");
  }

  @Test
  void discardedEditsAreReplacedAndNeverPublished() throws IOException {
    grid.runAdmin("share", folder, GUEST, "--read-only");
    Path guestRoot = grid.joinFolder(GUEST, folder);
    grid.syncDevices(GUEST);
    for (String path : List.of("plan.txt", "new/note.txt", "kept.txt")) {
      writeFile(guestRoot, path, "edit of " + path);
    }

    assertThat(grid.tryRun(OWNER, "discard", folder).errorOutput())
        .contains("not shared read-only");
    assertThat(grid.runCommand(GUEST, "discard", folder + "/plan.txt"))
        .contains("discarded " + folder + "/plan.txt");
    grid.runCommand(GUEST, "discard", folder + "/new");
    assertThat(
            new Deadline(ManualGrid.TIMEOUT)
                .pollUntil(() -> Files.exists(guestRoot.resolve("plan.txt"))))
        .isTrue();
    grid.runAdmin("share", folder, GUEST);
    grid.syncDevices(GUEST, OWNER);

    for (Path root : List.of(ownerRoot, guestRoot)) {
      assertThat(listNames(root)).containsExactlyInAnyOrder("plan.txt", "kept.txt");
      assertThat(root.resolve("plan.txt")).hasContent("first");
    }
    assertThat(grid.runCommand(OWNER, "history", folder + "/plan.txt")).doesNotContain(GUEST);

    Path backups = guestRoot.resolve(".flette/discarded");
    Path misdated =
        backups.resolve(Long.toString(Instant.now().minus(Duration.ofDays(31)).toEpochMilli()));
    writeFile(misdated, "site/old.txt", "old");
    grid.killDaemon(GUEST);
    grid.startDaemon(GUEST, "device");
    grid.waitForLog(GUEST, "device syncing");
    grid.syncDevices(GUEST);
    assertThat(misdated.resolve("site/old.txt")).hasContent("old");
    assertThat(backups).isDirectoryRecursivelyContaining("glob:**/plan.txt");
    assertThat(guestRoot.resolve("plan.txt")).hasContent("first");
  }

  @Test
  void joinPreviewChangesNothingAndPredictsTheJoin() throws IOException {
    writeFile(ownerRoot, ".fletteignore", "*.log");
    writeFile(ownerRoot, "same.txt", "same");
    writeFile(ownerRoot, "differs.txt", "owner");
    writeFile(ownerRoot, "plan.txt", "second");
    grid.syncDevices(OWNER);
    Path guestRoot = grid.getRoot(GUEST, folder);
    writeFile(guestRoot, "same.txt", "same");
    writeFile(guestRoot, "plan.txt", "first");
    for (String path : List.of("differs.txt", "site/new.txt", "render.log")) {
      writeFile(guestRoot, path, "guest");
    }
    grid.runAdmin("share", folder, GUEST);

    assertThat(
            grid.runCommand(GUEST, "folder", "join", folder, guestRoot.toString(), "--dry-run")
                .lines())
        .containsExactly(
            "skipped render.log",
            "conflict differs.txt",
            "outdated plan.txt",
            "upload site/new.txt",
            "dry run: 1 same, 1 outdated, 1 upload, 1 conflict, 0 withheld, 1 skipped");
    assertThat(guestRoot.resolve(".flette")).doesNotExist();

    joinAsGuest();
    assertThat(guestRoot.resolve("plan.txt")).hasContent("second");
    assertThat(ownerRoot.resolve("site/new.txt")).hasContent("guest");
    assertThat(ownerRoot.resolve("render.log")).doesNotExist();
    assertThat(grid.runCommand(OWNER, "conflicts")).contains("differs.txt").doesNotContain("plan");
  }

  @Test
  void joinPreviewKeepsFilesBesideAnUnmatchedInclude() throws IOException {
    writeFile(ownerRoot, "site/a.txt", "drawing");
    grid.syncDevices(OWNER);
    Path guestRoot = grid.getRoot(GUEST, folder);
    writeFile(guestRoot, "site/a.txt", "drawing");
    grid.runAdmin("share", folder, GUEST);
    String root = guestRoot.toString();

    assertThat(
            grid.runCommand(
                GUEST, "folder", "join", folder, root, "--include", "typo", "--dry-run"))
        .contains("1 same")
        .doesNotContain("unselected");

    grid.runCommand(GUEST, "folder", "join", folder, root, "--include", "typo");
    grid.syncDevices(GUEST);
    assertThat(guestRoot.resolve("site/a.txt")).hasContent("drawing");
  }

  @Test
  void joinPreviewRecognizesAnIncomingCopy() throws IOException {
    Path guestRoot = joinAsGuest();
    writeFile(guestRoot, ".~lock.plan.txt#", "lock");
    writeFile(ownerRoot, "plan.txt", "second");
    grid.syncDevices(OWNER, GUEST);
    String copyName =
        listNames(guestRoot).stream()
            .filter(name -> name.contains("incoming"))
            .findAny()
            .orElseThrow();
    grid.runCommand(GUEST, "folder", "leave", folder, "--force");
    Files.delete(guestRoot.resolve(".~lock.plan.txt#"));

    assertThat(grid.runCommand(GUEST, "folder", "join", folder, guestRoot.toString(), "--dry-run"))
        .contains("outdated " + copyName, "0 upload", "0 skipped");

    joinAsGuest();
    assertThat(listNames(guestRoot)).containsExactly("plan.txt");
    assertThat(listNames(ownerRoot)).containsExactly("plan.txt");
  }

  @Test
  void administratorSeesTheQueueOfADeviceThatIsOffline() throws IOException {
    grid.runAdmin("share", folder, GUEST, "--read-only");
    Path guestRoot = grid.joinFolder(GUEST, folder);
    grid.syncDevices(GUEST);
    writeFile(guestRoot, "queued.txt", "edit");
    grid.waitForOutput(", 1 queued", "admin", "admin", "devices");

    grid.runCommand(GUEST, "pause");
    try {
      grid.waitForOutput(GUEST + ": last contact", "admin", "admin", "devices");
      assertThat(grid.runAdmin("devices"))
          .containsPattern(GUEST + ": last contact .*, release \\d.*, 1 queued")
          .contains(OWNER + ": connected");
    } finally {
      grid.runCommand(GUEST, "resume");
    }
  }

  @Test
  void onlyAPurgeOfARetiredFolderFreesItsSpace() throws IOException {
    long initialBytes = readShareBytes();
    byte[] content = new byte[3 << 20];
    new Random(1).nextBytes(content);
    Files.write(ownerRoot.resolve("model.bin"), content);
    grid.syncDevices(OWNER);
    assertThat(grid.tryRun("admin", "admin", "purge-folder", folder, "--force").errorOutput())
        .contains("in use");

    grid.runAdmin("retire-folder", folder);
    grid.waitForOutput("is retired", OWNER, "status");
    assertThat(grid.tryRun("admin", "admin", "purge-folder", folder).errorOutput())
        .contains("less than a day");
    writeFile(ownerRoot, "plan.txt", "second");
    grid.runAdmin("retire-folder", folder, "--cancel");
    Path guestRoot = joinAsGuest();
    assertThat(guestRoot.resolve("model.bin")).hasBinaryContent(content);
    assertThat(guestRoot.resolve("plan.txt")).hasContent("second");

    leaveFolder();
    grid.killDaemon("s0");
    grid.runAdmin("retire-folder", folder);
    grid.runAdmin("purge-folder", folder, "--force");
    grid.startDaemon("s0", "server");
    grid.waitForLog("s0", "server listening");
    assertThat(new Deadline(ManualGrid.TIMEOUT).pollUntil(() -> readShareBytes() < initialBytes))
        .isTrue();
    assertThat(grid.tryRun("admin", "admin", "retire-folder", folder, "--cancel").errorOutput())
        .contains("cannot be undone");
    grid.runCommand("admin", "grid", "verify");
    assertThat(ownerRoot.resolve("model.bin")).hasBinaryContent(content);
  }

  @Test
  @Tag("long")
  void folderWithABaseCheckpointWithholdsOldFilesAndIsPurged() throws IOException {
    long initialBytes = readShareBytes();
    TestFiles.writeRandomFile(ownerRoot.resolve("model.bin"), 3 << 20, 1);
    grid.syncDevices(OWNER);
    grid.runAdmin("set-retention", folder, "2s", "--force");
    grid.runAdmin("share", folder, GUEST);
    Path guestRoot = grid.getRoot(GUEST, folder);

    for (String action : List.of("discard", "publish")) {
      Directories.deleteRecursively(guestRoot.resolve(".flette"));
      Files.setLastModifiedTime(
          writeFile(guestRoot, action, "old"),
          FileTime.from(Instant.parse("2019-01-01T00:00:00Z")));
      grid.waitForOutput(
          "withheld " + action, GUEST, "folder", "join", folder, guestRoot.toString(), "--dry-run");
      joinAsGuest();
      assertThat(grid.runCommand(GUEST, "folder", "withheld", folder).lines())
          .containsExactly(action);
      assertThat(ownerRoot.resolve(action)).doesNotExist();
      assertThat(grid.tryRun(GUEST, "folder", "leave", folder).errorOutput()).contains("withheld");
      assertThat(grid.runCommand(GUEST, "folder", "withheld", folder, "--" + action))
          .contains("1 file(s)");
      grid.syncDevices(GUEST, OWNER);
      grid.runCommand(GUEST, "folder", "leave", folder);
    }
    for (Path root : List.of(ownerRoot, guestRoot)) {
      assertThat(listNames(root)).containsExactlyInAnyOrder("plan.txt", "model.bin", "publish");
    }

    // A former working copy knows its versions, even collected ones, and so withholds nothing.
    Files.delete(ownerRoot.resolve("plan.txt"));
    Files.move(guestRoot.resolve("publish"), guestRoot.resolve("renamed"));
    grid.syncDevices(OWNER);
    assertThat(
            new Deadline(ManualGrid.TIMEOUT)
                .pollUntil(() ->
                    !grid.tryRun(OWNER, "history", folder + "/plan.txt").output().contains(OWNER)))
        .isTrue();
    assertThat(grid.runCommand(GUEST, "folder", "join", folder, guestRoot.toString(), "--dry-run"))
        .contains("outdated plan.txt", "upload renamed");

    leaveFolder();
    grid.runAdmin("retire-folder", folder);
    grid.runAdmin("purge-folder", folder, "--force");
    assertThat(new Deadline(ManualGrid.TIMEOUT).pollUntil(() -> readShareBytes() < initialBytes))
        .isTrue();
  }

  @Test
  void desktopIsNotifiedOfEachEventWithNamesAsText() throws IOException {
    Path tool =
        writeFile(
            grid.getDirectory(),
            "tools/notify-send",
            "#!/bin/sh\nprintf '%s: %s\\n' \"$3\" \"$4\" >>\"$0.log\"\n");
    Path log = writeFile(grid.getDirectory(), "tools/notify-send.log", "");
    Files.setPosixFilePermissions(tool, PosixFilePermissions.fromString("rwx------"));
    grid.killDaemon(GUEST);
    grid.startDaemon(
        GUEST,
        "device",
        Map.of(
            "FLETTE_NOTIFICATIONS", "on", "PATH", tool.getParent() + ":" + System.getenv("PATH")));
    grid.waitForLog(GUEST, "device syncing");
    for (int index = 0; index < 120; index++) {
      writeFile(ownerRoot, "old/" + index, "file " + index);
    }
    writeFile(ownerRoot, "both.dwg", "both");
    writeFile(ownerRoot, "theirs.dwg", "theirs");
    Path guestRoot = joinAsGuest();

    grid.runCommand(GUEST, "pause");
    writeFile(ownerRoot, "<b>$(id)&.txt", "owner");
    writeFile(guestRoot, "<b>$(id)&.txt", "guest");
    Directories.deleteRecursively(ownerRoot.resolve("old"));
    grid.syncDevices(OWNER);
    grid.runCommand(GUEST, "resume");
    grid.syncDevices(GUEST);
    writeFile(ownerRoot, "theirs.dwl", "");
    writeFile(ownerRoot, "both.dwl", "");
    writeFile(guestRoot, "both.dwl", "");
    Files.move(guestRoot.resolve("plan.txt"), guestRoot.resolve(".Flette"));

    List<String> expected =
        List.of(
            "New conflict: " + folder + "/&lt;b&gt;$(id)&amp;.txt",
            "Many files were deleted: owner deleted",
            folder + "/both.dwg is open on owner",
            "Work cannot be saved: " + folder + "/plan.txt");
    new Deadline(ManualGrid.TIMEOUT)
        .pollUntil(() -> expected.stream().allMatch(Files.readString(log)::contains));
    assertThat(Files.readString(log)).contains(expected).doesNotContain("theirs.dwg");
  }

  private Path joinAsGuest() throws IOException {
    grid.runAdmin("share", folder, GUEST);
    Path root = grid.joinFolder(GUEST, folder);
    grid.syncDevices(OWNER, GUEST);
    return root;
  }

  private long readShareBytes() throws IOException {
    try (GridConnection connection = new GridConnection(grid.getHome("admin"))) {
      List<GridStatus.Server> servers =
          connection.runInspection(GridInspector::readStatus).servers();
      assertThat(servers).noneMatch(server -> server.state() == GridStatus.State.UNREACHABLE);
      return servers.stream().mapToLong(GridStatus.Server::shareBytes).sum();
    }
  }

  private static Path writeFile(Path root, String path, String content) throws IOException {
    Files.createDirectories(root.resolve(path).getParent());
    return Files.writeString(root.resolve(path), content);
  }
}
