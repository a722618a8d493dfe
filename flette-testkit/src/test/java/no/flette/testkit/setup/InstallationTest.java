package no.flette.testkit.setup;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import no.flette.cli.home.Directories;
import no.flette.cli.home.Json;
import no.flette.device.history.HistoryApi;
import no.flette.testkit.process.CommandResult;
import no.flette.testkit.process.TreeSnapshot;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Follows the manual outside the checkout, with each way to install Flette. Needs Chromium, Node.js
 * and {@code npm --prefix flette-cli ci}. As root, it gives each node its own network namespace.
 */
@Tag("long")
class InstallationTest {
  private static final Path CHECKOUT =
      Path.of(System.getProperty("flette.launcher")).getParent().getParent();
  private static final String FOLDER = "Prosjekter";
  private static final String[] DEVICES = {"desk-1", "laptop-1", "laptop-2"};

  private static List<String> releaseFiles;

  @TempDir Path directory;
  private Hosts hosts;
  private ManualGrid grid;

  @BeforeAll
  static void buildRelease(@TempDir Path outputDirectory) throws IOException {
    releaseFiles =
        runProgram(CHECKOUT + "/bin/package", outputDirectory.toString()).lines().toList();
  }

  @Test
  void followsTheManualFromTheDebianPackage() throws IOException {
    Path prefix = directory.resolve("prefix");
    runProgram("dpkg-deb", "--extract", findReleaseFile(".*\\.deb"), prefix.toString());

    requireStartUpCache(prefix.resolve("usr/lib/flette"));
    followManual(prefix.resolve("usr/bin/flette"));
  }

  @Test
  void followsTheManualFromAClone() throws IOException {
    Path clone = directory.resolve("clone");
    runProgram("git", "clone", CHECKOUT.toUri().toString(), clone.toString());

    followManual(clone.resolve("bin/flette"));
  }

  @ParameterizedTest
  @ValueSource(strings = {".*-linux-[^/]*\\.tar\\.gz", ".*-portable\\.tar\\.gz"})
  void passesTheDemoFromAnArchive(String pattern) throws IOException {
    Path root = Files.createDirectory(directory.resolve("installert på Øya"));
    runProgram(
        "tar", "-xzf", findReleaseFile(pattern), "--strip-components=1", "-C", root.toString());

    assertThat(runProgram(root + "/bin/flette", "demo")).contains("Demo passed");
    requireStartUpCache(root);
  }

  @Test
  void sourceArchiveReportsItsCommit() throws IOException {
    String archive = directory.resolve("source.tar").toString();
    runProgram("git", "-C", CHECKOUT.toString(), "archive", "--output", archive, "HEAD");
    runProgram("tar", "-xf", archive, "-C", directory.toString());
    String commit = runProgram("git", "-C", CHECKOUT.toString(), "rev-parse", "HEAD");
    assertThat(
            runProgram(
                "env", "FLETTE_JAVA_OPTS=-XX:AOTMode=off", directory + "/bin/flette", "--version"))
        .endsWith("+" + commit.substring(0, 8) + "\n");
  }

  @Test
  void startUpCacheRunsNoClassOfAReplacedJar() throws IOException {
    runProgram(
        "tar",
        "-xzf",
        findReleaseFile(".*-linux-[^/]*\\.tar\\.gz"),
        "--strip-components=1",
        "-C",
        directory.toString());
    Path jar;
    try (DirectoryStream<Path> jars =
        Files.newDirectoryStream(directory.resolve("lib"), "flette-cli-*")) {
      jar = jars.iterator().next();
    }
    try (FileSystem archive = FileSystems.newFileSystem(jar)) {
      Path classFile = archive.getPath("no/flette/cli/command/FletteCommand.class");
      Files.writeString(
          classFile,
          Files.readString(classFile, ISO_8859_1).replace("Show the version", "Show the release"),
          ISO_8859_1);
    }
    assertThat(runProgram(directory + "/bin/flette", "--help")).contains("Show the release");

    Files.copy(jar, jar.resolveSibling("flette-cli-0.1.0.jar"));
    assertThatThrownBy(() -> runProgram(directory + "/bin/flette", "--help"))
        .hasMessageContaining("several releases");
  }

  private void followManual(Path launcher) throws IOException {
    try (Hosts newHosts = createHosts();
        ManualGrid newGrid = new ManualGrid(launcher, directory.resolve("firm"), newHosts)) {
      hosts = newHosts;
      grid = newGrid;
      grid.createGrid(12);
      Files.writeString(grid.getDirectory().resolve("passphrase"), "fjord lykt sju blyant\n");
      grid.runAdmin("backup", "grid.backup", "--passphrase-file", "passphrase");
      grid.runAdmin("create-folder", FOLDER, "--retention", "90d");
      for (String name : DEVICES) {
        grid.addDevice(name, "--share", FOLDER);
        grid.joinFolder(name, FOLDER);
      }
      for (int index = 0; index < 20; index++) {
        saveFile("desk-1", "sheet-" + index + ".txt", "sheet " + index);
      }
      grid.waitForOutput("flette_", "s0", "metrics");
      resolveConflictInBrowser();
      restoreFile();
      recoverAdministratorKey();
      replaceLostServer();
      drainServer();
      revokeDevice();
    }
  }

  private static Hosts createHosts() throws IOException {
    return System.getProperty("user.name").equals("root")
        ? new NetworkNamespaces()
        : new Hosts.Loopback();
  }

