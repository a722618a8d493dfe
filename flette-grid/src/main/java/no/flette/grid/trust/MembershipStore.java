package no.flette.grid.trust;

import java.io.IOException;
import java.util.ArrayDeque;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import no.flette.core.Hash;
import no.flette.grid.proto.Signed;
import no.flette.platform.Lane;
import no.flette.platform.Scheduler;
import no.flette.platform.fs.FileOperations;
import no.flette.platform.fs.FileSystem;
import org.jspecify.annotations.Nullable;

/**
 * A node's membership, kept in one file of its home directory that also pins the administrator's
 * public key. Confined to the event loop, except {@link #getMembership}.
 */
public final class MembershipStore {
  public static final String FILE_NAME = "membership";

  private static final long MAX_QUEUED_BYTES = 64 << 20;
  private static final long MIN_MERGE_BYTES = 16 << 10;

  private record Merge(List<Signed> statements, long sizeBytes, CompletableFuture<Void> result) {}

  private final Scheduler scheduler;

  /** Null if the store is only in memory. */
  private final @Nullable FileSystem home;

  private final Set<Runnable> listeners = new LinkedHashSet<>();
  private final Queue<Merge> merges = new ArrayDeque<>();
  private final FetchQueue fetches;
  private volatile Membership current;
  private Hash savedDigest;
  private long queuedBytes;

  private MembershipStore(Scheduler scheduler, @Nullable FileSystem home, Membership membership) {
    this.scheduler = scheduler;
    this.home = home;
    this.fetches = new FetchQueue(scheduler);
    this.current = membership;
    this.savedDigest = membership.getDigest();
  }

  /** Writes {@code membership} to a home directory that no store has open. Blocks. */
  public static void createStore(FileSystem home, Membership membership) throws IOException {
    FileOperations.writeAtomically(home, FILE_NAME, membership.toBytes());
  }

  /** Reads the membership in {@code home}, which a running node may have open. Blocks. */
  public static Membership loadMembership(FileSystem home) throws IOException {
    return loadMembership(home, SignatureVerifier.ED25519);
  }

  /** Opens the store in {@code home}. Blocks. */
  public static MembershipStore openStore(Scheduler scheduler, FileSystem home) throws IOException {
    return openStore(scheduler, home, SignatureVerifier.ED25519);
  }

  /** Opens a store whose memberships check statements and commits with {@code verifier}. */
  public static MembershipStore openStore(
      Scheduler scheduler, FileSystem home, SignatureVerifier verifier) throws IOException {
    return new MembershipStore(scheduler, home, loadMembership(home, verifier));
  }

  /** Returns a store that starts with {@code membership}, and writes no file. */
  public static MembershipStore createMemoryStore(Scheduler scheduler, Membership membership) {
    return new MembershipStore(scheduler, null, membership);
  }

  /** Returns the current membership. Thread-safe. */
  public Membership getMembership() {
    return current;
  }

  public FetchQueue getFetchQueue() {
    return fetches;
  }

  /** Runs {@code listener} on the loop after each change, until it is removed. */
  public void addListener(Runnable listener) {
    listeners.add(listener);
  }

  public void removeListener(Runnable listener) {
    listeners.remove(listener);
  }

  /**
   * Verifies and adds {@code statements}, and completes once they are durable. If one is invalid,
   * none is added. If only the write fails, they still apply, so that a full disk cannot delay a
   * revocation, and the next merge repeats the write.
   */
  public CompletableFuture<Void> mergeStatements(List<Signed> statements) {
    if (statements.isEmpty()) {
      return CompletableFuture.completedFuture(null);
    }
    if (queuedBytes >= MAX_QUEUED_BYTES) {
      return CompletableFuture.failedFuture(
          new IOException(queuedBytes + " bytes of membership statements are already queued"));
    }
    long sizeBytes = statements.stream().mapToLong(Signed::getSerializedSize).sum();
    Merge merge =
        new Merge(statements, Math.max(sizeBytes, MIN_MERGE_BYTES), new CompletableFuture<>());
    queuedBytes += merge.sizeBytes();
    merges.add(merge);
    if (merges.size() == 1) {
      startMerge();
    }
    return merge.result();
  }

  private static Membership loadMembership(FileSystem home, SignatureVerifier verifier)
      throws IOException {
    return Membership.parseMembership(FileOperations.readAll(home, FILE_NAME), verifier);
  }

  private void startMerge() {
    Membership base = current;
    List<Signed> statements = merges.element().statements();
    scheduler.observeFuture(
        scheduler.offloadWork(Lane.INTERACTIVE, () -> base.mergeStatements(statements)),
        this::applyAndSave,
        this::finishMerge);
  }

  private void applyAndSave(Membership merged) {
    if (!merged.getDigest().equals(current.getDigest())) {
      current = merged;
      List.copyOf(listeners).forEach(Runnable::run);
    }
    if (home == null || merged.getDigest().equals(savedDigest)) {
      finishMerge(null);
      return;
    }
    scheduler.observeFuture(
        scheduler.offloadWork(
            Lane.INTERACTIVE,
            () -> {
              createStore(home, merged);
              return merged.getDigest();
            }),
        digest -> {
          savedDigest = digest;
          finishMerge(null);
        },
        this::finishMerge);
  }

  private void finishMerge(@Nullable IOException error) {
    queuedBytes -= merges.element().sizeBytes();
    CompletableFuture<Void> result = merges.remove().result();
    if (!merges.isEmpty()) {
      startMerge();
    }
    if (error == null) {
      result.complete(null);
    } else {
      result.completeExceptionally(error);
    }
  }
}
