package no.flette.testkit.simulator;

import java.io.IOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import no.flette.core.PathKeys;
import no.flette.device.BlockedPathsException;
import no.flette.device.history.HistoryApi;
import no.flette.platform.Scheduler;
import no.flette.simulation.SimulatedDisk;

/**
 * Finds the renamed versions that the audit's reader may lack: a concurrent delete has removed
 * them, and too few servers are left to publish them again.
 */
record HistoryAudit(RunContext context, SimulatedDevice reader) {
  private static final String OUTPUT_DISK = "output";
  private static final int WRITE_SERVER_COUNT = 10;

  /** Returns those that a sync wait names as missing, and whose bytes the reader can restore. */
  List<VersionKey> listRestorableVersions() throws IOException {
    List<Write> targets =
        context.history.getWrites().stream().filter(RenameRules::isRenameAgainstDelete).toList();
    int serverCount = context.scenario.serverCount() - FaultInjector.MAX_DAMAGED_SERVER_COUNT;
    if (targets.isEmpty() || serverCount >= WRITE_SERVER_COUNT) {
      return List.of();
    }
    List<String> missingPaths = listMissingPaths();
    Set<Integer> contentIds = missingPaths.isEmpty() ? Set.of() : restoreDeletedContents();
    List<VersionKey> keys = new ArrayList<>();
    for (Write target : targets) {
      if (contentIds.contains(target.contentId)
          && missingPaths.stream()
              .anyMatch(path -> context.history.renames.canAppearAt(target, path))) {
        keys.add(target.getKey());
      }
    }
    return keys;
  }

  private List<String> listMissingPaths() throws IOException {
    List<String> paths = new ArrayList<>();
    Scheduler scheduler = reader.getEnvironment().scheduler();
    scheduler.execute(() ->
        scheduler.observeFuture(
            reader.getProgram().awaitSynced(),
            _ -> {},
            error -> {
              context.world.traceMessage(reader + " reports " + error.getMessage());
              if (error instanceof BlockedPathsException failure) {
                failure.getPaths().forEach(blocked -> paths.add(blocked.path()));
              }
            }));
    var _ = context.world.runUntil(() -> !paths.isEmpty(), RunContext.VISIBILITY_TIMEOUT);
    return paths;
  }

  private Set<Integer> restoreDeletedContents() throws IOException {
    HistoryApi history = reader.getProgram().getHistory(SimulatedCluster.FOLDER);
    Set<Integer> contentIds = new HashSet<>();
    for (HistoryApi.HistoryEntry entry :
        reader
            .awaitResult(() -> history.readHistory("", HistoryApi.MAX_HISTORY_LIMIT))
            .versions()) {
      if (!entry.isLive()) {
        contentIds.add(restoreContent(history, entry));
      }
    }
    return contentIds;
  }

  private int restoreContent(HistoryApi history, HistoryApi.HistoryEntry entry) throws IOException {
    if (entry.kind().equals("directory")) {
      return ContentRegistry.parseId(
          PathKeys.getName(entry.path()), ContentRegistry.EMPTY_DIRECTORY_PREFIX);
    } else if (!entry.kind().equals("file") && !entry.kind().equals("symlink")) {
      return ContentRegistry.UNKNOWN;
    }
    SimulatedDisk disk = reader.getNode().getDisk(OUTPUT_DISK);
    String name = "version-" + disk.listRecursively().size();
    HistoryApi.Output output =
        new HistoryApi.Output(reader.getNode().getFileSystem(OUTPUT_DISK), name);
    HistoryApi.Source source = new HistoryApi.VersionId(entry.version());
    reader.awaitResult(() -> history.startRestore(entry.path(), source, output).awaitCompletion());
    if (disk.statPath(name) == null) {
      return ContentRegistry.UNKNOWN;
    }
    return entry.kind().equals("file")
        ? context.contents.identifyBytes(disk.readFile(name))
        : ContentRegistry.parseId(disk.readSymlink(name), ContentRegistry.SYMLINK_TARGET_PREFIX);
  }
}
