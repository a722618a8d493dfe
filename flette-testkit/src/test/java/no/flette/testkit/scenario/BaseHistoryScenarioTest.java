package no.flette.testkit.scenario;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.List;
import no.flette.core.Permissions;
import no.flette.device.history.HistoryApi;
import no.flette.device.history.HistoryApi.History;
import no.flette.device.history.HistoryApi.HistoryEntry;
import no.flette.device.history.HistoryApi.RestoreStatus;
import no.flette.device.history.UndoStatus;
import no.flette.platform.fs.FileSystem;
import no.flette.testkit.simulator.SimulatedCluster;
import no.flette.testkit.simulator.SimulatedDevice;

/** The actions that the scenarios of history and restore share. */
abstract class BaseHistoryScenarioTest extends BaseScenarioTest {
  static final String OUTPUT_DISK = "output";

  private int outputCount;

  static HistoryApi getHistory(SimulatedDevice device) throws IOException {
    return device.getProgram().getHistory(SimulatedCluster.FOLDER);
  }

  static History readHistory(SimulatedDevice device, String path) throws IOException {
    return device.awaitResult(
        () -> getHistory(device).readHistory(path, HistoryApi.MAX_HISTORY_LIMIT));
  }

  static List<HistoryEntry> listVersions(SimulatedDevice device, String path) throws IOException {
    return readHistory(device, path).versions();
  }

  static HistoryApi.Restore startRestore(
      SimulatedDevice device, String path, HistoryApi.Source source) throws IOException {
    return device.awaitResult(
        () -> completedFuture(getHistory(device).startRestore(path, source, null)));
  }

  static RestoreStatus restorePath(SimulatedDevice device, String path, HistoryApi.Source source)
      throws IOException {
    return device.awaitResult(startRestore(device, path, source)::awaitCompletion);
  }

  static RestoreStatus restoreToOutput(
      SimulatedDevice device, String path, HistoryApi.Source source, String name)
      throws IOException {
    FileSystem directory = device.getNode().getFileSystem(OUTPUT_DISK);
    HistoryApi.Output output = new HistoryApi.Output(directory, name);
    return device.awaitResult(
        () -> getHistory(device).startRestore(path, source, output).awaitCompletion());
  }

  final HistoryApi.Undo startGammaUndo(SimulatedDevice device, long sinceMillis)
      throws IOException {
    return device.awaitResult(() ->
        completedFuture(
            getHistory(device).startDeviceUndo(gamma.getDeviceName(), sinceMillis, false)));
  }

  /** Undoes the changes of {@code gamma} on {@code device}, and asserts that this did not stop. */
  final UndoStatus undoGamma(SimulatedDevice device, long sinceMillis, boolean isDryRun)
      throws IOException {
    UndoStatus status =
        device.awaitResult(() ->
            getHistory(device)
                .startDeviceUndo(gamma.getDeviceName(), sinceMillis, isDryRun)
                .awaitCompletion());
    assertThat(status.error()).isNull();
    return status;
  }

  static HistoryApi.Source toSource(HistoryEntry entry) {
    return new HistoryApi.VersionId(entry.version());
  }

  /** Returns the content of a version, as read from the grid. */
  final byte[] readVersion(SimulatedDevice device, HistoryEntry entry) throws IOException {
    String name = "version" + outputCount++;
    RestoreStatus status = restoreToOutput(device, entry.path(), toSource(entry), name);
    if (status.restoredCount() != 1) {
      throw new IOException("cannot read " + entry + ": " + status);
    }
    return device.getNode().getDisk(OUTPUT_DISK).readFile(name);
  }

  /** Syncs, and returns a time that is after every change so far and before every later one. */
  final HistoryApi.Time markTime() throws IOException {
    cluster.awaitSynced();
    runFor(1);
    long timeMillis = alpha.getEnvironment().clock().getWallMillis();
    runFor(1);
    return new HistoryApi.Time(timeMillis, false, false);
  }

  /**
   * Runs commands such as {@code mv A B; beta rm C}, on {@code gamma} unless they name {@code beta}
   * or {@code alpha}. No time passes between commands that "&&" joins.
   */
  final void runCommands(String commands) throws IOException {
    runCommandsWithoutSync(commands);
    cluster.awaitSynced();
  }

  /** Like {@link #runCommands}, if a device may still be paused at the end. */
  final void runCommandsWithoutSync(String commands) throws IOException {
    for (String group : commands.split("; ", -1)) {
      for (String command : group.split(" && ", -1)) {
        runCommand(command);
      }
      runFor(40);
    }
  }

  final void runCommand(String command) throws IOException {
    SimulatedDevice device =
        command.startsWith("beta ") ? beta : command.startsWith("alpha ") ? alpha : gamma;
    String[] words = command.replaceFirst("^(alpha|beta) ", "").split(" ", -1);
    switch (words[0]) {
      case "write" -> device.writeText(words[1], words[2]);
      case "mv" -> device.getDisk().renamePath(words[1], words[2]);
      case "replace" -> device.getDisk().renameReplacing(words[1], words[2]);
      case "rm" -> device.getDisk().deleteRecursively(words[1]);
      case "mkdir" -> device.getDisk().createDirectory(words[1]);
      case "link" -> device.getDisk().createSymlink(words[1], "target");
      case "restrict" ->
          device.getDisk().setPermissions(words[1], Permissions.of(Permissions.OWNER_ONLY));
      case "unrestrict" -> device.getDisk().setPermissions(words[1], Permissions.DEFAULT);
      case "executable" ->
          device.getDisk().setPermissions(words[1], Permissions.of(Permissions.EXECUTABLE));
      case "keep" -> resolveConflict(device, words[1], findPath(device, words[2]));
      case "reject" -> device.getDisk().deleteRecursively(findPath(device, words[1]));
      case "pause", "resume" -> setPaused(device, words[0].equals("pause"));
      default -> throw new IllegalArgumentException("unknown command: " + command);
    }
  }
}
