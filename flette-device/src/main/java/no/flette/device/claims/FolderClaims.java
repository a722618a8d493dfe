package no.flette.device.claims;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Stream;
import no.flette.core.Chain;
import no.flette.core.Change;
import no.flette.core.DotSet;
import no.flette.core.FileId;
import no.flette.core.Item;
import no.flette.core.Link;
import no.flette.core.LiveRecord;
import no.flette.core.NodeOperation;
import no.flette.core.PathKeys;
import no.flette.core.Version;
import no.flette.device.engine.EngineStatus;
import no.flette.device.engine.FolderEngine;
import no.flette.device.index.FolderIndex;
import no.flette.device.index.rows.Entry;
import no.flette.device.index.rows.StoredNode;
import no.flette.device.queue.OperationQueue;
import no.flette.device.queue.UserAction;
import no.flette.device.work.FolderContext;
import no.flette.device.work.Generations;
import no.flette.platform.Lane;

/** Creates, releases and lists the claims of one folder. Confined to the event loop. */
public final class FolderClaims {
  public static final Duration MAX_DURATION = Duration.ofDays(366);

  /** All claims of a folder are in one row of the index. */
  private static final int MAX_CLAIM_COUNT = 1_000;

  /** A colleague's claim is removed this long after its expiry by the servers' clock. */
  private static final Duration COLLECTION_DELAY = Duration.ofDays(7);

  private static final Duration POLL_TIMEOUT = Duration.ofSeconds(5);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(20);

  /**
   * The outcome of a command.
   *
   * @param isPublished false if the change is only queued, as on a device that is offline
   * @param claims those that the file has afterwards
   */
  public record Result(boolean isPublished, List<FileClaim> claims) {}

  private interface Command {
    CompletableFuture<Result> start() throws IOException;
  }

  private record StoredClaim(LiveRecord record, Change.Claim change, FileClaim description) {}

  private final FolderContext context;
  private final FolderIndex index;
  private final OperationQueue queue;
  private final EngineStatus status;
  private final Supplier<CompletableFuture<Void>> flushWatcher;
  private Supplier<CompletableFuture<Void>> changeObserver =
      () -> CompletableFuture.completedFuture(null);

  public FolderClaims(
      FolderContext context, FolderEngine engine, Supplier<CompletableFuture<Void>> flushWatcher) {
    this.context = context;
    this.index = context.index();
    this.queue = engine.getQueue();
    this.status = engine.getStatus();
    this.flushWatcher = flushWatcher;
  }

  /** Returns the unexpired claims of all devices, by path and then oldest first. */
  public List<FileClaim> listClaims() {
    long wallMillis = getWallMillis();
    return listStoredClaims().stream()
        .map(StoredClaim::description)
        .filter(claim -> claim.expiryMillis() > wallMillis)
        .sorted(Comparator.comparing(FileClaim::path).thenComparingLong(FileClaim::timeMillis))
        .toList();
  }

  /** Claims the file at {@code path}, in place of this device's previous claim of it. */
  public CompletableFuture<Result> claimFile(String path, Duration duration, String note)
      throws IOException {
    if (!duration.isPositive() || duration.compareTo(MAX_DURATION) > 0) {
      throw new IOException("a claim lasts from 1s to %dd".formatted(MAX_DURATION.toDays()));
    }
    if (!Change.Claim.isValidNote(note)) {
      throw new IOException(
          "the note must be one line of at most %d characters"
              .formatted(Change.Claim.MAX_NOTE_LENGTH));
    }
    requireWriteAccess();
    return runAfterCapture(path, () -> publishClaim(path, duration, note));
  }

  /**
   * Ends this device's claim of {@code path} and, if {@code isForced}, those of other devices. The
   * release is published after this device's saves of the file.
   */
  public CompletableFuture<Result> releaseFile(String path, boolean isForced) throws IOException {
    requireWriteAccess();
    return runAfterCapture(path, () -> publishRelease(path, isForced));
  }

  /** {@code observer} runs after each command has changed the index, and delays its result. */
  void setChangeObserver(Supplier<CompletableFuture<Void>> observer) {
    changeObserver = observer;
  }

