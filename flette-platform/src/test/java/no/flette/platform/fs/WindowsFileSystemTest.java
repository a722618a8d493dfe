package no.flette.platform.fs;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.util.List;
import no.flette.core.Permissions;
import no.flette.platform.fs.FileSystem.OpenMode;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@EnabledOnOs(OS.WINDOWS)
class WindowsFileSystemTest extends HostFileSystemContract {
  private static final Permissions READ_ONLY = Permissions.of(Permissions.READ_ONLY);
  private static final int FILE_SHARE_READ = 0x1;

  @Override
  protected boolean hasPosixAttributes() {
    return false;
  }

  @Test
  void changeTimeShowsAWriteThatRestoredTheModificationTime() throws IOException {
    writeFile("file", "a");
    writeFile("other", "a");
    FileStat before = fileSystem.statPath("file");
    waitUntil(() -> System.currentTimeMillis() > before.changeNanos() / 1_000_000 + 50);
    try (FileHandle file = fileSystem.openFile("file", OpenMode.READ_WRITE)) {
      file.writeBytes(0, ByteBuffer.allocate(1));
      file.setAttributes(before.modifiedNanos(), Permissions.DEFAULT);
    }
    FileStat after = fileSystem.statPath("file");
    assertThat(after.modifiedNanos()).isEqualTo(before.modifiedNanos());
    assertThat(after.changeNanos()).isGreaterThan(before.changeNanos());
    assertThat(after.inode())
        .isEqualTo(before.inode())
        .isNotEqualTo(fileSystem.statPath("other").inode());
  }

  @Test
  void readOnlyFilesCanBeStagedReplacedAndDeleted() throws IOException {
    for (String name : List.of("old", "new")) {
      writeFile(name, name);
      try (FileHandle file = fileSystem.openFile(name, OpenMode.READ_WRITE)) {
        file.setAttributes(1_000_000_000, READ_ONLY);
      }
    }
    fileSystem.syncPaths(List.of("new"));
    fileSystem.inheritAccess("new", "old", READ_ONLY);
    fileSystem.replaceFile("new", "old", "displaced");
    fileSystem.deleteFile("displaced");
    assertThat(readFile("old")).isEqualTo("new");
    assertThat(fileSystem.statPath("old").permissions()).isEqualTo(READ_ONLY);
    assertThat(fileSystem.isRenameBlocked("old")).isFalse();
    assertThat(fileSystem.listNames("")).containsExactly("old");
  }

  /** A new change time causes a read, so one per read would never end. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void ownReadsNeitherShowAReadNorKeepChangingTheFile(boolean isReadOnly) throws IOException {
    writeFile("plan", "text");
    Permissions permissions = isReadOnly ? READ_ONLY : Permissions.DEFAULT;
    try (FileHandle file = fileSystem.openFile("plan", OpenMode.READ_WRITE)) {
      file.setAttributes(file.getStat().modifiedNanos(), permissions);
    }
    readFile("plan");
    FileStat stat = fileSystem.statPath("plan");

    assertThat(readFile("plan")).isEqualTo("text");

    assertThat(fileSystem.statPath("plan")).isEqualTo(stat);
    assertThat(stat.permissions()).isEqualTo(permissions);
    assertThat(fileSystem.showsReadOfVersion("plan", stat.modifiedNanos(), stat.modifiedNanos()))
        .isFalse();
  }

  @Test
  void syncNamesOnlyTheFilesThatDenyWriteAccess() throws IOException {
    for (String name : List.of("open", "protected", "plain")) {
      writeFile(name, name);
    }
    Files.setAttribute(root.resolve("protected"), "dos:readonly", true);
    try (var _ = openAsApplication("open", WindowsHandle.GENERIC_WRITE, FILE_SHARE_READ)) {
      assertThat(fileSystem.probeWriters("open")).isEqualTo(WriterState.OPEN);
      assertThatThrownBy(
              () -> fileSystem.syncPaths(List.of("open", "protected", "plain", "missing", "")))
          .isInstanceOfSatisfying(
              PartialSyncException.class,
              partial -> {
                assertThat(partial.getFailures()).containsOnlyKeys("open", "protected");
                assertThat(partial.getFailures().values())
                    .hasOnlyElementsOfType(FlushDeniedException.class);
              });
    }
  }

  @Test
  void viewerBlocksARenameButIsNoWriter() throws IOException {
    writeFile("file", "a");
    try (var _ = openAsApplication("file", WindowsHandle.GENERIC_READ, FILE_SHARE_READ)) {
      assertThat(fileSystem.probeWriters("file")).isEqualTo(WriterState.CLOSED);
      assertThat(fileSystem.isRenameBlocked("file")).isTrue();
    }
  }

  @Test
  void yieldingHandleAllowsAnExclusiveOpenAndNeverReadsASuccessor() throws IOException {
    writeFile("file", "abc");
    byte[] buffer = new byte[4];
    try (FileHandle file = fileSystem.openYielding("file")) {
      assertThat(file.readBytes(1, buffer, 1, 3)).isEqualTo(2);
      assertThat(buffer).containsExactly(0, 'b', 'c', 0);
      openAsApplication("file", WindowsHandle.GENERIC_WRITE, 0).close();
      fileSystem.renamePath("file", "moved");
      writeFile("file", "successor");
      assertThatIOException().isThrownBy(() -> file.readBytes(0, buffer, 0, 1));
      assertThat(file.getStat().size()).isEqualTo(3);
    }
  }

  @Test
  void watcherReportsNewAndRenamedDirectories() throws IOException {
    try (Watcher watcher = startWatcher("")) {
      fileSystem.createDirectory("old");
      waitForEvent(Watcher.Kind.CHANGED, "old");
      watcher.addDirectory("old");
      writeFile("old/file", "a");
      waitForEvent(Watcher.Kind.CHANGED, "old/file");
      fileSystem.renamePath("old", "new");
      waitForEvent(Watcher.Kind.REMOVED, "old");
      waitForEvent(Watcher.Kind.CHANGED, "new");
    }
  }

  private WindowsHandle openAsApplication(String name, long access, int shareMode)
      throws IOException {
    return WindowsHandle.openEntry(root.resolve(name), access, shareMode);
  }
}
