package no.flette.platform.fs;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.security.auth.module.UnixSystem;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import no.flette.core.Permissions;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@EnabledOnOs(OS.LINUX)
class LinuxAccessTest {
  @TempDir Path root;
  private FileSystem fileSystem;

  @BeforeEach
  void createTeamDirectory() throws IOException {
    root = root.toRealPath();
    fileSystem = FileSystems.openRoot(root);
    fileSystem.createDirectory("team");
    setGroupAndMode("team", 02775);
    writeAcl("team", LinuxAccess.DEFAULT_ACL, 7);
    Files.createFile(root.resolve("staged"));
  }

  @Test
  void newEntriesGetWhatTheKernelWouldGiveThem() throws IOException {
    Files.createFile(root.resolve("team/file"));
    fileSystem.inheritAccess("staged", "team/new", Permissions.DEFAULT);
    assertThat(readAccess("staged")).isEqualTo(readAccess("team/file"));

    fileSystem.createDirectory("team/directory");
    fileSystem.createDirectory("staged-directory");
    fileSystem.inheritAccess("staged-directory", "team/new", Permissions.DEFAULT);
    assertThat(readAccess("staged-directory")).isEqualTo(readAccess("team/directory"));
  }

  @Test
  void defaultAclOrSetgidBitIsInheritable() throws IOException {
    fileSystem.createDirectory("plain");
    assertThat(fileSystem.hasInheritableAccess("plain")).isFalse();
    setGroupAndMode("plain", 02755);
    assertThat(fileSystem.hasInheritableAccess("plain")).isTrue();
    setGroupAndMode("team", 0775);
    assertThat(fileSystem.hasInheritableAccess("team")).isTrue();
  }

  @Test
  void onlyRightsThatANewFileLacksAreRestricted() throws IOException {
    for (String path : List.of("file", "team/file")) {
      Files.createFile(root.resolve(path));
      assertThat(fileSystem.hasRestrictedAccess(path)).as(path).isFalse();
      Files.setAttribute(root.resolve(path), "unix:mode", 0640);
      assertThat(fileSystem.hasRestrictedAccess(path)).as(path).isTrue();
    }
    Files.setAttribute(root.resolve("file"), "unix:mode", 0444);
    assertThat(fileSystem.hasRestrictedAccess("file")).isFalse();
    writeAcl("file", LinuxAccess.ACCESS_ACL, 0);
    assertThat(fileSystem.hasRestrictedAccess("file")).isTrue();
  }

  @Test
  void ownerOnlyFileIsNotOpenedByADefaultAcl() throws IOException {
    fileSystem.inheritAccess("staged", "team/new", Permissions.of(Permissions.OWNER_ONLY));
    assertThat(Files.getAttribute(root.resolve("staged"), "unix:mode")).isEqualTo(0100600);
  }

  @Test
  void replacementKeepsTheGroupModeAndAcl() throws IOException {
    Files.createFile(root.resolve("old"));
    setGroupAndMode("old", 0660);
    writeAcl("old", LinuxAccess.ACCESS_ACL, 6);
    fileSystem.inheritAccess("staged", "old", Permissions.DEFAULT);
    assertThat(readAccess("staged")).isEqualTo(readAccess("old"));
  }

  @ParameterizedTest
  @ValueSource(ints = {03750, 0550})
  void successorOfADirectoryKeepsTheGroupModeAndAcls(int mode) throws IOException {
    writeAcl("team", LinuxAccess.ACCESS_ACL, 5);
    setGroupAndMode("team", mode);
    fileSystem.createDirectory("staged-directory");
    fileSystem.inheritAccess("staged-directory", "team", Permissions.DEFAULT);
    assertThat(readAccess("staged-directory")).isEqualTo(readAccess("team"));
  }

  @Test
  void existingDirectoryLosesTheAclsThatItsModelLacks() throws IOException {
    writeAcl("team", LinuxAccess.ACCESS_ACL, 5);
    fileSystem.createDirectory("model");
    fileSystem.inheritAccess("team", "model", Permissions.DEFAULT);
    assertThat(readAccess("team")).isEqualTo(readAccess("model"));
  }

  @Test
  void privateDirectoryPassesNothingOn() throws IOException {
    fileSystem.makePrivate("team");
    Files.createFile(root.resolve("team/file"));
    assertThat(Files.getAttribute(root.resolve("team"), "unix:mode")).isEqualTo(040700);
    assertThat(readAccess("team/file")).isEqualTo(readAccess("staged"));
  }

  /** Uses a group other than the user's own, if the user may assign one. */
  private void setGroupAndMode(String path, int mode) throws IOException {
    UnixSystem user = new UnixSystem();
    long groupId =
        user.getUid() == 0
            ? 4242
            : Arrays.stream(user.getGroups())
                .filter(id -> id != user.getGid())
                .findFirst()
                .orElse(user.getGid());
    Files.setAttribute(root.resolve(path), "unix:gid", (int) groupId);
    Files.setAttribute(root.resolve(path), "unix:mode", mode);
  }

  /** Grants {@code rights} to the owner, one named user and the mask, and none to anyone else. */
  private void writeAcl(String path, String name, int rights) throws IOException {
    ByteBuffer acl = ByteBuffer.allocate(44).order(ByteOrder.LITTLE_ENDIAN).putInt(2);
    for (int tag : new int[] {0x01, 0x02, 0x04, 0x10, 0x20}) {
      acl.putShort((short) tag).putShort((short) (tag == 0x04 || tag == 0x20 ? 0 : rights));
      acl.putInt(tag == 0x02 ? 4243 : -1);
    }
    try (Descriptor entry =
        Descriptor.openPath(root.resolve(path).toString(), Descriptor.READ_FLAGS)) {
      LinuxAccess.writeAcl(entry, name, acl.array());
    }
  }

  private List<Object> readAccess(String path) throws IOException {
    Path entry = root.resolve(path);
    return List.of(
        Files.readAttributes(entry, "unix:gid,mode"),
        Arrays.toString(LinuxAccess.readAcl(entry.toString(), LinuxAccess.ACCESS_ACL)),
        Arrays.toString(LinuxAccess.readAcl(entry.toString(), LinuxAccess.DEFAULT_ACL)));
  }
}
