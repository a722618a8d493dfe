package no.flette.testkit.fuzz;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import no.flette.cli.home.DeviceSettings;
import no.flette.cli.home.Home;
import no.flette.cli.home.NodeKind;
import no.flette.cli.home.ServerSettings;
import no.flette.device.filter.PathFilter;
import no.flette.device.filter.Selection;
import no.flette.platform.fs.FileSystems;
import no.flette.platform.net.Address;
import no.flette.platform.net.BandwidthLimit;
import no.flette.simulation.fuzz.Fuzzer;
import no.flette.simulation.fuzz.Mutator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SettingsFuzzTest {
  @TempDir Path directory;

  @Test
  void fuzzDeviceConfiguration() throws IOException {
    fuzzConfiguration(
        NodeKind.DEVICE,
        "version = 1\nfolder.a = \"files/\u00d8\" # note\r\nexclude.a = x | y/z\ninclude.a = y\nupload_limit = 10 Mbit/s\nlockless_types = .psd | *.kra\nmetrics_listen = 9740\n",
        _ -> applySettings(DeviceSettings.readSettings(new Home(directory))));
  }

  @Test
  void fuzzServerConfiguration() throws IOException {
    Home home = new Home(directory);
    new ServerSettings(new Address("127.0.0.1", 7000), Duration.ofMinutes(90)).writeSettings(home);
    fuzzConfiguration(
        NodeKind.SERVER,
        Files.readString(home.getConfigFile(NodeKind.SERVER)).replaceAll("(?m)^#.*\n", ""),
        _ -> ServerSettings.readSettings(home));
  }

  private void fuzzConfiguration(NodeKind kind, String sample, Fuzzer.Target reader)
      throws IOException {
    Fuzzer.fuzzDecoder(
        List.of(sample.getBytes(UTF_8)),
        Mutator::mutateBytes,
        bytes -> {
          Files.write(new Home(directory).getConfigFile(kind), bytes);
          reader.decodeInput(bytes);
        });
  }

  /** Passes accepted values to their consumers, which must not throw an unchecked exception. */
  private static void applySettings(DeviceSettings settings) throws IOException {
    for (Path root : settings.rootsByFolderName().values()) {
      var _ = FileSystems.openRoot(root);
    }
    var _ = new BandwidthLimit(settings.uploadBytesPerSecond());
    for (String path : List.of("x", "y/z/a.PSD", "\u0130")) {
      settings.locklessTypes().matchesPath(path);
      for (Selection selection : settings.selectionsByFolderName().values()) {
        PathFilter.DEFAULT.withSelection(selection).classifyPath(path, false);
      }
    }
  }
}
