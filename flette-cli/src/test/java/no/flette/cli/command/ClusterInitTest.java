package no.flette.cli.command;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.util.List;
import no.flette.cli.home.DeviceSettings;
import no.flette.cli.home.Home;
import no.flette.cli.home.ServerSettings;
import no.flette.grid.trust.FolderAccess;
import no.flette.grid.trust.Identity;
import no.flette.grid.trust.Membership;
import no.flette.grid.trust.MembershipStore;
import no.flette.platform.fs.FileSystem;
import no.flette.platform.fs.FileSystems;
import no.flette.platform.net.Address;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ClusterInitTest {
  @TempDir Path directory;
  private final StringWriter errorOutput = new StringWriter();

  @Test
  void distributesHostsPortsAndFolders() throws IOException {
    assertThat(
            runInit(
                "--servers 11 --devices 3 --folders a,b,Ærø --folders-per-device 2 --base-port 7000"
                    + " --server-sites east,west,north"
                    + " --server-hosts one.example,127.0.0.1 --retention 10s --repair-after 90m"))
        .isZero();

    Home device = new Home(directory.resolve("devices/d002"));
    FileSystem deviceFiles = FileSystems.openRoot(device.directory());
    Membership membership = MembershipStore.loadMembership(deviceFiles);
    assertThat(DeviceSettings.readSettings(device).rootsByFolderName())
        .containsOnlyKeys("Ærø", "a");
    assertThat(membership.listFolders(Identity.loadIdentity(deviceFiles)))
        .allMatch(folder -> folder.retention().equals(Duration.ofSeconds(10)))
        .extracting(FolderAccess::name)
        .containsExactlyInAnyOrder("Ærø", "a");
    assertThat(membership.findServer(10).orElseThrow().site()).isEqualTo("west");
    assertThat(membership.findServer(10).orElseThrow().address())
        .isEqualTo(new Address("one.example", 7010));
    assertThat(ServerSettings.readSettings(new Home(directory.resolve("servers/s010"))))
        .isEqualTo(new ServerSettings(new Address("0.0.0.0", 7010), Duration.ofMinutes(90)));
    assertThat(
            ServerSettings.readSettings(new Home(directory.resolve("servers/s001")))
                .listenAddress())
        .isEqualTo(new Address("127.0.0.1", 7001));
  }

  @Test
  void expandsALeadingTildeInAPath() {
    Path expected = Path.of(System.getProperty("user.home"), "missing-flette-home");
    PrintWriter output = new PrintWriter(errorOutput, true);
    assertThat(
            FletteCommand.executeCommand(
                output, output, "status", "--home", "~/missing-flette-home"))
        .isNotZero();
    assertThat(errorOutput.toString()).contains(expected.toString());
  }

  @Test
  void protectsPrivateKeysAndNeverOverwritesThem() throws IOException {
    assertThat(runInit("--devices 1")).isZero();
    for (String key :
        List.of("admin/administrator-key", "servers/s000/identity", "devices/d000/identity")) {
      assertThat(Files.getPosixFilePermissions(directory.resolve(key)))
          .isEqualTo(PosixFilePermissions.fromString("rw-------"));
    }
    byte[] key = Files.readAllBytes(directory.resolve("admin/administrator-key"));

    assertThat(runInit("--devices 1")).isEqualTo(1);

    assertThat(errorOutput.toString()).contains("is not empty");
    assertThat(directory.resolve("admin/administrator-key")).hasBinaryContent(key);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          --servers 9                | --servers must be from 10 to 255, found 9
          --folders a,A              | must differ in more than letter case
          --folders ../a             | folder name '../a'
          --folders a=b              | must not contain '='
          --folders-per-device 2     | --folders-per-device must be from 1 to 1, found 2
          --base-port 65530          | --base-port must be from 1 to 65524
          --server-hosts abc:80      | without ports
          --server-sites a/b         | site name 'a/b'
          --server-sites a,A         | must differ in more than letter case
          --retention 30             | is not a duration
          --repair-after 99999999d   | is not a duration
          --sevrers 12               | --servers
          """)
  void rejectsInvalidOptionsBeforeWritingAnything(String options, String expectedMessage) {
    assertThat(runInit(options)).isEqualTo(2);
    assertThat(errorOutput.toString()).contains(expectedMessage);
    assertThat(directory).isEmptyDirectory();
  }

  private int runInit(String options) {
    String[] arguments = ("cluster init DIR " + options).split(" ");
    arguments[2] = directory.toString();
    return FletteCommand.executeCommand(
        new PrintWriter(new StringWriter()), new PrintWriter(errorOutput), arguments);
  }
}
