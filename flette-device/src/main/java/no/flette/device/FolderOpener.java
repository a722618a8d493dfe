package no.flette.device;

import java.io.IOException;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import no.flette.core.PathKeys;
import no.flette.device.disk.DisplacedName;
import no.flette.device.disk.Orphans;
import no.flette.device.disk.PrivateArea;
import no.flette.device.disk.RootMarker;
import no.flette.device.disk.WorkingCopy;
import no.flette.device.index.FolderIndex;
import no.flette.grid.FolderId;
import no.flette.platform.Environment;
import no.flette.platform.Lane;
import no.flette.platform.Workers;
import no.flette.platform.fs.FileSystem;
import org.jspecify.annotations.Nullable;

/** Ties a folder's index to its root before anything is scanned or installed. */
final class FolderOpener {
  private final Environment environment;
  private final FileSystem root;
  private final FolderId folderId;
  private final FolderIndex index;

  FolderOpener(Environment environment, FileSystem root, FolderId folderId, FolderIndex index) {
    this.environment = environment;
    this.root = root;
    this.folderId = folderId;
    this.index = index;
  }

  /** Verifies and rotates the root marker. Fails, changing nothing, if the root is not there. */
  CompletableFuture<WorkingCopy> openWorkingCopy() {
    return environment
        .scheduler()
        .offloadWork(Lane.INTERACTIVE, this::findDurableMarker)
        .thenCompose(name -> rotateMarker(name.orElse(null)));
  }

  /**
   * An interrupted start can leave a volatile rename. The index is about to forget the name before
   * that rename, so a power loss must not bring it back. Blocking.
   */
  private Optional<String> findDurableMarker() throws IOException {
    String name = RootMarker.findName(root, folderId);
    if (name != null) {
      root.syncPaths(List.of(PathKeys.METADATA_DIRECTORY));
    }
    return Optional.ofNullable(name);
  }

  private CompletableFuture<WorkingCopy> rotateMarker(@Nullable String oldName) {
    boolean isKnown = oldName != null && index.getMetadata().getRootMarkers().contains(oldName);
    // An index that has recorded no file cannot take an empty root for a delete.
    if (oldName == null && !index.listEntriesAfter("", 1).isEmpty()) {
      return CompletableFuture.failedFuture(RootMarker.createMissingError());
    }
    if (!isKnown) {
      index.resetIndex();
    }
    String newName = RootMarker.createName(folderId, environment.random());
    // A crash may leave either name on disk, so the index accepts both until the rename is durable.
    index
        .getMetadata()
        .setRootMarkers(isKnown && oldName != null ? List.of(oldName, newName) : List.of(newName));
    Set<String> usedPaths = new HashSet<>();
    index
        .getJournal()
        .listIntents()
        .forEach(intent ->
            Collections.addAll(usedPaths, intent.stagedPath(), DisplacedName.formatPath(intent)));
    index.getJournal().listSpooled().forEach(file -> usedPaths.add(file.spoolPath()));
    return index
        .getTransactions()
        .syncStore(Lane.INTERACTIVE)
        .thenCompose(_ ->
            Workers.runAction(
                environment.scheduler(),
                Lane.INTERACTIVE,
                () -> {
                  if (!isKnown) {
                    Orphans.preservePrivateArea(root, environment.random());
                  }
                  RootMarker.writeMarker(root, oldName, newName);
                  PrivateArea.prepareDirectories(root, usedPaths);
                }))
        .thenApply(_ -> {
          index.getMetadata().setRootMarkers(List.of(newName));
          return new WorkingCopy(root, environment.clock(), RootMarker.getPath(newName));
        });
  }
}
