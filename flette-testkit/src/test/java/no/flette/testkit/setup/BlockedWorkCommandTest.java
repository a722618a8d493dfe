package no.flette.testkit.setup;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import org.junit.jupiter.api.Test;

/** The exit codes of the commands that tell a user whether local work is saved. */
class BlockedWorkCommandTest extends SharedGridTest {
  @Test
  void waitHealthAndLeaveFailOnlyForErrorsThatTheUserMustFix() throws IOException {
    Files.writeString(ownerRoot.resolve(".fletteignore"), "Render\\cache");
    Files.move(ownerRoot.resolve("plan.txt"), ownerRoot.resolve("renamed.txt"));
    assertThat(runAsOwner("wait", "--until", "acknowledged", "--timeout", "60")).isOne();
    assertThat(runAsOwner("wait", "--until", "synced", "--timeout", "60")).isOne();
    assertThat(runAsOwner("health")).isOne();
    assertThat(runAsOwner("folder", "leave", folder)).isOne();

    Files.writeString(ownerRoot.resolve(".fletteignore"), "*.bak");
    grid.runCommand(OWNER, "folder", "selection", "add", folder, "--exclude", "Archive");
    Files.writeString(ownerRoot.resolve("plan.bak"), "ignored");
    Files.writeString(ownerRoot.resolve("plan.tmp"), "ignored by default");
    Files.writeString(ownerRoot.resolve(".Flette"), "reserved name");
    Files.writeString(
        Files.createDirectory(ownerRoot.resolve("Archive")).resolve("new.txt"), "new");
    grid.syncDevices(OWNER);
    assertThat(runAsOwner("health")).isZero();
    assertThat(runAsOwner("folder", "leave", folder)).isZero();

    grid.runAdmin("share", folder, GUEST);
    grid.joinFolder(GUEST, folder);
    grid.syncDevices(GUEST);
    assertThat(grid.getRoot(GUEST, folder).resolve("Archive/new.txt")).hasContent("new");
  }

  @Test
  void errorAmongMoreThanOneHundredListedPathsIsNamedAndFails() throws IOException {
    for (int index = 0; index < 120; index++) {
      Files.writeString(ownerRoot.resolve("\u00e5" + index), "composed");
      Files.writeString(ownerRoot.resolve("a\u030a" + index), "decomposed");
    }
    grid.syncDevices(OWNER);
    assertThat(runAsOwner("health")).isZero();

    Files.move(ownerRoot.resolve("plan.txt"), ownerRoot.resolve(".Flette"));
    assertThat(runAsOwner("wait", "--until", "acknowledged", "--timeout", "60")).isOne();
    assertThat(runAsOwner("health")).isOne();
    assertThat(runAsOwner("folder", "leave", folder)).isOne();
    assertThat(grid.runCommand(OWNER, "status")).contains("plan.txt");

    Files.move(ownerRoot.resolve(".Flette"), ownerRoot.resolve("plan.txt"));
    grid.syncDevices(OWNER);
    assertThat(runAsOwner("health")).isZero();
  }

  @Test
  void moveToANameThatIsNotValidUnicodeBlocksTheDelete() throws Exception {
    runShell("mv plan.txt \"$(printf 'plan-\\345.txt')\"");
    assertThat(runAsOwner("wait", "--until", "acknowledged", "--timeout", "60")).isOne();
    assertThat(grid.runCommand(OWNER, "status")).contains("not valid Unicode");
    runShell("mv plan-*.txt plan.txt");
    grid.syncDevices(OWNER);
  }

  @Test
  void linkTargetThatIsNotValidUnicodeIsOnlyListed() throws Exception {
    runShell("ln -s \"$(printf 'plan-\\345.txt')\" link");
    assertThat(runAsOwner("wait", "--until", "acknowledged", "--timeout", "60")).isZero();
    assertThat(grid.runCommand(OWNER, "status")).contains("not valid UTF-8");
    Files.delete(ownerRoot.resolve("link"));
    grid.syncDevices(OWNER);
  }

  /** Java cannot name a file whose name is not valid UTF-8. */
  private void runShell(String command) throws Exception {
    assertThat(
            new ProcessBuilder("sh", "-c", command).directory(ownerRoot.toFile()).start().waitFor())
        .isZero();
  }

  private int runAsOwner(String... arguments) throws IOException {
    return grid.tryRun(OWNER, arguments).exitCode();
  }
}
