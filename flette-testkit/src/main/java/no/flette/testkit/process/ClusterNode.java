package no.flette.testkit.process;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import no.flette.cli.cluster.NodeProcess;
import no.flette.cli.home.Directories;
import no.flette.cli.home.Home;
import no.flette.cli.home.NodeKind;
import org.jspecify.annotations.Nullable;

/** One daemon of a {@link ProcessCluster} and the faults that can be applied to it. Thread-safe. */
public sealed class ClusterNode permits ClusterDevice {
  private static final int LOG_TAIL_CHARACTERS = 6000;

  private final NodeProcess node;
  private String javaOptions = "";
  private @Nullable Path launcher;

  /** Present from a start until a requested stop, even if the process has exited by itself. */
  private @Nullable Process process;

  ClusterNode(NodeProcess node) {
    this.node = node;
  }

  public String getName() {
    return node.getName();
  }

  public Home getHome() {
    return node.home();
  }

  /** Sets JVM options, such as {@code -Xmx256m}, for later starts. */
  public synchronized void setJavaOptions(String options) {
    javaOptions = options;
  }

  /** Selects another release for later starts and commands, or this one if null. */
  public synchronized void setLauncher(@Nullable Path newLauncher) {
    launcher = newLauncher;
  }

  /** Returns whether the node was started and not stopped or killed since. */
  public synchronized boolean isStarted() {
    return process != null;
  }

  public long getProcessId() {
    return requireProcess().pid();
  }

  /** Starts the daemon unless it is started, and waits until it is ready. */
  public void startDaemon() throws IOException {
    spawnProcess();
    node.waitUntilReady(requireProcess().toHandle());
  }

  /** Starts the daemon unless it is started, without waiting for it. */
  public synchronized void spawnProcess() throws IOException {
    if (process == null) {
      process =
          launcher == null
              ? node.startDaemon(javaOptions)
              : node.startDaemon(launcher, javaOptions);
    }
  }

  /** Sends SIGKILL and waits for the exit. Has no effect on a node that is not started. */
  public synchronized void killDaemon() {
    if (process != null) {
      process.destroyForcibly().onExit().join();
      process = null;
    }
  }

  /** Sends SIGTERM and returns the exit code. */
  public int stopDaemon() {
    Process stopping = requireProcess();
    stopping.destroy();
    int exitCode = stopping.onExit().join().exitValue();
    killDaemon();
    return exitCode;
  }

  /** Sends SIGSTOP. The node's connections stay open and unanswered. */
  public void suspendProcess() throws IOException {
    sendSignal("STOP");
  }

  /** Sends SIGCONT. */
  public void continueProcess() throws IOException {
    sendSignal("CONT");
  }

  /** Kills the node and deletes a server's data or a device's index. The working copy stays. */
  public synchronized void wipeStorage() throws IOException {
    killDaemon();
    Directories.deleteRecursively(getStorageDirectory());
  }

  /** Returns a server's data directory or a device's state directory. */
  public Path getStorageDirectory() {
    return node.kind() == NodeKind.SERVER
        ? getHome().getDataDirectory()
        : getHome().getStateDirectory();
  }

  /** Runs {@code flette} with {@code arguments} and this node's {@code --home} and JVM options. */
  public CommandResult runFlette(String... arguments) throws IOException {
    return runFlette(getHome().directory(), arguments);
  }

  /** The same in another {@code home}. */
  public CommandResult runFlette(Path home, String... arguments) throws IOException {
    List<String> command = NodeProcess.createCommand(arguments);
    command.addAll(List.of("--home", home.toString()));
    ProcessBuilder builder = new ProcessBuilder(command);
    synchronized (this) {
      if (launcher != null) {
        builder.command().set(0, launcher.toString());
      }
      builder
          .environment()
          .merge("FLETTE_JAVA_OPTS", javaOptions, (old, added) -> old + " " + added);
    }
    return CommandResult.runCommand(builder);
  }

  /** Returns the output of all runs of this node. */
  public String readLog() throws IOException {
    return new String(Files.readAllBytes(getHome().getLogFile()), UTF_8);
  }

  /** Fails with the end of the log if the daemon has exited without being asked to. */
  public synchronized void checkNotCrashed() throws IOException {
    if (process != null && !process.isAlive()) {
      String log = readLog();
      throw new IOException(
          "%s exited with code %d:%n%s"
              .formatted(
                  getName(),
                  process.exitValue(),
                  log.substring(Math.max(0, log.length() - LOG_TAIL_CHARACTERS))));
    }
  }

  @Override
  public String toString() {
    return getName();
  }

  private synchronized Process requireProcess() {
    if (process == null) {
      throw new IllegalStateException(getName() + " is not started");
    }
    return process;
  }

  /** Uses the shell's built-in command, since Java can send only SIGTERM and SIGKILL. */
  private synchronized void sendSignal(String signal) throws IOException {
    checkNotCrashed();
    CommandResult.runCommand(
            new ProcessBuilder("sh", "-c", "kill -s " + signal + " " + getProcessId()))
        .requireSuccess();
  }
}
