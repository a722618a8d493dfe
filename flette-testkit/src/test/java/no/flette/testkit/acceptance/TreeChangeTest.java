package no.flette.testkit.acceptance;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import no.flette.cli.api.WaitCondition;
import no.flette.cli.home.Directories;
import no.flette.device.DeviceApi.Conflict;
import no.flette.testkit.process.ClusterDevice;
import no.flette.testkit.process.TestFiles;
import no.flette.testkit.process.TreeSnapshot;
import org.junit.jupiter.api.Test;

/** P2 to P4 for deletes, renames and directories. */
class TreeChangeTest extends SharedClusterTest {
  @Test
  void syncsEveryKindOfEntry() throws IOException {
    TestFiles.writeImportTree(getPath(first, "import"), 500, 1);
    TestFiles.writeRandomFile(getPath(first, "large.bin"), 24 << 20, 2);
    writeFile(first, "empty", "");
    writeFile(first, "Blåbær på Øya/kjør.sh", "#!/bin/sh\n");
    Path script = getPath(first, "Blåbær på Øya/kjør.sh");
    Files.setPosixFilePermissions(script, PosixFilePermissions.fromString("rwxr-xr-x"));
    Files.setLastModifiedTime(script, FileTime.fromMillis(1_000_000_000_123L));
    Files.createDirectory(getPath(first, "empty directory"));
    Files.createSymbolicLink(getPath(first, "link"), Path.of("import"));
    Files.createSymbolicLink(getPath(first, "dangling link"), Path.of("../missing"));
    assertCopiedFrom(first);

    Files.move(getPath(second, "import"), getPath(second, "renamed"));
    Files.delete(getPath(second, "large.bin"));
    Files.delete(getPath(second, "empty directory"));
    Files.delete(getPath(second, "link"));
    assertCopiedFrom(second);

    Directories.deleteRecursively(getPath(third, "renamed"));
    assertCopiedFrom(third);
  }

  @Test
  void installKeepsLocalAccessRights() throws IOException {
    createSharedFile("plan.txt");
    Files.setAttribute(getPath(second, ""), "unix:mode", 02775);
    Files.setAttribute(getPath(second, "plan.txt"), "unix:mode", 0660);
    syncAll();

    writeFile(first, "plan.txt", "edit");
    Files.createDirectory(getPath(first, "new"));
    syncAll();

    assertThat(getPath(second, "plan.txt")).hasContent("edit");
    assertThat(Files.getAttribute(getPath(second, "plan.txt"), "unix:mode")).isEqualTo(0100660);
    assertThat((int) Files.getAttribute(getPath(second, "new"), "unix:mode") & 02000).isNotZero();
  }

  @Test
  void keepsAnEditThatIsConcurrentWithADelete() throws IOException {
    createSharedFile("plan.txt");

    second.getClient().setPaused(true);
    writeFile(second, "plan.txt", "edit");
    Files.delete(getPath(first, "plan.txt"));
    resumeAfterAcknowledgement(first, second);

    assertConverged("plan.txt=edit");
  }

  @Test
  void keepsARecreationAgainstALateDeleteOfTheOldVersion() throws IOException {
    createSharedFile("plan.txt");

    third.getClient().setPaused(true);
    Files.delete(getPath(third, "plan.txt"));
    Files.delete(getPath(first, "plan.txt"));
    cluster.syncDevices(List.of(first, second), TIMEOUT);
    assertThat(listFiles(second)).isEmpty();
    writeFile(second, "plan.txt", "recreated");
    resumeAfterAcknowledgement(second, third);

    assertConverged("plan.txt=recreated");
  }

  @Test
  void keepsANewChildOfADeletedDirectory() throws IOException {
    createSharedFile("site/old.txt");

    second.getClient().setPaused(true);
    writeFile(second, "site/new.txt", "new");
    Directories.deleteRecursively(getPath(first, "site"));
    resumeAfterAcknowledgement(first, second);

    assertConverged("site/new.txt=new");
  }

  @Test
  void keepsANewChildOfARenamedDirectory() throws IOException {
    createSharedFile("site/old.txt");

    second.getClient().setPaused(true);
    writeFile(second, "site/new.txt", "new");
    Files.move(getPath(first, "site"), getPath(first, "renamed"));
    resumeAfterAcknowledgement(first, second);

    assertConverged("renamed/old.txt=base", "renamed/new.txt=new");
  }

  @Test
  void keepsAFileAndADirectoryWithTheSameName() throws IOException {
    second.getClient().setPaused(true);
    writeFile(second, "site", "file");
    writeFile(first, "site/child.txt", "child");
    resumeAfterAcknowledgement(first, second);
    syncAll();

    for (ClusterDevice device : devices) {
      assertThat(listFiles(device))
          .as(device.getName())
          .hasSize(2)
          .contains("site/child.txt=child")
          .anyMatch(file -> file.matches("site\\.conflict-d001-.*=file"));
      assertThat(listConflicts(device))
          .extracting(Conflict::path)
          .containsExactly(testDirectory + "/site");
    }
  }

  private void createSharedFile(String name) throws IOException {
    writeFile(first, name, "base");
    assertConverged(name + "=base");
  }

  private static void resumeAfterAcknowledgement(ClusterDevice online, ClusterDevice offline)
      throws IOException {
    online.waitUntil(WaitCondition.ACKNOWLEDGED, TIMEOUT);
    offline.getClient().setPaused(false);
  }

  private void assertCopiedFrom(ClusterDevice writer) throws IOException {
    TreeSnapshot expected = TreeSnapshot.readTree(getPath(writer, ""));
    syncAll();
    for (ClusterDevice device : devices) {
      expected.verifyTree(getPath(device, ""));
      assertThat(listConflicts(device)).isEmpty();
    }
  }
}
