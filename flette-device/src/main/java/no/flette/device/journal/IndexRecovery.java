package no.flette.device.journal;

import java.io.IOException;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import no.flette.device.disk.RootEvidence;
import no.flette.device.disk.RootMarker;
import no.flette.device.index.FolderIndex;
import no.flette.device.index.IndexReplay;
import no.flette.device.index.rows.RootBinding;
import no.flette.grid.trust.FolderAccess;
import no.flette.platform.Environment;
import no.flette.platform.Lane;
import no.flette.platform.fs.FileSystem;
import no.flette.platform.store.KeyValueStore;
import org.slf4j.LoggerFactory;

/**
 * Replaces a lost or outdated index by the recovery journal, if that describes the working copy. If
 * it describes the original of a copy, the rebuild that follows keeps only its queue. The copy of
 * another device's queue is not replayed, since nothing would show what that device has published.
 */
public record IndexRecovery(
    Environment environment, FileSystem root, FolderAccess folder, String deviceName) {
  private record Source(StoredJournal journal, boolean isOriginal) {}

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
        .thenCompose(source ->
            source.isEmpty()
                ? CompletableFuture.completedFuture(null)
                : replayJournal(source.get(), index.getMirror().startReplay(), onReplaced));
  }

  private Optional<Source> findNewerJournal(RootBinding binding) throws IOException {
    RootEvidence evidence = RootMarker.readEvidence(root, folder.id());
    if (!binding.markerNames().isEmpty() && !evidence.hasChangedSince(binding)) {
      return Optional.empty();
    }
    return Optional.ofNullable(StoredJournal.readJournal(root))
        .map(journal -> new Source(journal, journal.describesRoot(evidence)))
        .filter(source ->
            source.isOriginal()
                || (evidence.isCurrentCopyOf(source.journal().getRootBinding())
                    && !source.journal().getRootBinding().isForeign(deviceName, binding)));
  }

  private CompletableFuture<Void> replayJournal(
      Source source, IndexReplay replay, Consumer<KeyValueStore> onReplaced) {
    LoggerFactory.getLogger(IndexRecovery.class)
        .warn("folder {}: recovering the index from {}", folder.name(), JournalFile.PATH);
    CompletableFuture<Void> replaced = new CompletableFuture<>();
    environment
        .scheduler()
        .observeFuture(
            source.journal().replayRecords(environment, replay, source.isOriginal()),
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
