package no.flette.grid.milestone;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiPredicate;
import java.util.stream.Collectors;
import no.flette.core.Chain;
import no.flette.core.Change;
import no.flette.core.CheckpointEntry;
import no.flette.core.ChunkRef;
import no.flette.core.Dot;
import no.flette.core.DotSet;
import no.flette.core.Hash;
import no.flette.core.Item;
import no.flette.core.LiveRecord;
import no.flette.core.PathKeys;
import no.flette.core.PathState;
import no.flette.core.Version;
import no.flette.grid.checkpoint.PageUpload;
import no.flette.grid.coding.FolderKeys;
import no.flette.grid.coding.PackBuilder;
import no.flette.grid.format.ChunkSalts;
import no.flette.grid.format.FormatException;
import no.flette.grid.format.ParsedCheckpoint;
import no.flette.grid.format.SignedCheckpoint;
import no.flette.grid.history.FileScope;
import no.flette.grid.history.LogSearch;
import no.flette.grid.proto.MilestoneLabel;
import no.flette.grid.trust.Checkpoints;
import no.flette.platform.AsyncLoop;
import no.flette.platform.Environment;
import no.flette.platform.Futures;
import no.flette.platform.Lane;

/**
 * Writes one milestone. Servers first pin a draft, which expires by itself. The milestone is signed
 * only after 10 servers have confirmed each part of that, so a listed milestone has all its
 * content.
 */
final class MilestoneUpload {
  private static final Duration DRAFT_KEEP_DURATION = Duration.ofDays(1);
  private static final int MAX_DRAFT_COUNT = 4;

  /** The records of an entry have the dots 1, 2, ... of this replica. */
  private static final long REPLICA_ID = 1;

  private static final DotSet VECTOR = DotSet.ofRange(REPLICA_ID, 1, Integer.MAX_VALUE);

  private final MilestoneContext context;
  private final Environment environment;
  private final BiPredicate<String, Version> isIgnored;
  private final Duration keepDuration;
  private final String writerName;
  private final FolderKeys keys;
  private final PageUpload pages;
  private final MilestoneLabel.Builder label = MilestoneLabel.newBuilder();

  MilestoneUpload(
      MilestoneContext context,
      String name,
      BiPredicate<String, Version> isIgnored,
      Duration keepDuration)
      throws IOException {
    FormatException.checkRange(
        "keep duration in s",
        keepDuration.toSeconds(),
        1,
        Checkpoints.MAX_KEEP_DURATION.toSeconds());
    label
        .setName(Milestone.normalizeName(name))
        .setRetirementMillis(
            context
                .permissions()
                .getMembership()
                .getRetirementMillis(context.permissions().getFolderId()));
    this.context = context;
    this.isIgnored = isIgnored;
    this.environment = context.pool().getEnvironment();
    this.keepDuration = keepDuration;
    this.writerName = context.permissions().getDeviceName();
    this.keys = context.permissions().getKeys();
    this.pages = new PageUpload(environment, context.transfer(), PackBuilder::new);
  }

  CompletableFuture<StoredMilestone> startUpload(LogSearch search, FileScope scope) {
    label.setPath(scope.getRoot());
    return StateWindows.visitWindows(search, scope, this::uploadWindow)
        .thenCompose(_ -> Futures.startOperation(this::uploadLabel))
        .thenCompose(header ->
            signMilestone(header, /* isVerified= */ false)
                .thenCompose(this::readEntriesBack)
                .thenCompose(_ -> pinDraft(header, 1))
                .thenCompose(_ -> publishMilestone(header, /* isVerified= */ true)));
  }

  private CompletableFuture<Void> uploadWindow(NavigableMap<String, List<Version>> versionsByPath) {
    return environment
        .scheduler()
        .offloadWork(
            Lane.BULK,
            () -> {
              versionsByPath.forEach(
                  (path, versions) -> versions.removeIf(version -> isIgnored.test(path, version)));

              return sortPaths(versionsByPath);
            })
        .thenCompose(
            paths -> AsyncLoop.repeatStep(environment.scheduler(), () -> uploadPack(paths)));
  }

  /**
   * Returns the paths in index order. A reader gets a path before its descendants, so an implied
   * directory that has the name of a file gets a version.
   */
  private static Queue<Map.Entry<String, List<Version>>> sortPaths(
      NavigableMap<String, List<Version>> versionsByPath) {
    versionsByPath.forEach((path, versions) -> {
      String next = versionsByPath.ceilingKey(path + "/");
      if (next != null
          && !versions.isEmpty()
          && PathKeys.isWithin(next, path)
          && versions.stream().noneMatch(version -> version.item() instanceof Item.Directory)) {
        versions.add(
            versions.getFirst().withItem(new Item.Directory()).withDot(new Dot(REPLICA_ID, 1)));
      }
    });
    return versionsByPath.entrySet().stream()
        .sorted(Map.Entry.comparingByKey(PathKeys::compareInIndexOrder))
        .collect(Collectors.toCollection(ArrayDeque::new));
  }

