package no.flette.testkit.setup;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.File;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.Comparator;
import java.util.stream.Stream;
import no.flette.cli.api.Deadline;
import no.flette.cli.setup.AdminHome;
import no.flette.cli.setup.AdminSession;
import no.flette.grid.trust.FolderAccess;
import no.flette.grid.trust.MembershipEdit;
import no.flette.testkit.process.CommandResult;
import no.flette.testkit.process.TestFiles;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** No purge and no delete of archived files destroys the last readable copy. */
class ArchiveCommandTest extends SharedGridTest {
  private static final int MODEL_BYTES = 6 << 20;

  @AfterEach
  void leaveFolder() throws IOException {
    grid.runCommand(OWNER, "folder", "leave", folder, "--force");
    grid.runAdmin("unshare", folder, OWNER);
  }

  @Test
  void earlierArchiveDoesNotCoverAnInterruptedArchiving(@TempDir Path directory)
      throws IOException {
    String backup = directory.resolve("backup").toString();
    grid.runAdmin("archive-folder", folder, "--keep", "10y");
    grid.runAdmin("retire-folder", folder, "--cancel");
    Files.writeString(ownerRoot.resolve("plan.txt"), "final");
    assertThat(
            new Deadline(ManualGrid.TIMEOUT)
                .pollUntil(() -> !grid.tryRun(OWNER, "status").output().contains("is archived")))
        .isTrue();
    grid.syncDevices(OWNER);
    String reopenedTime = Instant.now().toString();
    closeWithoutArchive();

    assertFailure(
        grid.tryRun("admin", "admin", "purge-folder", folder, "--force"), "was not saved");
    assertFailure(
        grid.tryRun(OWNER, "folder", "leave", folder, "--delete-archived"), "was not saved");
    assertFailure(grid.tryRun(OWNER, "backup", "run", backup), "has no archive");
    assertThat(grid.runAdmin("list")).contains("it has no archive");

    grid.runAdmin("archive-folder", folder, "--keep", "1y");
    assertThat(grid.runAdmin("list")).doesNotContain("it has no archive");
    String closedTime = Instant.now().toString();
    grid.runAdmin("archive-folder", folder, "--keep", "2y");
    grid.runCommand(OWNER, "backup", "run", backup);
    String output = directory.resolve("output").toString();
    assertFailure(
        grid.tryRun(
            OWNER, "backup", "restore", backup, folder, "--at", reopenedTime, "--output", output),
        "lacks the changes between the archives");
    grid.runCommand(
        OWNER, "backup", "restore", backup, folder, "--at", closedTime, "--output", output);
    assertThat(Path.of(output, "plan.txt")).hasContent("final");
    grid.runAdmin("purge-folder", folder, "--force");
  }

  @Test
  void milestoneOfARetiredFolderIsReadableAfterThePurge(@TempDir Path directory)
      throws IOException {
    String backup = directory.resolve("backup").toString();
    Path output = directory.resolve("plan.txt");
    grid.runCommand(OWNER, "milestone", "create", folder, "permit", "--keep", "10y");
    grid.runAdmin("retire-folder", folder);
    grid.waitForOutput("is retired", OWNER, "status");

    grid.runAdmin("purge-folder", folder, "--force");

    grid.waitForOutput("'permit'", OWNER, "milestone", "list");
    grid.runCommand(
        OWNER,
        "restore",
        folder + "/plan.txt",
        "--milestone",
        "permit",
        "--output",
        output.toString());
    assertThat(output).hasContent("first");
    assertThat(grid.runCommand(OWNER, "backup", "run", backup)).contains(folder);
    grid.runCommand(OWNER, "backup", "verify", backup);
    assertThat(grid.tryRun(GUEST, "milestone", "files", folder, "permit").exitCode()).isOne();
  }

  @Test
  void damageThatNoServerHasNoticedPreventsEveryDelete() throws IOException {
    Path model = ownerRoot.resolve("model.bin");
    TestFiles.writeRandomFile(model, MODEL_BYTES, 1);
    grid.syncDevices(OWNER);
    grid.runAdmin("archive-folder", folder, "--keep", "10y");
    for (String server : grid.listServerNames().subList(0, 8)) {
      corruptLargestVolume(server);
    }

    assertFailure(
        grid.tryRun(OWNER, "folder", "leave", folder, "--delete-archived"),
        "cannot restore 'model.bin'");
    assertFailure(
        grid.tryRun("admin", "admin", "purge-folder", folder, "--force"),
        "cannot restore 'model.bin'");

    assertThat(listNames(ownerRoot)).containsExactlyInAnyOrder("model.bin", "plan.txt");
    // Only the files that would be deleted are read.
    Files.delete(model);
    grid.runCommand(OWNER, "folder", "leave", folder, "--delete-archived");
    assertThat(listNames(ownerRoot)).isEmpty();
  }

  /** Leaves the state of an {@code archive-folder} that was killed after its statement. */
  private void closeWithoutArchive() throws IOException {
    try (AdminSession session = new AdminSession(new AdminHome(grid.getHome("admin")))) {
      MembershipEdit edit = session.getAdministrator().startEdit(session.getMembership());
      for (FolderAccess access : session.getAdministrator().listFolders(session.getMembership())) {
        if (access.name().equals(folder)) {
          edit.archiveFolder(access.id(), System.currentTimeMillis());
        }
      }
      session.publishMembership(edit.toMembership());
    }
  }

  private void corruptLargestVolume(String server) throws IOException {
    try (Stream<Path> volumes =
            Files.list(grid.getHome(server).getDataDirectory().resolve("volumes"));
        RandomAccessFile volume =
            new RandomAccessFile(
                volumes.map(Path::toFile).max(Comparator.comparingLong(File::length)).orElseThrow(),
                "rw")) {
      volume.seek(MODEL_BYTES / 12);
      volume.write(new byte[MODEL_BYTES / 12]);
    }
  }

  private static void assertFailure(CommandResult result, String expectedText) {
    assertThat(result.output() + result.errorOutput()).contains(expectedText);
    assertThat(result.exitCode()).isOne();
  }
}
