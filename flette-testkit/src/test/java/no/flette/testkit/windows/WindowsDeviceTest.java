package no.flette.testkit.windows;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.classfile.ClassFile;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.PosixFilePermission;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import no.flette.testkit.process.ClusterDevice;
import no.flette.testkit.process.CommandResult;
import no.flette.testkit.process.ProcessCluster;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;

/**
 * A Windows device under Wine with Linux servers and a Linux device. Run by bin/test-windows. Wine
 * reports no changes in directories that Flette has installed, so edits are in the root.
 */
@EnabledIfSystemProperty(named = "flette.wine.drive", matches = ".+")
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
@Timeout(value = 240, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class WindowsDeviceTest {
  private static final Duration TIMEOUT = Duration.ofSeconds(60);
  private static final int MAJOR_VERSION_OFFSET = 6;
  private static final String WINDOWS_HOME = "C:\\cluster\\devices\\d001";
  private static final String WINDOWS_ROOT = WINDOWS_HOME + "\\folders\\a\\";

  private Path drive;
  private ProcessCluster cluster;
  private ClusterDevice linuxDevice;
  private Path linuxRoot;
  private Path windowsRoot;
  private Process daemon;

  @BeforeAll
  void startCluster() throws IOException {
    drive = Path.of(System.getProperty("flette.wine.drive"));
    installApplication();
    cluster = ProcessCluster.createCluster(drive.resolve("cluster"), 10, 2, "a");
    linuxDevice = cluster.getDevice(0);
    linuxRoot = linuxDevice.getRoot("a");
    windowsRoot = cluster.getDevice(1).getRoot("a");
    ProcessCluster.startNodes(cluster.getServers());
    linuxDevice.startDaemon();
    daemon =
        createFletteCommand("device", "run")
            .redirectErrorStream(true)
            .redirectOutput(drive.resolve("daemon.log").toFile())
            .start();
    runFlette("wait", "--until", "synced", "--timeout", "120");
  }

  @AfterAll
  void stopCluster() throws IOException {
    System.out.println(Files.readString(drive.resolve("daemon.log"), StandardCharsets.ISO_8859_1));
    cluster.close();
    assertThat(daemon.isAlive()).as("the Windows daemon is running").isTrue();
  }

  @Test
  void backupCommandHasTheHeapOfItsOptionsFile() throws IOException {
    ProcessBuilder command = createFletteCommand("backup", "--help");
    command.environment().put("FLETTE_JAVA_OPTS", "-XX:+PrintCommandLineFlags");

    assertThat(CommandResult.runCommand(command).requireSuccess())
        .contains("-XX:MaxHeapSize=" + (4L << 30));
  }

  @Test
  void renamedDirectoryArrivesUnderItsNewName() throws IOException {
    Files.createDirectories(linuxRoot.resolve("Project/sub"));
    shareFile("Project/sub/plan.dwg", "plan");
    runOnWindows("cmd", "/c", "move", WINDOWS_ROOT + "Project", WINDOWS_ROOT + "Project 2027");
    awaitContent(linuxRoot.resolve("Project 2027/sub/plan.dwg"), "plan");
    awaitAbsence(linuxRoot.resolve("Project"));
  }

  @Test
  void saveIsPublishedWhileTheDocumentStaysOpen() throws IOException {
    shareFile("open.dwg", "first");
    try (var _ = startApplication(WINDOWS_ROOT + "open.dwg", "second")) {
      awaitContent(linuxRoot.resolve("open.dwg"), "second");
    }
  }

  @Test
  void updateOfAViewedFileIsAnIncomingCopyUntilTheClose() throws IOException {
    shareFile("viewed.pdf", "first");
    try (var _ = startApplication(WINDOWS_ROOT + "viewed.pdf")) {
      Files.writeString(linuxRoot.resolve("viewed.pdf"), "second");
      awaitVersions(windowsRoot, "viewed", "first", "second");
    }
    awaitVersions(windowsRoot, "viewed", "second");
    awaitContent(windowsRoot.resolve("viewed.pdf"), "second");
  }

  @Test
  void readOnlyFileIsPublishedUpdatedAndDeleted() throws IOException {
    Path linuxFile = linuxRoot.resolve("signed.pdf");
    Path windowsFile = windowsRoot.resolve("signed.pdf");
    moveInReadOnlyFile(windowsFile, "first");
    awaitContent(linuxFile, "first");
    assertThat(Files.getPosixFilePermissions(linuxFile))
        .doesNotContain(PosixFilePermission.OWNER_WRITE);

    moveInReadOnlyFile(linuxFile, "second");
    awaitContent(windowsFile, "second");
    assertThat(Files.getPosixFilePermissions(windowsFile))
        .doesNotContain(PosixFilePermission.OWNER_WRITE);

    Files.delete(linuxFile);
    awaitAbsence(windowsFile);
    cluster.waitUntil(
        "the displaced files are deleted",
        TIMEOUT,
        () -> readTexts(windowsRoot.resolve(".flette/files"), "").equals(Optional.of(List.of())));
  }

  @Test
  void conflictIsShownOnBothAndResolvedOnWindows() throws IOException {
    String name = "Čoarvi blåbær.dwg";
    shareFile(name, "first");
    linuxDevice.getClient().setPaused(true);
    try {
      Files.writeString(linuxRoot.resolve(name), "linux");
      Files.writeString(windowsRoot.resolve(name), "windows");
      runFlette("wait", "--until", "acknowledged", "--timeout", "60");
    } finally {
      linuxDevice.getClient().setPaused(false);
    }
    awaitVersions(linuxRoot, "Čoarvi", "linux", "windows");
    awaitVersions(windowsRoot, "Čoarvi", "linux", "windows");

    String typedPath = WINDOWS_ROOT + "ČOARVI BLÅBÆR.DWG";
    runFlette("resolve", typedPath, "--keep", typedPath);
    awaitVersions(linuxRoot, "Čoarvi", "windows");
    awaitContent(linuxRoot.resolve(name), "windows");
  }

  @Test
  void noLibraryIsExtractedToTheTemporaryDirectory() throws IOException {
    shareFile("compressible.txt", "text ".repeat(10_000));
    try (Stream<Path> paths = Files.walk(drive.resolve("users"))) {
      assertThat(paths).noneMatch(path -> path.toString().endsWith(".dll"));
    }
  }

  @Test
  void armJdkIsRefusedWithItsCause() throws IOException {
    ProcessBuilder command = createFletteCommand("status");
    command.environment().put("FLETTE_JAVA_OPTS", "-Dos.arch=aarch64");
    assertThat(CommandResult.runCommand(command).errorOutput()).contains("an x64 JDK");
  }

  /** Wine's CreateSymbolicLinkW succeeds and creates nothing. */
  @Test
  void linkThatCannotBeCreatedBlocksOnlyItself() throws IOException {
    Path link = Files.createSymbolicLink(linuxRoot.resolve("library"), Path.of("."));
    shareFile("after-link.txt", "text");
    cluster.waitUntil(
        "the status names the link",
        TIMEOUT,
        () ->
            CommandResult.runCommand(createFletteCommand("status"))
                .requireSuccess()
                .contains("library"));
    Files.delete(link);
  }

  private void installApplication() throws IOException {
    String classFile = WindowsApplication.class.getName().replace('.', '/') + ".class";
    byte[] bytes = Files.readAllBytes(Path.of("target/test-classes", classFile));
    ByteBuffer.wrap(bytes).putShort(MAJOR_VERSION_OFFSET, (short) ClassFile.JAVA_24_VERSION);
    Path target = drive.resolve("application").resolve(classFile);
    Files.createDirectories(target.getParent());
    Files.write(target, bytes);
  }

  private void shareFile(String path, String text) throws IOException {
    Files.writeString(linuxRoot.resolve(path), text);
    awaitContent(windowsRoot.resolve(path), text);
  }

  /** Wine stores the read-only attribute as the mode. */
  private void moveInReadOnlyFile(Path target, String text) throws IOException {
    Path source = Files.writeString(drive.resolve("read-only"), text);
    Files.setAttribute(source, "unix:mode", 0444);
    Files.move(source, target, StandardCopyOption.ATOMIC_MOVE);
  }

  private void awaitContent(Path file, String text) throws IOException {
    awaitVersions(file.getParent(), file.getFileName().toString(), text);
  }

  private void awaitAbsence(Path path) throws IOException {
    cluster.waitUntil(path + " is absent", TIMEOUT, () -> Files.notExists(path));
  }

  private void awaitVersions(Path directory, String namePrefix, String... sortedTexts)
      throws IOException {
    List<String> expected = List.of(sortedTexts);
    cluster.waitUntil(
        "%s/%s* is %s".formatted(directory, namePrefix, expected),
        TIMEOUT,
        () -> readTexts(directory, namePrefix).equals(Optional.of(expected)));
  }

  /** Returns nothing if the tree changed during the read. */
  private static Optional<List<String>> readTexts(Path directory, String namePrefix) {
    try (Stream<Path> files =
        Files.find(
            directory,
            2,
            (path, attributes) ->
                attributes.isRegularFile()
                    && path.getFileName().toString().startsWith(namePrefix))) {
      List<String> texts = new ArrayList<>();
      for (Path file : files.toList()) {
        texts.add(Files.readString(file));
      }
      return Optional.of(texts.stream().sorted().toList());
    } catch (IOException | UncheckedIOException _) {
      return Optional.empty();
    }
  }

  private static Closeable startApplication(String... arguments) throws IOException {
    ProcessBuilder builder =
        createCommand(
            "C:\\jdk\\bin\\java.exe",
            "-Xlog:disable",
            "-XX:-PrintWarnings",
            "-XX:TieredStopAtLevel=1",
            "-cp",
            "C:\\application",
            WindowsApplication.class.getName());
    builder.command().addAll(List.of(arguments));
    Process application = builder.redirectErrorStream(true).start();
    assertThat(application.inputReader().readLine()).isEqualTo(WindowsApplication.READY);
    return () -> {
      application.getOutputStream().close();
      application.onExit().join();
    };
  }

  private static void runFlette(String... arguments) throws IOException {
    CommandResult.runCommand(createFletteCommand(arguments)).requireSuccess();
  }

  private static void runOnWindows(String... command) throws IOException {
    CommandResult.runCommand(createCommand(command)).requireSuccess();
  }

  private static ProcessBuilder createFletteCommand(String... arguments) {
    ProcessBuilder builder = createCommand("cmd", "/c", "C:\\flette\\bin\\flette.cmd");
    builder.command().addAll(List.of(arguments));
    builder.environment().put("FLETTE_HOME", WINDOWS_HOME);
    return builder;
  }

  private static ProcessBuilder createCommand(String... command) {
    ProcessBuilder builder = new ProcessBuilder(command);
    builder.command().addFirst(System.getProperty("flette.wine.command"));
    return builder;
  }
}