  private void resolveConflictInBrowser() throws IOException {
    grid.runCommand("laptop-1", "pause");
    Files.writeString(getFile("laptop-1", "plan.txt"), "edited on site");
    saveFile("desk-1", "plan.txt", "edited in the office");
    grid.runCommand("laptop-1", "resume");
    grid.syncDevices(DEVICES);
    assertThat(grid.runCommand("laptop-2", "conflicts")).contains("plan.txt", "desk-1", "laptop-1");

    // The page is that of a third device, so the choice must reach both authors.
    List<String> command = new ArrayList<>(hosts.getCommandPrefix("laptop-2"));
    Collections.addAll(
        command,
        "node",
        CHECKOUT + "/flette-cli/src/test/js/resolve-conflict.js",
        grid.runCommand("laptop-2", "ui", "--no-browser").strip(),
        FOLDER + "/plan.txt",
        "laptop-1");
    runProgram(command.toArray(String[]::new));
    assertContentEverywhere("plan.txt", "edited on site");
    assertThat(grid.runCommand("desk-1", "status")).contains("conflicts 0");
  }

  private void restoreFile() throws IOException {
    Files.delete(getFile("desk-1", "sheet-3.txt"));
    grid.syncDevices(DEVICES);
    assertThat(getFile("laptop-2", "sheet-3.txt")).doesNotExist();

    String path = FOLDER + "/sheet-3.txt";
    String version =
        Json.parseValue(
                grid.runCommand("laptop-2", "history", path, "--json"), HistoryApi.History.class)
            .versions()
            .getLast()
            .version();
    grid.runCommand("laptop-2", "restore", path, "--version", version);
    assertContentEverywhere("sheet-3.txt", "sheet 3");
  }

  private void recoverAdministratorKey() throws IOException {
    String listing = grid.runAdmin("list", "--json");
    Directories.deleteRecursively(grid.getHome("admin").directory());

    grid.runAdmin("recover", "grid.backup", "--passphrase-file", "passphrase");
    assertThat(grid.runAdmin("list", "--json")).isEqualTo(listing);
  }

  private void replaceLostServer() throws IOException {
    grid.runCommand(
        "spare", "server", "init", "--invitation=grid.invitation", "--address=127.0.0.1:1");
    assertThat(
            grid.tryRun(
                    "admin",
                    "admin",
                    "approve",
                    "spare/enrollment-request",
                    "--trust-channel",
                    "--replace=4")
                .errorOutput())
        .contains("is running");
    grid.killDaemon("s4");
    saveFile("laptop-1", "during.txt", "saved with a server down");

    grid.addServer("--replace", "4");
    waitForFullRedundancy();
    assertContentEverywhere("during.txt", "saved with a server down");
  }

  private void drainServer() throws IOException {
    assertThat(grid.tryRun("admin", "admin", "remove-server", "7").errorOutput())
        .contains("not drained");
    grid.addServer();
    grid.runAdmin("drain", "7");
    saveFile("laptop-1", "during.txt", "saved during a drain");

    grid.waitForOutput("removed server 7", "admin", "admin", "remove-server", "7");
    grid.killDaemon("s7");
    waitForFullRedundancy();
    assertContentEverywhere("during.txt", "saved during a drain");
  }

  private void revokeDevice() throws IOException {
    grid.runAdmin("revoke", "laptop-2");
    Files.writeString(getFile("laptop-2", "plan.txt"), "refused");
    saveFile("desk-1", "later.txt", "under the new key");
    grid.waitForOutput("is revoked", "laptop-2", "status");

    grid.addDevice("laptop-3", "--share", FOLDER);
    grid.joinFolder("laptop-3", FOLDER);
    grid.syncDevices("laptop-3", "desk-1");
    TreeSnapshot.readTree(getFile("desk-1", "")).verifyTree(getFile("laptop-3", ""));
    assertThat(getFile("laptop-3", "plan.txt")).hasContent("edited on site");
    assertThat(getFile("laptop-2", "later.txt")).doesNotExist();
  }

  private void waitForFullRedundancy() throws IOException {
    grid.waitForOutput("at least 10 of 10", "admin", "grid", "status");
    grid.waitForOutput("Problems: 0. Fewest intact shares: 10", "admin", "grid", "verify");
  }

  private void saveFile(String deviceName, String name, String content) throws IOException {
    Files.writeString(getFile(deviceName, name), content);
    grid.runCommand(
        deviceName, "wait", "--until=acknowledged", "--timeout=" + ManualGrid.TIMEOUT.toSeconds());
  }

  private void assertContentEverywhere(String name, String content) throws IOException {
    grid.syncDevices(DEVICES);
    for (String deviceName : DEVICES) {
      assertThat(getFile(deviceName, name)).hasContent(content);
    }
  }

  private Path getFile(String deviceName, String name) {
    return grid.getRoot(deviceName, FOLDER).resolve(name);
  }

  /** With AOTMode=on the JVM fails instead of ignoring a cache that it cannot use. */
  private static void requireStartUpCache(Path root) throws IOException {
    ProcessBuilder builder = new ProcessBuilder(root + "/bin/flette", "--version");
    try (DirectoryStream<Path> caches = Files.newDirectoryStream(root, "*.aot")) {
      builder.directory(root.toFile());
      builder
          .environment()
          .put(
              "FLETTE_JAVA_OPTS",
              "-XX:AOTMode=on -XX:AOTCache=" + caches.iterator().next().getFileName());
    }
    assertThat(CommandResult.runCommand(builder).requireSuccess())
        .matches("flette [0-9.]+\\+[0-9a-z.]+\n");
  }

  private static String findReleaseFile(String pattern) {
    return releaseFiles.stream().filter(file -> file.matches(pattern)).findFirst().orElseThrow();
  }

  private static String runProgram(String... command) throws IOException {
    return CommandResult.runCommand(new ProcessBuilder(command)).requireSuccess();
  }
}