  /** The user may have created, renamed or saved the file just before the command. */
  private CompletableFuture<Result> runAfterCapture(String path, Command command) {
    CompletableFuture<Void> detected =
        flushWatcher
            .get()
            .thenCompose(_ -> context.generations().awaitWork(Generations.Kind.DETECTION));
    return pollUntil(() -> detected.isDone() && !status.hasUncapturedChange(path))
        .thenCompose(_ -> {
          try {
            return command.start();
          } catch (IOException e) {
            return CompletableFuture.failedFuture(e);
          }
        });
  }

  private CompletableFuture<Result> publishClaim(String path, Duration duration, String note)
      throws IOException {
    Version version =
        findFileVersion(index.getEntry(path))
            .orElseThrow(() ->
                new IOException(
                    "'%s' is not a synced file; a directory, a link, a conflict copy or an ignored file cannot be claimed"
                        .formatted(path)));
    Predicate<FileClaim> isReplaced = claim -> claim.isOwn() && claim.path().equals(path);
    if (listClaims().stream().filter(isReplaced.negate()).count() >= MAX_CLAIM_COUNT) {
      throw new IOException(
          "folder '%s' has the maximum of %d claims; release one first"
              .formatted(context.folderName(), MAX_CLAIM_COUNT));
    }
    FileId node =
        FileId.ofRandom(Change.Claim.HOME_PATH, context.environment().random().nextLong());
    List<NodeOperation> operations = new ArrayList<>();
    addOperation(
        operations,
        new Chain(null, Link.ofNewNode(node, Change.Claim.HOME_PATH)),
        new Change.Claim(version.node(), path, getWallMillis() + duration.toMillis(), note),
        DotSet.EMPTY);
    addCollects(operations, isReplaced);
    return publishOperations(path, operations, List.of());
  }

  private CompletableFuture<Result> publishRelease(String path, boolean isForced)
      throws IOException {
    List<FileClaim> claims = listClaims(path);
    if (claims.isEmpty()) {
      throw new IOException("'%s' is not claimed".formatted(path));
    }
    if (!isForced && claims.stream().noneMatch(FileClaim::isOwn)) {
      throw new IOException(
          "'%s' is claimed by %s, and not by this device; --force releases it anyway"
              .formatted(
                  path, String.join(" and ", claims.stream().map(FileClaim::device).toList())));
    }
    if (!isForced && status.hasUncapturedChange(path)) {
      throw new IOException(
          "'%s' is still being saved; release it after 'flette wait --until acknowledged'"
              .formatted(path));
    }
    List<NodeOperation> operations = new ArrayList<>();
    addCollects(operations, claim -> claim.path().equals(path) && (isForced || claim.isOwn()));
    return publishOperations(
        path,
        operations,
        index.getEntry(path).nodes().stream()
            .map(node -> queue.findLastSequence(node.id()))
            .filter(Objects::nonNull)
            .toList());
  }

  private List<FileClaim> listClaims(String path) {
    return listClaims().stream().filter(claim -> claim.path().equals(path)).toList();
  }

  private List<StoredClaim> listStoredClaims() {
    List<StoredClaim> claims = new ArrayList<>();
    for (StoredNode node : index.getEntry(Change.Claim.HOME_PATH).nodes()) {
      for (LiveRecord record : node.state().records()) {
        if (record.change() instanceof Change.Claim claim) {
          claims.add(new StoredClaim(record, claim, describeClaim(record, claim)));
        }
      }
    }
    return claims;
  }

  private FileClaim describeClaim(LiveRecord record, Change.Claim claim) {
    return new FileClaim(
        findCurrentPath(claim),
        record.author(),
        claim.note(),
        record.timeMillis(),
        claim.expiryMillis(),
        record.author().equals(context.deviceName()),
        queue.isUnacknowledged(record.getNode()));
  }

  /**
   * An exchange of directories or a new extension replaces the node by one that was made from it.
   * One with another name may be a backup, so a file at the claimed path precedes it.
   */
  private String findCurrentPath(Change.Claim claim) {
    Chain chain = index.findChain(claim.file());
    if (chain != null) {
      return chain.getPath();
    }
    List<String> successorPaths =
        index.listDependents(claim.file()).stream()
            .map(index::findChain)
            .filter(Objects::nonNull)
            .map(Chain::getPath)
            .toList();
    String name = PathKeys.getName(claim.path());
    return successorPaths.stream()
        .filter(path -> PathKeys.getName(path).equals(name))
        .findFirst()
        .or(() ->
            streamDocumentPaths(claim.path(), successorPaths)
                .filter(path -> index.getEntry(path).hasLiveFile())
                .findFirst())
        .or(() -> successorPaths.stream().findFirst())
        .orElse(claim.path());
  }

