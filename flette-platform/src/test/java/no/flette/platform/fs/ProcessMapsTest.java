package no.flette.platform.fs;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.nio.channels.FileChannel;
import java.nio.channels.FileChannel.MapMode;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

@EnabledOnOs(OS.LINUX)
class ProcessMapsTest {
  @Test
  void queryAndTextListOnlySharedWritableMappings(@TempDir Path temporaryDirectory)
      throws IOException {
    Path directory = temporaryDirectory.toRealPath();
    String processId = Long.toString(ProcessHandle.current().pid());
    try (Arena arena = Arena.ofConfined()) {
      String firstPath = mapFile(directory.resolve("first model.db"), MapMode.READ_WRITE, arena);
      mapFile(directory.resolve("read-only"), MapMode.READ_ONLY, arena);
      mapFile(directory.resolve("private"), MapMode.PRIVATE, arena);
      String secondPath = mapFile(directory.resolve("second"), MapMode.READ_WRITE, arena);

      assertThat(List.of(ProcessMaps.listPaths(processId), ProcessMaps.parsePaths(processId)))
          .allSatisfy(paths ->
              assertThat(paths)
                  .filteredOn(path -> path.startsWith(directory + "/"))
                  .containsExactlyInAnyOrder(firstPath, secondPath));
    }
  }

  private static String mapFile(Path file, MapMode mode, Arena arena) throws IOException {
    Files.write(file, new byte[1]);
    try (var channel = FileChannel.open(file, StandardOpenOption.READ, StandardOpenOption.WRITE)) {
      channel.map(mode, 0, 1, arena);
    }
    return file.toString();
  }
}
