package no.flette.device.history;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import no.flette.core.Change;
import no.flette.core.Dot;
import no.flette.core.FileId;
import no.flette.core.Hash;
import no.flette.core.Item;
import no.flette.core.LegacyRecords;
import no.flette.core.LiveRecord;
import no.flette.core.ServerSet;
import no.flette.core.Version;
import no.flette.device.history.HistoryApi.HistoryEntry;
import no.flette.device.index.FolderIndex;
import no.flette.grid.history.FileScope;
import no.flette.grid.history.PathChange;

/** Describes the records that one query has found as the actions of users. */
final class HistoryEntries {
  private record FileContent(String homePath, Hash hash) {}

  private final IndexTree tree;
  private final Map<FileId, String> currentPaths;
  private final Map<FileContent, String> firstAuthors = new HashMap<>();
  private final Map<FileId, ServerSet> contentHoldersByFile = new HashMap<>();

  /** For each version, its newest SAVE or choice. Only that entry counts as live. */
  private final Map<Dot, Dot> newestDotsByVersion = new HashMap<>();

  /** {@code deletedPaths} has the current paths of some deleted files. */
  HistoryEntries(IndexTree tree, FileScope scope, Map<FileId, String> deletedPaths) {
    this.tree = tree;
    this.currentPaths = new HashMap<>(deletedPaths);
    scope
        .getLegacySuccessors()
        .forEach((id, successor) ->
            currentPaths.put(
                id, tree.resolveChain(LegacyRecords.createChain(successor, id.homePath()))));
  }

  /** Both lists are newest first. Call once. */
  List<HistoryEntry> describeChanges(List<PathChange> allChanges) {
    List<PathChange> changes = RepeatedChanges.removeRepetitions(allChanges.reversed()).reversed();
    for (PathChange change : changes) {
      currentPaths.computeIfAbsent(
          change.getNode(), _ -> tree.resolveChain(change.record().chain()));
      Version version = change.record().findVersion();
      if (version != null && change.sourcePath() == null) {
        newestDotsByVersion.putIfAbsent(version.dot(), change.getDot());
      }
    }
    List<HistoryEntry> entries = new ArrayList<>();
    for (PathChange change : changes.reversed()) {
      entries.add(describeChange(change));
    }
    return List.copyOf(entries.reversed());
  }

  /** Returns the {@link HistoryEntry#kind} of {@code change}. */
  static String getKind(PathChange change) {
    if (change.sourcePath() != null) {
      return "move";
    }
    return switch (change.findItem()) {
      case Item.File _ -> "file";
      case Item.Directory _ -> "directory";
      case Item.Symlink _ -> "symlink";
      case null -> "delete";
    };
  }

  private HistoryEntry describeChange(PathChange change) {
    LiveRecord record = change.record();
    Item.File file =
        change.sourcePath() == null && change.findItem() instanceof Item.File item ? item : null;
    String originalDevice = null;
    if (file != null) {
      contentHoldersByFile.put(change.getNode(), record.holders());
      FileContent content = new FileContent(change.getHomePath(), file.content().hash());
      originalDevice = firstAuthors.putIfAbsent(content, record.author());
    }
    return new HistoryEntry(
        record.dot().toString(),
        change.getPath(),
        change.sourcePath(),
        Objects.requireNonNull(currentPaths.get(change.getNode())),
        record.author(),
        originalDevice,
        record.timeMillis(),
        getKind(change),
        file == null ? 0 : file.content().size(),
        file == null ? null : TimeUnit.NANOSECONDS.toMillis(file.modifiedNanos()),
        isLive(record),
        listServers(record));
  }

  /** Returns the servers of which any 3 serve {@code record}. A location has no content. */
  private List<Integer> listServers(LiveRecord record) {
    List<Integer> servers = record.holders().numbers();
    if (!(record.change() instanceof Change.Location move)) {
      return servers;
    }
    ServerSet contentHolders = contentHoldersByFile.get(record.getNode());
    if (contentHolders == null) {
      contentHolders =
          tree.index().getHomeState(record.getNode().homePath()).live().stream()
              .filter(live ->
                  live.change() instanceof Change.Save save
                      && save.item() instanceof Item.File
                      && move.shownDots().containsDot(live.dot()))
              .findFirst()
              .orElse(record)
              .holders();
    }
    return servers.stream().filter(contentHolders.numbers()::contains).toList();
  }

  /** A version that the device has not merged is live unless it is known to be replaced. */
  private boolean isLive(LiveRecord record) {
    Version version = record.findVersion();
    if (version == null || !record.dot().equals(newestDotsByVersion.get(version.dot()))) {
      return false;
    }
    FolderIndex index = tree.index();
    if (!index
        .getHomeState(version.node().homePath())
        .isDead(version.dot(), index.getKnowledge())) {
      return true;
    }
    String path = tree.findPath(version.node());
    return path != null && Version.collectDots(tree.listVersions(path)).containsDot(version.dot());
  }
}
