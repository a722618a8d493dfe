package no.flette.device;

import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import no.flette.core.PathKeys;
import no.flette.device.index.Journal;
import no.flette.device.publish.Adoption.Phase;
import no.flette.device.publish.ChangeQueue;
import no.flette.device.scan.Scanner;
import no.flette.device.work.BlockedPath;
import no.flette.device.work.FolderContext;
import no.flette.platform.Lane;
import org.jspecify.annotations.Nullable;

/**
 * Continues an adoption for the files and directories that it could not read. Each such root passes
 * through the phases by itself once it is readable, so that its stale files are not published (P2).
 */
final class LateAdoption {
  private static final Duration POLL_INTERVAL = Duration.ofSeconds(2);

  private final FolderContext context;
  private final Journal journal;
  private final ChangeQueue changes;
  private final Scanner scanner;
  private final UnreadablePaths unreadable;
  private final Supplier<CompletableFuture<Void>> matchHistory;
  private final Map<String, Phase> phasesByRoot = new LinkedHashMap<>();
  private CompletableFuture<Void> lastRound;

  /** Creates an instance whose first round follows {@code adopted}. */
  LateAdoption(
      FolderContext context,
      ChangeQueue changes,
      Scanner scanner,
      Supplier<CompletableFuture<Void>> matchHistory,
      CompletableFuture<Void> adopted) {
    this.context = context;
    this.journal = context.index().getJournal();
    this.changes = changes;
    this.scanner = scanner;
    this.unreadable = new UnreadablePaths(changes, scanner);
    this.matchHistory = matchHistory;
    this.lastRound = adopted;
    journal.listUnreadRoots().forEach(root -> phasesByRoot.put(root, Phase.HASHING));
    context.getScheduler().observeFuture(adopted, _ -> pollRoots());
  }

  /** Completes with the unreadable paths, once every other file that was found is hashed. */
  CompletableFuture<List<String>> awaitHashing() {
    return unreadable
        .awaitWork(context.localWork()::awaitOpenTokens)
        .thenApply(paths -> paths.stream().map(BlockedPath::path).toList());
  }

  void addRoot(String path) {
    phasesByRoot.put(path, Phase.HASHING);
    journal.putUnreadRoot(path);
  }

  /** Returns the phase of the nearest root at or above {@code path}; null if there is none. */
  @Nullable Phase findPhase(String path) {
    String root =
        phasesByRoot.isEmpty() ? null : PathKeys.findAncestor(path, phasesByRoot::containsKey);
    return root == null ? null : phasesByRoot.get(root);
  }

  /** Completes once the files below the roots that are readable now are matched or queued. */
  CompletableFuture<Void> awaitMatching() {
    if (!phasesByRoot.isEmpty()) {
      lastRound = lastRound.thenCompose(_ -> awaitHashing()).thenCompose(this::matchReadRoots);
    }
    return lastRound.copy();
  }

  private void pollRoots() {
    if (!phasesByRoot.isEmpty()) {
      context
          .getScheduler()
          .observeFuture(
              awaitMatching(),
              _ -> context.getScheduler().scheduleTask(POLL_INTERVAL, this::pollRoots));
    }
  }

  private CompletableFuture<Void> matchReadRoots(List<String> unreadablePaths) {
    Set<String> blocked = Set.copyOf(unreadablePaths);
    List<String> readRoots =
        phasesByRoot.keySet().stream()
            .filter(root -> PathKeys.findAncestor(root, blocked::contains) == null)
            .toList();
    if (readRoots.isEmpty()) {
      return CompletableFuture.completedFuture(null);
    }
    unreadablePaths.stream().filter(path -> findPhase(path) != null).forEach(this::addRoot);
    readRoots.forEach(root -> phasesByRoot.put(root, Phase.MATCHING));
    return matchHistory.get().thenCompose(_ -> finishRoots(readRoots));
  }

  private CompletableFuture<Void> finishRoots(List<String> roots) {
    for (String root : roots) {
      phasesByRoot.remove(root);
      journal.removeUnreadRoot(root);
    }
    changes.retryWaiting();
    scanner.scanAll();
    // As for the adoption itself, a power loss must not repeat the matching.
    return context.index().getTransactions().syncStore(Lane.INTERACTIVE);
  }
}
