package no.flette.grid.backup;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.LongConsumer;
import java.util.stream.Stream;
import no.flette.core.CommittedSegment;
import no.flette.core.DotSet;
import no.flette.core.Hash;
import no.flette.grid.Priority;
import no.flette.grid.client.GridClient;
import no.flette.grid.content.ChunkLayout;
import no.flette.grid.content.ChunkStore;
import no.flette.grid.content.ChunkStore.ChunkRead;
import no.flette.grid.format.ParsedCheckpoint;
import no.flette.grid.format.SignedCommit;
import no.flette.grid.format.WireTypes;
import no.flette.grid.history.LogSearch;
import no.flette.grid.milestone.FolderMilestones;
import no.flette.grid.milestone.StoredMilestone;
import no.flette.grid.pool.ServerPool;
import no.flette.grid.pool.TransferOrder;
import no.flette.grid.proto.BackupCommits;
import no.flette.grid.proto.BackupRun;
import no.flette.grid.trust.Membership;
import no.flette.platform.AsyncLoop;
import no.flette.platform.Environment;
import no.flette.platform.Futures;
import no.flette.platform.Scheduler;

/**
 * One run for one folder: copies the bases, commits, milestones and content that its backup lacks.
 */
public final class BackupWriter {
  /** An interruption repeats the download of at most three volumes. */
  public static final int DEFAULT_VOLUME_BYTES = 32 << 20;

  /** A longer log is listed again for each further part. */
  public static final int DEFAULT_LISTED_COMMIT_COUNT = 100_000;

  private static final int MAX_BLOCK_RECORD_COUNT = 16_384;
  private static final int MIN_RECORDS_PER_COMMIT = 16;

  /**
   * The settings of a run.
   *
   * @param scrubsVolumes whether to read all volumes first, and copy their damaged chunks again
   * @param onProgress receives the bytes that the run has added so far
   */
  public record Settings(
      boolean scrubsVolumes, int volumeBytes, int maxListedCommitCount, LongConsumer onProgress) {}

  /** The outcome of a run. It has copied everything if there are no {@code problems}. */
  public record Report(long addedByteCount, List<String> warnings, List<String> problems) {}

  private final Environment environment;
  private final Scheduler scheduler;
  private final LogSearch search;
  private final ChunkStore grid;
  private final FolderMilestones milestones;
  private final BackupCatalog catalog;
  private final Settings settings;
  private final VolumeWriter volumes;
  private final List<String> warnings = new ArrayList<>();
  private final Set<Hash> completeBaseIds = new HashSet<>();
  private DotSet completeDots = DotSet.EMPTY;

  public BackupWriter(
      Environment environment, GridClient client, BackupCatalog catalog, Settings settings) {
    this.environment = environment;
    this.scheduler = environment.scheduler();
    this.search = client.openSearch(catalog.folderId);
    this.grid = client.openChunks(catalog.folderId);
    this.milestones = client.openMilestones(catalog.folderId);
    this.catalog = catalog;
    this.settings = settings;
    this.volumes = new VolumeWriter(environment, catalog, settings.volumeBytes());
  }

  /** Fails if no server answers or a volume cannot be written. The next run then continues. */
  public CompletableFuture<Report> runBackup(String folderName) {
    if (catalog.findKeyProblem().isPresent()) {
      return CompletableFuture.failedFuture(
          new IOException(catalog.findKeyProblem().orElseThrow()));
    }
    CompletableFuture<Void> scrub =
        settings.scrubsVolumes()
            ? new BackupChunks(scheduler, catalog).scrubVolumes(_ -> {})
            : completedFuture(null);
    return scrub
        .thenCompose(_ -> volumes.startRun())
        .thenRun(this::selectCompleteParts)
        .thenCompose(_ ->
            ServerPool.READ_RETRY_POLICY.runOperation(
                scheduler,
                () -> new Attempt().copyHistory(),
                _ -> !volumes.hasFailed(),
                attempt -> !attempt.problems.listMessages().isEmpty()))
        .thenCompose(attempt -> finishRun(folderName, attempt));
  }

  /** After damage, any stored commit or base may lack chunks, so none is skipped. */
  private void selectCompleteParts() {
    List<String> damage = catalog.listDamage(/* isRepaired= */ false);
    damage.forEach(line -> warnings.add(line + "; what the grid still has was copied again"));
    if (damage.isEmpty() && !settings.scrubsVolumes()) {
      completeDots = catalog.collectCompleteDots();
      Stream.concat(
              catalog.bases.stream(),
              catalog.milestonesById.values().stream().map(BackupCatalog.MilestoneCopy::pages))
          .filter(BackupCatalog.Base::isComplete)
          .forEach(base -> completeBaseIds.add(base.checkpoint().id()));
    }
  }

