package no.flette.cli;

import java.io.IOException;
import java.io.PrintWriter;
import java.io.Writer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.locks.LockSupport;
import no.flette.cli.cluster.ClusterLayout;
import no.flette.cli.cluster.NodeProcess;
import no.flette.cli.command.FletteCommand;
import no.flette.cli.daemon.Daemon;
import no.flette.cli.daemon.DeviceNode;
import no.flette.cli.daemon.ServerNode;
import no.flette.cli.home.Directories;
import no.flette.cli.home.Home;
import no.flette.cli.home.NodeKind;

/**
 * The workload from which the launcher builds the JVM's ahead-of-time cache: a small cluster in one
 * process, driven by the usual commands. See journal/start-up.md.
 */
public final class AotTraining {
  private static final int FILE_COUNT = 6000;
  private static final int FILES_PER_DIRECTORY = 25;
  private static final int SAVE_COUNT = 200;
  private static final Duration SAVE_INTERVAL = Duration.ofMillis(10);
  private static final int SMALL_FILE_BYTES = 4096;
  private static final int LARGE_FILE_BYTES = 4 << 20;

  private AotTraining() {}

  /** {@code arguments[0]} is the timeout of each wait, in seconds. */
  public static void main(String[] arguments) throws IOException {
    Path directory = Files.createTempDirectory("flette-training-");
    List<Daemon> daemons = new ArrayList<>();
    try {
      runCommand("cluster", "init", directory.toString(), "--servers=10", "--devices=2");
      ClusterLayout layout = new ClusterLayout(directory);
      for (NodeProcess node : layout.listNodes()) {
        Home home = node.home();
        daemons.add(
            Daemon.startDaemon(
                home,
                node.kind() == NodeKind.SERVER
                    ? ServerNode.loadNode(home)
                    : DeviceNode.loadNode(home)));
      }
      syncFiles(
          layout.getDevice(0).home(), layout.getDevice(1).home(), "--timeout=" + arguments[0]);
    } finally {
      for (Daemon daemon : daemons.reversed()) {
        daemon.close();
      }
      Directories.deleteRecursively(directory);
    }
  }

  private static void syncFiles(Home writer, Home reader, String timeoutOption) throws IOException {
    SplittableRandom random = new SplittableRandom(0);
    Path directory = Files.createDirectory(writer.getDefaultFolderRoot("a").resolve("files"));
    for (int index = 0; index < FILE_COUNT; index++) {
      byte[] content = new byte[index == 0 ? LARGE_FILE_BYTES : SMALL_FILE_BYTES];
      random.nextBytes(content);
      Files.write(
          Files.createDirectories(directory.resolve("d" + index / FILES_PER_DIRECTORY))
              .resolve(index + ".bin"),
          content);
    }
    waitForSync(writer, reader, timeoutOption);
    for (int index = 0; index < SAVE_COUNT; index++) {
      Files.writeString(
          directory.resolve("d" + index + "/" + index * FILES_PER_DIRECTORY + ".bin"),
          "compressible ".repeat(SMALL_FILE_BYTES));
      LockSupport.parkNanos(SAVE_INTERVAL.toNanos());
    }
    Files.delete(directory.resolve("d0/2.bin"));
    waitForSync(writer, reader, timeoutOption);
    for (String command : List.of("status", "conflicts")) {
      runCommand(command, "--home=" + reader);
      runCommand(command, "--home=" + reader, "--json");
    }
  }

  private static void waitForSync(Home writer, Home reader, String timeoutOption)
      throws IOException {
    runCommand("wait", "--home=" + writer, "--until=acknowledged", timeoutOption);
    runCommand("wait", "--home=" + reader, "--until=synced", timeoutOption);
  }

  private static void runCommand(String... arguments) throws IOException {
    PrintWriter errorOutput = new PrintWriter(System.err, true, StandardCharsets.UTF_8);
    if (FletteCommand.executeCommand(new PrintWriter(Writer.nullWriter()), errorOutput, arguments)
        != 0) {
      throw new IOException("the command failed: " + List.of(arguments));
    }
  }
}
