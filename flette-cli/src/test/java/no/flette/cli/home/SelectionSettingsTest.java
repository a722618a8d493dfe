package no.flette.cli.home;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import no.flette.device.filter.Selection;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SelectionSettingsTest {
  private static final String TYPED_LINES =
      "version = 1\nfolder.a = folders/a # relative\nexclude.a = Arkiv\n";

  @TempDir Path directory;
  private Home home;

  @BeforeEach
  void createHome() throws IOException {
    home = new Home(directory);
    Files.writeString(home.getConfigFile(NodeKind.DEVICE), TYPED_LINES);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"Bygg A", "Bygg A \"Havna\"", "a|b", "a\\b", " a ", "a\nb", "<U+0022>", "a # b"})
  void storesAFollowedNameAndKeepsTheOtherLines(String name) throws IOException {
    Selection selection = new Selection(List.of(name), List.of("Arkiv"));

    DeviceSettings.readSettings(home)
        .toDeviceConfig(home, () -> {})
        .selectionWriter()
        .writeSelection("a", selection);

    assertThat(
            DeviceSettings.readSettings(home).selectionsByFolderName().get("a").getIncludedPaths())
        .containsExactly(name);
    assertThat(home.getConfigFile(NodeKind.DEVICE)).content().startsWith(TYPED_LINES);
  }
}