  private DotSet collectStoredDots() {
    return catalog.collectLogDots().computeUnion(BackupCatalog.collectBaseDots(catalog.bases));
  }

  private CompletableFuture<Report> finishRun(String folderName, Attempt attempt) {
    List<String> problems = attempt.problems.listMessages();
    BackupRun run =
        BackupRun.newBuilder()
            .setFolderName(folderName)
            .setTimeMillis(attempt.startMillis)
            .setVector(WireTypes.toProto(collectStoredDots()))
            .setIsPartial(attempt.isPartial)
            .setWasOpen(attempt.wasOpen)
            .setIsPurged(milestones.getMembership().isPurged(catalog.folderId))
            .addAllRepairedVolumes(problems.isEmpty() ? catalog.damageByVolume.keySet() : Set.of())
            .build();
    return volumes
        .finishRun(run)
        .thenApply(_ -> new Report(volumes.getAddedByteCount(), warnings, problems));
  }

  /** Reads chunks from the grid. Each future completes once the backup has its chunk too. */
  private List<CompletableFuture<byte[]>> readAndStore(List<ChunkRead> reads) {
    List<CompletableFuture<byte[]>> results =
        grid.readChunks(TransferOrder.of(Priority.IMPORT, 0), reads);
    CompletableFuture<?> stored =
        Futures.ignoreIoFailure(Futures.collectResults(results))
            .thenCompose(_ -> {
              Map<Hash, byte[]> plaintexts = new LinkedHashMap<>();
              for (int index = 0; index < reads.size(); index++) {
                Hash hash = reads.get(index).chunk().hash();
                if (!results.get(index).isCompletedExceptionally() && !catalog.hasChunk(hash)) {
                  plaintexts.put(hash, results.get(index).resultNow());
                }
              }
              return volumes.addChunks(plaintexts);
            })
            .thenRun(() -> settings.onProgress().accept(volumes.getAddedByteCount()));
    return results.stream().map(result -> stored.thenCompose(_ -> result)).toList();
  }

  private CompletableFuture<Map<Hash, IOException>> copyChunks(List<ChunkRead> reads) {
    return ContentWalk.collectErrors(reads, readAndStore(reads))
        .thenCompose(errorsByHash -> volumes.checkWrites().thenApply(_ -> errorsByHash));
  }

  /** One pass over the grid's history. It skips what earlier attempts have completed. */
  private final class Attempt implements LogSearch.Visitor {
    final Problems problems = new Problems();
    long startMillis;
    boolean isPartial;
    boolean wasOpen;

    private final ContentWalk walk =
        new ContentWalk(
            scheduler,
            catalog::hasChunk,
            new HistoryReader(scheduler, BackupWriter.this::readAndStore),
            BackupWriter.this::copyChunks);
    private final List<SignedCommit> listedCommits = new ArrayList<>();
    private DotSet skippedDots = completeDots;
    private int requestedCount;

    CompletableFuture<Attempt> copyHistory() {
      return search
          .getClockOffsetMillis()
          .thenAccept(offset -> startMillis = environment.clock().getWallMillis() + offset)
          .thenCompose(_ -> copyLog())
          .thenCompose(_ -> copyMilestones())
          .thenApply(_ -> this);
    }

    /** The servers let no device read the log of an archived or purged folder. */
    private CompletableFuture<Void> copyLog() {
      if (milestones.getMembership().isRetired(catalog.folderId)) {
        isPartial = true;
        return completedFuture(null);
      }
      wasOpen = true;
      return copyBases()
          .thenCompose(_ -> AsyncLoop.repeatStep(scheduler, this::copyNextCommits))
          // The servers may have truncated their logs during the listing.
          .thenCompose(_ -> copyBases());
    }

    private CompletableFuture<Void> copyMilestones() {
      return milestones
          .listStored(problems::addProblem)
          .thenApply(this::checkArchiveExists)
          .thenCompose(listed ->
              AsyncLoop.runForEach(
                  scheduler,
                  listed.stream()
                      .filter(stored -> !completeBaseIds.contains(stored.parsed().getId()))
                      .toList(),
                  1,
                  this::copyMilestone));
    }

    /** Only an archive has the last changes of a closed folder. Returns {@code listed}. */
    private List<StoredMilestone> checkArchiveExists(List<StoredMilestone> listed) {
      Membership membership = milestones.getMembership();
      if (membership.isRetired(catalog.folderId)
          && !membership.isPurged(catalog.folderId)
          && Stream.concat(
                  listed.stream().map(stored -> stored.parsed().checkpoint()),
                  catalog.milestonesById.values().stream()
                      .map(BackupCatalog.MilestoneCopy::pages)
                      .filter(BackupCatalog.Base::isComplete)
                      .map(BackupCatalog.Base::checkpoint))
              .noneMatch(membership::isCurrentArchive)) {
        problems.addProblem(
            "the folder is closed but has no archive, so its last changes cannot be copied; the administrator must run 'flette admin archive-folder'");
      }
      return listed;
    }

