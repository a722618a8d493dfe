package no.flette.cli.home;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import no.flette.device.filter.Selection;
import no.flette.device.filter.SelectionSetting;
import no.flette.platform.fs.FileSystems;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class DeviceSettingsTest {
  private Home home;

  @BeforeEach
  void createHome(@TempDir Path directory) throws IOException {
    home = new Home(Files.createDirectory(directory.toRealPath().resolve("d000")));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "version = 1\nfolder.Blåbær = mine filer/Ø\n",
        "\uFEFFversion = 1\r\n\r\n# comment\r\nfolder.Blåbær = mine filer/Ø\r\n",
        "  VERSION=1\r\tFolder.Bla\u030Abær\t=  \"mine filer/Ø\"  ",
        "version\u00A0=\u00A01  # checked\nfolder.Blåbær = \"mine filer/Ø\" # moved\n",
        "folder.Blåbær = ./mine filer/Ø/\nversion = 1",
        "version = 1\nfolder.Blåbær = 'mine filer/Ø'",
        "version = 1\n\ufefffolder.Blåbær = \u200e“mine filer/Ø”",
      })
  void readsEquivalentSpellings(String text) throws IOException {
    assertThat(readSettings(text).rootsByFolderName())
        .isEqualTo(Map.of("Blåbær", home.directory().resolve("mine filer/Ø")));
  }

  @ParameterizedTest
  @CsvSource({"'\"Disk #B/a\"', Disk #B/a", "Disk #2/a, Disk #2/a", "device.conf/a, device.conf/a"})
  void acceptsUnavailableRoot(String value, String expectedPath) throws IOException {
    assertThat(readSettings("version = 1\nfolder.a = " + value).rootsByFolderName())
        .isEqualTo(Map.of("a", home.directory().resolve(expectedPath)));
  }

  @ParameterizedTest
  @ValueSource(strings = {"~/x y", "$HOME/x y", "\"${HOME}/x y\"", "'~/x y'"})
  void expandsTheHomeDirectory(String value) throws IOException {
    assertThat(readSettings("version = 1\nfolder.a = " + value).rootsByFolderName())
        .isEqualTo(
            Map.of(
                "a",
                FileSystems.canonicalizePath(Path.of(System.getProperty("user.home"), "x y"))));
  }

  @Test
  void keepsAWorkingCopyAtTheLiteralPath() throws IOException {
    Path root = home.directory().resolve("$HOME/x");
    Files.createDirectories(root.resolve(".flette"));

    assertThat(readSettings("version = 1\nfolder.a = $HOME/x").rootsByFolderName())
        .isEqualTo(Map.of("a", root));
  }

  @Test
  void followedRenameOverwritesNoSelectionOfTheUser() throws IOException {
    String prefix = "version = 1\nfolder.a = files\nexclude.a = ";
    SelectionSetting.Writer writer =
        readSettings(prefix + "Old").toDeviceConfig(home, () -> {}).selectionWriter();
    for (String path : List.of("New", "Newer")) {
      writer.writeSelection("a", new Selection(List.of(), List.of(path)));
      assertThat(home.getConfigFile(NodeKind.DEVICE)).content().contains(path);
    }

    readSettings(prefix + "Chosen");
    writer.writeSelection("a", new Selection(List.of(), List.of("Newest")));

    assertThat(home.getConfigFile(NodeKind.DEVICE)).hasContent(prefix + "Chosen");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          version = 1;fodler.a = x                | device.conf:2: unknown key 'fodler.a'
          version = 1;folder = x                  | device.conf:2: unknown key 'folder'
          verison = 1                             | device.conf:1: unknown key 'verison'
          version = 2;future = x                  | version '2' is not supported, expected 1
          folder.a = x                            | the key 'version' is missing
          version = 1;folder.a x                  | device.conf:2: expected 'key = value'
          version = 1;folder.a =                  | the key 'folder.a' has no value
          version = 1;folder.a = x #note          | a comment needs a space after its '#'
          version = 1;folder.a = x;folder.a = y   | 'folder.a' is already set in line 2
          version = 1;folder.a = x;folder.b = x/y | folder roots must not be equal or nested
          version = 1;folder.a = x/y;folder.b = x | folder roots must not be equal or nested
          version = 1;folder.a = ..               | overlaps the device's private directory
          version = 1;folder.a = $DATA/x          | starts with a variable
          version = 1;folder.a = file:///data/x   | a URL scheme
          version = 1;upload\u200b_limit = 1      | unknown key 'upload<U+200B>_limit'
          version = 1;lockless_types = a/*.psd    | expected extensions such as
          version = 1;exclude.a = x               | no key 'folder.a'
          version = 1;folder.a = x;include.a = .. | include.a: invalid path '..'
          version = 1;upload_limit = 10 MB/s      | expected a rate in kbit/s, Mbit/s or Gbit/s
          version = 1;download_limit = 8 kbit/s   | below the minimum of 256 kbit/s
          version = 1;folder.a = state/x          | overlaps the device's private directory
          """)
  void namesTheCauseOfAnError(String lines, String expectedMessage) {
    assertThatIOException()
        .isThrownBy(() -> readSettings(lines.replace(';', '\n')))
        .withMessageContaining(expectedMessage);
  }

  /** A reload restarts the node until the settings that it reads equal the running ones. */
  @Test
  void readsEqualSettingsFromAnUnchangedFile() throws IOException {
    String text =
        """
        version = 1
        folder.a = x
        include.a = plans
        exclude.a = plans/old
        upload_limit = 10 Mbit/s
        download_limit = 20 Mbit/s
        """;
    assertThat(readSettings(text)).isEqualTo(readSettings(text));
  }

  @Test
  void rejectsRootsThatAreNestedThroughASymbolicLink() throws IOException {
    Files.createSymbolicLink(
        home.directory().resolve("link"), Files.createDirectory(home.directory().resolve("x")));
    assertThatIOException()
        .isThrownBy(() -> readSettings("version = 1\nfolder.a = x\nfolder.b = link/y"))
        .withMessageContaining("nested");
  }

  @Test
  void readsSelectionsAndRatesAsTyped() throws IOException {
    DeviceSettings settings =
        readSettings("version = 1\nfolder.a = x\nexclude.a = /Arkiv/ | \"Bygg A\\Skann, 2019\"\n");
    assertThat(settings.selectionsByFolderName())
        .isEqualTo(Map.of("a", new Selection(List.of(), List.of("arkiv", "bygg a/skann, 2019"))));
    assertThat(Rates.parseBytesPerSecond("2,5 Mbit/s")).isEqualTo(312_500);
  }

  @Test
  void rejectsAnotherEncoding() throws IOException {
    Files.writeString(
        home.getConfigFile(NodeKind.DEVICE), "version = 1\nfolder.å = x\n", ISO_8859_1);
    assertThatIOException()
        .isThrownBy(() -> DeviceSettings.readSettings(home))
        .withMessageContaining("save it as UTF-8");
  }

  @Test
  void followsAMovedHome() throws IOException {
    DeviceSettings.createSettings(home, List.of("a # 2"));
    Home moved = new Home(Files.move(home.directory(), home.directory().resolveSibling("moved")));
    assertThat(DeviceSettings.readSettings(moved).rootsByFolderName())
        .isEqualTo(Map.of("a # 2", moved.getDefaultFolderRoot("a # 2")));
  }

  @Test
  void readsLocklessTypesAsTyped() throws IOException {
    assertThat(
            readSettings("version = 1\nlockless_types = .psd | *.kra, xcf\n")
                .locklessTypes()
                .extensions())
        .containsExactly(".psd", ".kra", ".xcf");
    assertThat(readSettings("version = 1\nlockless_types = none\n").locklessTypes().extensions())
        .isEmpty();
  }

  private DeviceSettings readSettings(String text) throws IOException {
    Files.writeString(home.getConfigFile(NodeKind.DEVICE), text);
    return DeviceSettings.readSettings(home);
  }
}
