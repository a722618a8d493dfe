package no.flette.platform.fs;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

@EnabledOnOs(OS.LINUX)
class LinuxDescriptorsTest {
  @ParameterizedTest
  @CsvSource({
    "1001, 1000, 644, false",
    "1001, 1000, 664, true",
    "1001, 1001, 600, true",
    "200001, 1000, 646, true",
    "0, 1000, 666, false",
    "65534, 1000, 666, false"
  })
  void onlyLoginUsersWithWriteAccessCount(
      int userId, int ownerId, String octalMode, boolean expected) {
    assertThat(
            LinuxDescriptors.isWritableByAny(
                Set.of(userId), ownerId, Integer.parseInt(octalMode, 8)))
        .isEqualTo(expected);
  }

  @Test
  void listsEveryUserButTheCurrentOne(@TempDir Path directory) throws IOException {
    int userId = (int) Files.getAttribute(directory, "unix:uid");
    int initUserId = (int) Files.getAttribute(Path.of("/proc/1"), "unix:uid");

    Set<Integer> otherUserIds = LinuxDescriptors.listOtherUsers();

    assertThat(otherUserIds).doesNotContain(userId);
    assertThat(otherUserIds.contains(initUserId)).isEqualTo(initUserId != userId);
  }

  @Test
  void renamedFileIsListedUntilItsClose(@TempDir Path directory) throws IOException {
    Path root = directory.toRealPath();
    FileSystem fileSystem = FileSystems.openRoot(root);
    List<String> paths = List.of("plan", "displaced");
    try (var _ = Files.newOutputStream(root.resolve("plan"))) {
      fileSystem.renamePath("plan", "displaced");
      assertThat(LinuxDescriptors.listFilesBelow(root.toString())).containsExactly("displaced");
      assertThat(fileSystem.selectClosedFiles(paths)).isEmpty();
    }

    assertThat(LinuxDescriptors.listFilesBelow(root.toString())).isEmpty();
    assertThat(fileSystem.selectClosedFiles(paths)).containsExactly("displaced");
  }
}