  /** Returns whether some of {@code paths} remain. */
  private CompletableFuture<Boolean> uploadPack(Queue<Map.Entry<String, List<Version>>> paths) {
    while (!paths.isEmpty() && !pages.isPackFull()) {
      Map.Entry<String, List<Version>> next = paths.remove();
      addEntry(next.getKey(), next.getValue());
    }
    return pages.uploadPages().thenApply(_ -> !paths.isEmpty());
  }

  private void addEntry(String path, List<Version> versions) {
    Chain chain = Objects.requireNonNull(Chain.ofLegacyDirectory(path));
    List<LiveRecord> records = new ArrayList<>(versions.size());
    for (Version version : versions) {
      Change keep = new Change.Keep(version, List.of(), List.of(), DotSet.EMPTY);
      records.add(
          new LiveRecord(
              new Dot(REPLICA_ID, records.size() + 1L), "", 0, version.holders(), chain, keep));
      if (!(version.item() instanceof Item.Directory)) {
        label
            .setFileCount(label.getFileCount() + 1)
            .setByteCount(label.getByteCount() + version.item().getFileSize());
      }
    }
    pages.addEntry(new CheckpointEntry(path, new PathState(records, DotSet.EMPTY)));
  }

  /** Returns the header. */
  private CompletableFuture<ByteString> uploadLabel() throws IOException {
    for (PageUpload.Span span : pages.listSpans()) {
      label.addSpans(
          MilestoneLabel.PageSpan.newBuilder()
              .setFirstPath(span.firstPath())
              .setLastPath(span.lastPath()));
    }
    PackBuilder pack = new PackBuilder(environment.random(), keys);
    byte[] plaintext = StoredMilestone.LABEL_ENVELOPE.wrapMessage(label.build());
    List<ChunkRef> chunks =
        pack.appendSplit(ChunkSalts.insertSalts(plaintext, environment.random()));
    return pages
        .storePack(pack.buildPack())
        .thenApply(_ -> ParsedCheckpoint.appendLabel(pages.encodeHeader(VECTOR, Map.of()), chunks));
  }

  private CompletableFuture<Void> readEntriesBack(StoredMilestone milestone) {
    MilestoneReader reader =
        MilestoneReader.openOnGrid(context, milestone, MilestoneReader.Query.ofSubtree(""));
    return AsyncLoop.repeatStep(
        environment.scheduler(), () -> reader.readBatch().thenApply(batch -> !batch.isEmpty()));
  }

  /** A substitute pins only the shares that it had before a draft, so it needs a further one. */
  private CompletableFuture<Void> pinDraft(ByteString header, int draftCount) {
    return publishMilestone(header, /* isVerified= */ false)
        .thenCompose(draft -> new PinCheck(context, draft.parsed()).confirmParts())
        .thenCompose(isConfirmed -> {
          if (isConfirmed) {
            return completedFuture(null);
          }
          return draftCount < MAX_DRAFT_COUNT
              ? pinDraft(header, draftCount + 1)
              : failedFuture(
                  new IOException(
                      "the milestone is not saved: fewer than 10 servers pinned some of its content in %d attempts"
                          .formatted(draftCount)));
        });
  }

  private CompletableFuture<StoredMilestone> publishMilestone(
      ByteString header, boolean isVerified) {
    return signMilestone(header, isVerified)
        .thenCompose(stored ->
            pages.putCheckpoint(stored.parsed().checkpoint(), header).thenApply(_ -> stored));
  }

  private CompletableFuture<StoredMilestone> signMilestone(ByteString header, boolean isVerified) {
    return context
        .pool()
        .getGridClock()
        .getOffsetMillis()
        .thenCompose(offsetMillis -> {
          Checkpoints.Draft draft =
              new Checkpoints.Draft(
                  context.permissions().getFolderId(),
                  writerName,
                  environment.clock().getWallMillis() + offsetMillis,
                  Hash.computeHash(header.toByteArray()),
                  pages.getEntryCount(),
                  pages.getHolders(),
                  isVerified);
          SignedCheckpoint signed =
              context
                  .permissions()
                  .signMilestone(draft, isVerified ? keepDuration : DRAFT_KEEP_DURATION);
          return Futures.startOperation(() ->
              completedFuture(
                  new StoredMilestone(
                      ParsedCheckpoint.parseCheckpoint(signed, header), label.build())));
        });
  }
}
