package no.flette.platform.fs;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

@EnabledOnOs(OS.LINUX)
class LinuxDescriptorsTest {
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
