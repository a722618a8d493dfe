package no.flette.grid.backup;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import java.io.IOException;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiPredicate;
import no.flette.core.Hash;
import no.flette.core.Item;
import no.flette.core.Version;
import no.flette.grid.FolderId;
import no.flette.grid.Priority;
import no.flette.grid.client.GridClient;
import no.flette.grid.content.ChunkStore;
import no.flette.grid.history.FileScope;
import no.flette.grid.history.LogSearch;
import no.flette.grid.milestone.FolderMilestones;
import no.flette.grid.milestone.MilestoneReader;
import no.flette.grid.milestone.StateWindows;
import no.flette.grid.pool.TransferOrder;
import no.flette.platform.AsyncLoop;
import no.flette.platform.Futures;
import no.flette.platform.Scheduler;

/**
 * Proves that a closed folder's archive can be restored, before another copy is deleted. It
 * downloads and checks the content, because a server's index does not know of every damage.
 */
public final class ArchiveVerifier {
  /** An order-independent digest of the paths and content of files and links. */
  private static final class TreeDigest {
    BigInteger sum = BigInteger.ZERO;

    void addVersion(String path, Version version) {
      String content =
          switch (version.item()) {
            case Item.File file -> "file " + new BigInteger(file.content().hash().toBytes());
            case Item.Symlink link -> "link " + link.target();
            case Item.Directory _ -> "";
          };
      if (!content.isEmpty()) {
        sum =
            sum.add(
                new BigInteger(
                    Hash.computeHash((path + "\0" + content).getBytes(UTF_8)).toBytes()));
      }
    }
  }

  private final Scheduler scheduler;
  private final FolderMilestones milestones;
  private final LogSearch search;
  private final ContentWalk walk;

  public ArchiveVerifier(Scheduler scheduler, GridClient client, FolderId folderId) {
    this.scheduler = scheduler;
    this.milestones = client.openMilestones(folderId);
    this.search = client.openSearch(folderId);
    ChunkStore chunks = client.openChunks(folderId);
    HistoryReader.ChunkSource source =
        reads -> chunks.readChunks(TransferOrder.of(Priority.IMPORT, 0), reads);
    this.walk =
        new ContentWalk(
            scheduler,
            _ -> false,
            new HistoryReader(scheduler, source),
            reads -> ContentWalk.collectErrors(reads, source.readChunks(reads)));
  }

  /**
   * Returns the archive once it has read the content of each version that {@code isNeeded} accepts.
   * That receives every version once, with its path.
   */
  public CompletableFuture<FolderMilestones.Match> verifyVersions(
      BiPredicate<String, Version> isNeeded) {
    return milestones
        .findArchive()
        .thenCompose(found ->
            Futures.startOperation(() -> {
              FolderMilestones.Match archive =
                  found.orElseThrow(() ->
                      new IOException("its archive was not saved, has expired or is released"));
              MilestoneReader reader =
                  milestones.openReader(archive, MilestoneReader.Query.ofSubtree(""));
              return AsyncLoop.repeatStep(
                      scheduler,
                      () -> reader.readBatch().thenCompose(batch -> verifyBatch(batch, isNeeded)))
                  .thenApply(_ -> archive);
            }));
  }

  /**
   * Returns the archive once it has read all of it, and found the log's present files in it. Only
   * the administrator may read the log of a closed folder.
   */
  public CompletableFuture<FolderMilestones.Match> verifyWholeFolder() {
    TreeDigest archived = new TreeDigest();
    TreeDigest present = new TreeDigest();
    StateWindows.Visitor addPresent =
        window -> {
          window.forEach(
              (path, versions) -> versions.forEach(version -> present.addVersion(path, version)));
          return CompletableFuture.<Void>completedFuture(null);
        };
    return verifyVersions(
            (path, version) -> {
              archived.addVersion(path, version);
              return true;
            })
        .thenCompose(archive ->
            StateWindows.visitWindows(search, new FileScope(""), addPresent)
                .thenCompose(_ ->
                    archived.sum.equals(present.sum)
                        ? completedFuture(archive)
                        : failedFuture(
                            new IOException(
                                "it has changes that its archive %s lacks"
                                    .formatted(archive.description().id())))));
  }

  /** Returns whether further batches may follow. */
  private CompletableFuture<Boolean> verifyBatch(
      Map<String, List<Version>> batch, BiPredicate<String, Version> isNeeded) {
    List<Map.Entry<String, Version>> needed = new ArrayList<>();
    batch.forEach((path, versions) ->
        versions.stream()
            .filter(version -> isNeeded.test(path, version))
            .forEach(version -> needed.add(Map.entry(path, version))));
    List<String> problems = new ArrayList<>();
    return walk.walkVersions(needed, (_, message) -> problems.add(message))
        .thenCompose(_ ->
            problems.isEmpty()
                ? completedFuture(!batch.isEmpty())
                : failedFuture(
                    new IOException("its archive cannot restore " + problems.getFirst())));
  }
}