  /** Returns where the file that was at {@code path} may be created again, after renames. */
  private Stream<String> streamDocumentPaths(String path, List<String> backupPaths) {
    String name = PathKeys.getName(path);
    Stream<String> besideBackups =
        backupPaths.stream()
            .flatMap(backup ->
                Stream.of(
                    PathKeys.joinPath(PathKeys.getParent(backup), name),
                    backup.substring(
                            0,
                            backup.length()
                                - PathKeys.getExtension(PathKeys.getName(backup)).length())
                        + PathKeys.getExtension(name)));
    Stream<String> inMovedDirectory =
        index.listHomeNodes(PathKeys.getParent(path)).stream()
            .map(node -> index.findChain(node.id()))
            .filter(Objects::nonNull)
            .map(directory -> PathKeys.joinPath(directory.getPath(), name));
    return Stream.concat(Stream.of(path), Stream.concat(besideBackups, inMovedDirectory));
  }

  private static Optional<Version> findFileVersion(Entry entry) {
    return entry.getLive().stream()
        .filter(version -> version.item() instanceof Item.File)
        .findFirst();
  }

  private void requireWriteAccess() throws IOException {
    if (!context.writeAccess().isGranted()) {
      throw new IOException(
          "this device has no write access to folder '%s'".formatted(context.folderName()));
    }
  }

  /** Adds a COLLECT for each claim that {@code isReleased} accepts, and for the expired ones. */
  private void addCollects(List<NodeOperation> operations, Predicate<FileClaim> isReleased) {
    long collectedMillis = context.findGridMillis().orElse(0) - COLLECTION_DELAY.toMillis();
    for (StoredClaim stored : listStoredClaims()) {
      FileClaim claim = stored.description();
      if (isReleased.test(claim)
          || claim.expiryMillis() <= (claim.isOwn() ? getWallMillis() : collectedMillis)) {
        LiveRecord record = stored.record();
        addOperation(operations, record.chain(), new Change.Collect(), DotSet.of(record.dot()));
      }
    }
  }

  private void addOperation(
      List<NodeOperation> operations, Chain chain, Change change, DotSet base) {
    long sequence = queue.getNextSequence() + operations.size();
    operations.add(
        new NodeOperation(sequence, getWallMillis(), chain, change, base, DotSet.EMPTY, null));
  }

  private CompletableFuture<Result> publishOperations(
      String path, List<NodeOperation> operations, List<Long> dependencies) {
    queue.addAction(
        UserAction.of(operations, Lane.INTERACTIVE, context.getGeneration())
            .withDependencies(dependencies));
    List<FileId> nodes = operations.stream().map(NodeOperation::getNode).toList();
    return index
        .getTransactions()
        .syncStore(Lane.INTERACTIVE)
        .thenCompose(_ -> changeObserver.get())
        .thenCompose(_ -> pollUntil(() -> nodes.stream().noneMatch(queue::isUnacknowledged)))
        .thenApply(isPublished -> new Result(isPublished, listClaims(path)));
  }

  /** Completes with false if {@code condition} does not hold within {@link #POLL_TIMEOUT}. */
  private CompletableFuture<Boolean> pollUntil(BooleanSupplier condition) {
    CompletableFuture<Boolean> result = new CompletableFuture<>();
    pollCondition(condition, context.getMonotonicNanos(), result);
    return result;
  }

  private void pollCondition(
      BooleanSupplier condition, long startNanos, CompletableFuture<Boolean> result) {
    boolean isTrue = condition.getAsBoolean();
    if (isTrue || context.hasElapsed(startNanos, POLL_TIMEOUT)) {
      result.complete(isTrue);
    } else {
      context
          .getScheduler()
          .scheduleTask(POLL_INTERVAL, () -> pollCondition(condition, startNanos, result));
    }
  }

  private long getWallMillis() {
    return context.environment().clock().getWallMillis();
  }
}
