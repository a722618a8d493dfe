package no.flette.device.journal;

import java.io.IOException;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import no.flette.device.disk.RootEvidence;
import no.flette.device.disk.RootMarker;
import no.flette.device.index.FolderIndex;
import no.flette.device.index.IndexReplay;
import no.flette.device.index.RootBinding;
import no.flette.grid.trust.FolderAccess;
import no.flette.platform.Environment;
import no.flette.platform.Lane;
import no.flette.platform.fs.FileSystem;
import no.flette.platform.store.KeyValueStore;
import org.slf4j.LoggerFactory;

/**
 * Replaces a lost or outdated index by the recovery journal, if that describes the working copy.
 */
public record IndexRecovery(Environment environment, FileSystem root, FolderAccess folder) {
  /**
   * Completes when the folder can be opened.
   *
   * @param onReplaced receives the store if {@code index} has become unusable, even after a failure
   */
  public CompletableFuture<Void> replayIfLost(
      FolderIndex index, Consumer<KeyValueStore> onReplaced) {
    RootBinding binding = index.getMetadata().getRootBinding();
    return environment
        .scheduler()
        .offloadWork(Lane.INTERACTIVE, () -> findNewerJournal(binding))
        .thenCompose(journal ->
            journal.isEmpty()
                ? CompletableFuture.completedFuture(null)
                : replayJournal(journal.get(), index.getMirror().startReplay(), onReplaced));
  }

  private Optional<StoredJournal> findNewerJournal(RootBinding binding) throws IOException {
    RootEvidence evidence = RootMarker.readEvidence(root, folder.id());
    if (!binding.markerNames().isEmpty() && !evidence.hasChangedSince(binding)) {
      return Optional.empty();
    }
    return Optional.ofNullable(StoredJournal.readJournal(root))
        .filter(journal -> journal.describesRoot(evidence));
  }

  private CompletableFuture<Void> replayJournal(
      StoredJournal journal, IndexReplay replay, Consumer<KeyValueStore> onReplaced) {
    LoggerFactory.getLogger(IndexRecovery.class)
        .warn("folder {}: recovering the index from {}", folder.name(), JournalFile.PATH);
    CompletableFuture<Void> replaced = new CompletableFuture<>();
    environment
        .scheduler()
        .observeFuture(
            journal.replayRecords(environment, replay),
            _ -> {
              onReplaced.accept(replay.getStore());
              replaced.complete(null);
            },
            error -> {
              replay.clearRows();
              onReplaced.accept(replay.getStore());
              replaced.completeExceptionally(error);
            });
    return replaced;
  }
}
