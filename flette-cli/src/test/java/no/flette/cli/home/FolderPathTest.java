package no.flette.cli.home;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import no.flette.device.filter.LocklessTypes;
import no.flette.platform.net.BandwidthLimit;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class FolderPathTest {
  private Path directory;
  private DeviceSettings settings;

  @BeforeEach
  void createFolder(@TempDir Path temporaryDirectory) throws IOException {
    directory = temporaryDirectory.toRealPath();
    Path root = directory.resolve("root");
    Files.createFile(Files.createDirectories(root.resolve("docs")).resolve("plan.txt"));
    Files.createSymbolicLink(directory.resolve("alias"), root);
    Files.createSymbolicLink(root.resolve("link"), directory);
    settings =
        new DeviceSettings(
            Map.of("a", root),
            Map.of(),
            Map.of(),
            LocklessTypes.DEFAULT,
            BandwidthLimit.UNLIMITED_RATE,
            BandwidthLimit.UNLIMITED_RATE,
            null);
  }

  @ParameterizedTest
  @CsvSource({
    "root/docs, plan.txt, docs/plan.txt",
    "root/docs, ../docs/./plan.txt, docs/plan.txt",
    "root/docs, a/docs/plan.txt, docs/plan.txt",
    "root/docs, deleted.txt, docs/deleted.txt",
    "., a/docs/deleted.txt, docs/deleted.txt",
    "., alias/docs/plan.txt, docs/plan.txt",
    "., a/link, link",
    "., a/bla\u030A, blå",
    "., a, ''",
  })
  void resolvesRelativeArguments(String currentDirectory, String argument, String expectedPath)
      throws IOException {
    assertThat(parseArgument(currentDirectory, argument))
        .isEqualTo(new FolderPath("a", expectedPath));
  }

  @Test
  void resolvesAnAbsoluteArgument() throws IOException {
    assertThat(parseArgument(".", directory + "/root/docs/plan.txt"))
        .isEqualTo(new FolderPath("a", "docs/plan.txt"));
  }

  @ParameterizedTest
  @CsvSource({"b/plan.txt", "a/../outside.txt", "a/link/outside.txt"})
  void rejectsAPathOutsideEveryFolder(String argument) {
    assertThatIOException()
        .isThrownBy(() -> parseArgument(".", argument))
        .withMessageContaining("is in none of the device's folders");
  }

  private FolderPath parseArgument(String currentDirectory, String argument) throws IOException {
    return FolderPath.resolveArgument(
        settings, List.of(directory.resolve(currentDirectory)), Path.of(argument));
  }
}