    private CompletableFuture<Void> copyMilestone(StoredMilestone stored) {
      return copyCheckpoint(stored.parsed())
          .thenAccept(pages -> {
            volumes.addMilestone(pages, stored.label());
            if (pages.isComplete()) {
              completeBaseIds.add(stored.parsed().getId());
            }
          });
    }

    @Override
    public boolean needsWrittenOffServers() {
      return true;
    }

    @Override
    public boolean needsSegment(DotSet dots) {
      return !skippedDots.containsAll(dots) && requestedCount++ < settings.maxListedCommitCount();
    }

    @Override
    public boolean needsBody(SignedCommit commit) {
      listedCommits.add(commit);
      return false;
    }

    @Override
    public void onSegment(CommittedSegment segment) {
      throw new IllegalStateException("no segment body was requested");
    }

    private CompletableFuture<Void> copyBases() {
      return search
          .listBases()
          .thenCompose(bases -> {
            skippedDots = skippedDots.computeUnion(ParsedCheckpoint.collectDots(bases));
            List<ParsedCheckpoint> newBases =
                ParsedCheckpoint.removeSuperseded(bases).stream()
                    .filter(base -> !completeBaseIds.contains(base.getId()))
                    .toList();
            return AsyncLoop.runForEach(
                scheduler, newBases, 1, base -> copyCheckpoint(base).thenAccept(this::addBase));
          });
    }

    private CompletableFuture<BackupCatalog.Base> copyCheckpoint(ParsedCheckpoint checkpoint) {
      AtomicBoolean isComplete = new AtomicBoolean(true);
      ByteString header =
          ParsedCheckpoint.encodeHeader(checkpoint.vector(), List.of(), checkpoint.entryPages());
      return walk.walkCheckpoint(
              checkpoint,
              (_, message) -> {
                isComplete.set(false);
                problems.addProblem(message);
              })
          .thenCompose(_ -> volumes.checkWrites())
          .thenCompose(_ -> volumes.addBytes(header))
          .thenApply(chunks ->
              new BackupCatalog.Base(
                  checkpoint.checkpoint(), chunks, checkpoint.vector(), isComplete.get()));
    }

    private void addBase(BackupCatalog.Base base) {
      if (!catalog.runs.isEmpty() && !collectStoredDots().containsAll(base.vector())) {
        warnings.add(
            "the grid has collected changes before %s that no run had copied; run more often"
                .formatted(Instant.ofEpochMilli(base.checkpoint().timeMillis())));
      }
      volumes.addBase(base);
      if (base.isComplete()) {
        completeBaseIds.add(base.checkpoint().id());
      }
    }

    /** Returns whether the log has further commits. */
    private CompletableFuture<Boolean> copyNextCommits() {
      listedCommits.clear();
      requestedCount = 0;
      return search
          .searchSegments("", this)
          .thenCompose(searchProblems -> {
            isPartial |= !searchProblems.isEmpty();
            searchProblems.forEach(problems::addProblem);
            listedCommits.sort(Comparator.comparing(SignedCommit::firstDot));
            return AsyncLoop.runForEach(
                scheduler,
                ChunkLayout.groupElements(
                    listedCommits,
                    commit -> Math.max(MIN_RECORDS_PER_COMMIT, commit.recordCount()),
                    MAX_BLOCK_RECORD_COUNT),
                1,
                block -> copyBlock(block.elements()));
          })
          .thenApply(
              _ -> requestedCount > settings.maxListedCommitCount() && !listedCommits.isEmpty());
    }

    private CompletableFuture<Void> copyBlock(List<SignedCommit> commits) {
      DotSet dots = SignedCommit.collectDots(commits);
      skippedDots = skippedDots.computeUnion(dots);
      List<DotSet> failures = new ArrayList<>();
      BackupCommits.Builder encoded = BackupCommits.newBuilder();
      commits.forEach(commit -> encoded.addCommits(commit.signed()));
      return walk.walkCommits(
              commits,
              (commitDots, message) -> {
                failures.add(commitDots);
                problems.addProblem(message);
              })
          .thenCompose(_ -> volumes.checkWrites())
          .thenCompose(_ -> volumes.addBytes(encoded.build().toByteString()))
          .thenAccept(chunks -> {
            DotSet incomplete = failures.stream().reduce(DotSet.EMPTY, DotSet::computeUnion);
            volumes.addBlock(new BackupCatalog.Block(chunks, dots, incomplete));
            completeDots = completeDots.computeUnion(dots.computeDifference(incomplete));
          });
    }
  }
}
