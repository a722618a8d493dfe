package no.flette.cli.command;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.stream.Stream;
import no.flette.cli.cluster.ClusterInitializer;
import no.flette.cli.cluster.ClusterLayout;
import no.flette.cli.cluster.ClusterSpec;
import no.flette.cli.home.Json;
import no.flette.cli.setup.MembershipListing;
import no.flette.core.Hash;
import no.flette.grid.format.Envelope;
import no.flette.grid.proto.MembershipProto;
import no.flette.grid.trust.Membership;
import no.flette.grid.trust.MembershipStore;
import no.flette.platform.fs.FileSystems;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The administrative commands on a grid of 11 servers, none of which is running. */
class AdminCommandTest {
  private static final List<String> KEY_HOME_FILES =
      List.of("administrator-key", "identity", "membership");

  @TempDir static Path grids;
  @TempDir Path directory;
  private StringWriter output;

  @BeforeAll
  static void createGrids() throws IOException {
    for (String name : List.of("admin", "other")) {
      ClusterInitializer.createCluster(
          new ClusterLayout(grids.resolve(name)), ClusterSpec.createLocal(11, 2, List.of("a")));
    }
  }

  @BeforeEach
  void copyAdministratorHomes() throws IOException {
    for (String name : List.of("admin", "other")) {
      Path home = Files.createDirectory(directory.resolve(name));
      for (String file : KEY_HOME_FILES) {
        Files.copy(grids.resolve(name).resolve("admin").resolve(file), home.resolve(file));
      }
    }
    Files.copy(directory.resolve("admin/membership"), directory.resolve("invitation"));
  }

  @Test
  void changesNothingWithoutAServerUnlessToldTo() throws IOException {
    Hash digest = loadMembership("admin").getDigest();

    assertThat(runAdmin("revoke d001")).isEqualTo(1);
    assertThat(output.toString())
        .contains("no server was reached (11 tried", "nothing was changed");
    assertThat(loadMembership("admin").getDigest()).isEqualTo(digest);

    assertThat(runAdmin("revoke d001 --offline")).isZero();
    assertThat(output.toString()).contains("not in effect");
    assertThat(loadMembership("admin").findDevice("d001").orElseThrow().isRevoked()).isTrue();
    assertThat(runAdmin("publish")).isEqualTo(1);
  }

  @Test
  void reducesTheRetentionAfterADayUnlessForced() throws IOException {
    assertThat(runAdmin("set-retention a 1M --offline")).isEqualTo(2);
    assertThat(output.toString()).contains("'1M' is ambiguous");

    assertThat(runAdmin("set-retention a 1m --offline")).isZero();
    assertThat(output.toString()).contains("has retention 30d", "becomes 1m at", "--force");
    assertThat(runAdmin("set-retention a 2m --offline")).isZero();
    assertThat(getRetentionAfterHours(23)).hasDays(30);
    assertThat(getRetentionAfterHours(25)).hasMinutes(2);

    assertThat(runAdmin("set-retention a 30d --offline")).isZero();
    assertThat(getRetentionAfterHours(25)).hasDays(30);

    assertThat(runAdmin("set-retention a 1m --offline")).isZero();
    assertThat(runAdmin("set-retention a 1m --force --offline")).isZero();
    assertThat(getRetentionAfterHours(0)).hasMinutes(1);
  }

