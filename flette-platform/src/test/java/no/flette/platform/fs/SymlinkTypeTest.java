package no.flette.platform.fs;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.DisabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

@DisabledOnOs(OS.WINDOWS)
class SymlinkTypeTest {
  @Test
  void typeDependsOnTheTargetAtTheFinalPath(@TempDir Path directory) throws IOException {
    List<Boolean> directoryFlags = new ArrayList<>();
    NioHost host =
        new MacHost() {
          @Override
          public void createSymlink(Path link, Path target, BooleanSupplier isDirectory) {
            directoryFlags.add(isDirectory.getAsBoolean());
          }
        };
    Files.createDirectories(directory.resolve("site/library"));
    FileSystem fileSystem = new NioFileSystem(directory.toRealPath(), host);

    fileSystem.stageSymlink("staged", "../library", "site/new/link", false);
    fileSystem.stageSymlink("staged", "site", "site/link", false);
    fileSystem.stageSymlink("staged", "not-installed", "site/link", true);

    assertThat(directoryFlags).containsExactly(true, false, true);
  }
}