  private Duration getRetentionAfterHours(int hourCount) throws IOException {
    return loadMembership("admin")
        .listFolders()
        .getFirst()
        .getRetention(System.currentTimeMillis() + Duration.ofHours(hourCount).toMillis());
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "create-folder b Ærø --retention 7d",
        "set-retention a 90d",
        "set-retention a 1d",
        "set-retention a 1d --force",
        "share a d000 d001 --read-only",
        "unshare a d000 d001",
        "revoke d000 d000",
        "drain 3",
        "remove-server 3 --force",
        "set-address 3 127.0.0.1:1",
        "approve @device/enrollment-request --trust-channel --share a",
        "approve @server/enrollment-request --trust-channel",
        "approve @server/enrollment-request --trust-channel --replace 3"
      })
  void signsNothingWhenRepeated(String command) throws IOException {
    assertThat(runCommand("device init --home @device --invitation @invitation --name pc"))
        .isZero();
    assertThat(
            runCommand("server init --home @server --invitation @invitation --address 127.0.0.1:1"))
        .isZero();
    Hash original = loadMembership("admin").getDigest();

    assertThat(runAdmin(command + " --offline")).as(output::toString).isZero();
    Hash changed = loadMembership("admin").getDigest();
    assertThat(runAdmin(command + " --offline")).as(output::toString).isZero();

    assertThat(loadMembership("admin").getDigest()).isEqualTo(changed).isNotEqualTo(original);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          share a d000 d999 --read-only       | no device is named 'd999'
          share b d000                        | no folder is named 'b'
          create-folder c A                   | already exists
          create-folder a=b                   | must not contain '='
          drain 1 2                           | 9 active servers would remain
          drain 11                            | no server has number 11
          remove-server 1 2 --force           | 9 active servers would remain
          approve @invitation --trust-channel | must start with 'flette-request:'
          """)
  void refusesAWrongChangeAsAWhole(String command, String expectedMessage) throws IOException {
    Hash digest = loadMembership("admin").getDigest();

    assertThat(runAdmin(command + " --offline")).isEqualTo(1);

    assertThat(output.toString()).contains(expectedMessage);
    assertThat(loadMembership("admin").getDigest()).isEqualTo(digest);
  }

  @Test
  void acceptsACodeAndARequestAsPeopleCopyThem() throws IOException {
    InitCommands.InitResult result = initDevice("device", "invitation");
    assertThat(initDevice("device", "invitation")).isEqualTo(result);
    Files.writeString(directory.resolve("request"), "\uFEFF\r\n  " + result.request() + " \r\n");
    String typedCode = result.code().toLowerCase(Locale.ROOT).replace("-", "").replace('0', 'o');

    assertThat(runAdmin("approve @request --offline")).isEqualTo(2);
    assertThat(runAdmin("approve @request --offline --code " + typedCode)).isZero();
    assertThat(loadMembership("admin").findDevice("bærbar-1")).isPresent();
  }

  @Test
  void refusesTheCodeOfADeviceWithAnotherGridsInvitation() throws IOException {
    String code = initDevice("device", "other/membership").code();

    assertThat(runAdmin("approve @device/enrollment-request --offline --code " + code))
        .isEqualTo(1);
    assertThat(output.toString()).contains("no --code matches");
    assertThat(runCommand("device init --home @device --invitation @invitation --name pc"))
        .isEqualTo(1);
    assertThat(output.toString()).contains("another administrator key");
  }

  @Test
  void refusesAnInvitationWithAStatementOfAnotherKey() throws IOException {
    Envelope envelope = new Envelope("membership", 1, 1 << 20);
    MembershipProto mixed =
        envelope
            .unwrapMessage(loadMembership("admin").toBytes(), MembershipProto.parser())
            .toBuilder()
            .addAllStatements(loadMembership("other").listStatements())
            .build();
    Files.write(directory.resolve("invitation"), envelope.wrapMessage(mixed));

    assertThat(runCommand("device init --home @device --invitation @invitation --name pc"))
        .isEqualTo(1);
    assertThat(output.toString()).contains("is not a valid invitation");
  }

  @Test
  void recoversTheKeyOnlyWithItsPassphrase() throws IOException {
    Files.writeString(directory.resolve("short"), "fjord\n");
    Files.writeString(directory.resolve("composed"), "blåbær på fjellet\n");
    Files.writeString(directory.resolve("decomposed"), "\uFEFFbla\u030Abær pa\u030A fjellet\r\n");

    assertThat(runAdmin("backup @backup --passphrase-file @short")).isEqualTo(1);
    assertThat(runAdmin("backup @backup --passphrase-file @composed")).isZero();
    assertThat(runAdmin("backup @backup --passphrase-file @composed")).isEqualTo(1);
    assertThat(runCommand("admin recover @backup --passphrase-file @short --home @new"))
        .isEqualTo(1);
    assertThat(output.toString()).contains("does not decrypt");
    assertThat(runCommand("admin recover @backup --passphrase-file @decomposed --home @new"))
        .isZero();

    for (String name : KEY_HOME_FILES) {
      assertThat(directory.resolve("new").resolve(name))
          .hasSameBinaryContentAs(directory.resolve("admin").resolve(name));
    }
  }

  @Test
  void inviteReplacesOnlyAnInvitation() throws IOException {
    Path keyFile = directory.resolve("admin/administrator-key");

    assertThat(runAdmin("invite @admin/administrator-key")).isEqualTo(1);
    assertThat(output.toString()).contains("administrator-key exists and is no invitation");
    assertThat(keyFile).hasSameBinaryContentAs(grids.resolve("admin/admin/administrator-key"));

    Files.createFile(directory.resolve("empty"));
    assertThat(runAdmin("invite @empty")).isZero();
    assertThat(runAdmin("invite @invitation")).isZero();
  }

  @Test
  void homeFromABackupWithoutServersIsNoNewGrid() throws IOException {
    Files.writeString(directory.resolve("passphrase"), "blåbær på fjellet\n");
    assertThat(runCommand("admin init --home @first")).isZero();
    assertThat(runCommand("admin backup @backup --passphrase-file @passphrase --home @first"))
        .isZero();
    assertThat(runCommand("admin create-folder Projects --home @first")).isZero();
    assertThat(runCommand("admin recover @backup --passphrase-file @passphrase --home @second"))
        .isZero();

    assertThat(runCommand("admin create-folder Projects --home @second")).isEqualTo(1);
    assertThat(output.toString()).contains("--merge");
    assertThat(loadMembership("second").listFolders()).isEmpty();
  }

  @Test
  void mergeAdoptsNoOfflineChangeOfAnotherHome() throws IOException {
    Path second = Files.createDirectory(directory.resolve("second"));
    for (String file : KEY_HOME_FILES) {
      Files.copy(directory.resolve("admin").resolve(file), second.resolve(file));
    }
    assertThat(runCommand("admin create-folder b --offline --home @second")).isZero();
    Hash digest = loadMembership("admin").getDigest();

    assertThat(runAdmin("publish --merge @second/membership")).isEqualTo(1);

    assertThat(loadMembership("admin").getDigest()).isEqualTo(digest);
  }

  @Test
  void listsTheMembershipAsJson() throws IOException {
    assertThat(runAdmin("share a d001 --read-only --offline")).isZero();
    assertThat(runAdmin("list --json")).isZero();

    String json = output.toString().substring(output.toString().indexOf('{'));
    MembershipListing listing = Json.parseValue(json, MembershipListing.class);
    assertThat(listing.servers()).hasSize(11).noneMatch(MembershipListing.Server::isReached);
    assertThat(listing.folders().getFirst().readWrite()).containsExactly("d000");
    assertThat(listing.folders().getFirst().readOnly()).containsExactly("d001");
  }

  @Test
  void completesEveryCommand() {
    assertThat(runCommand("completion")).isZero();
    assertThat(output.toString()).contains("create-folder", "--invitation", "--until");
  }

  private InitCommands.InitResult initDevice(String home, String invitation) throws IOException {
    assertThat(
            runCommand(
                "device init --json --name bærbar-1 --home @%s --invitation @%s"
                    .formatted(home, invitation)))
        .isZero();
    return Json.parseValue(output.toString(), InitCommands.InitResult.class);
  }

  private Membership loadMembership(String home) throws IOException {
    return MembershipStore.loadMembership(FileSystems.openRoot(directory.resolve(home)));
  }

  private int runAdmin(String command) {
    return runCommand("admin " + command + " --home @admin");
  }

  /** Runs {@code command}, in which '@' stands for the test's directory. */
  @ParameterizedTest
  @CsvSource({
    "--address 127.0.0.1:1, false",
    "--address 127.0.0.1:2, true",
    "--address 127.0.0.1:1 --listen 127.0.0.1:2, true",
    "--address 127.0.0.1:2 --listen 127.0.0.1:1, false"
  })
  void repeatedServerInitNamesTheListenAddressThatItKeeps(
      String options, boolean isWarningExpected) {
    String command = "server init --home @server --invitation @invitation ";
    assertThat(runCommand(command + "--address 127.0.0.1:1")).isZero();
    assertThat(output.toString()).doesNotContain("warning");

    assertThat(runCommand(command + options)).isZero();

    assertThat(output.toString().contains("keeps listen = 127.0.0.1:1"))
        .as(output::toString)
        .isEqualTo(isWarningExpected);
  }

  private int runCommand(String command) {
    output = new StringWriter();
    PrintWriter writer = new PrintWriter(output, true);
    String[] arguments =
        Stream.of(command.split(" "))
            .map(argument -> argument.replace("@", directory + "/"))
            .toArray(String[]::new);
    return FletteCommand.executeCommand(writer, writer, arguments);
  }
}
