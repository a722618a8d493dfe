package no.flette.grid.pool;

import static no.flette.grid.placement.Placement.HOLDER_COUNT;

import java.io.IOException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import no.flette.core.ServerSet;
import no.flette.grid.pool.AttemptGroup.Attempt;
import no.flette.platform.Lane;
import org.jspecify.annotations.Nullable;

/**
 * Runs an idempotent write until it has succeeded on 10 distinct servers. A server that fails or is
 * overdue is substituted by the best one not tried yet, and the first 10 successes win.
 */
public final class QuorumWrite {
  /** The write to one server. */
  public interface Action {
    CompletableFuture<Void> writeToServer(Attempt attempt);

    /** Called once for each tried server that is not a holder, after its attempt has ended. */
    default void releaseServer(GridServer server, boolean hasQuorum) {}
  }

  private final Supplier<List<GridServer>> candidates;
  private final Action action;
  private final AttemptGroup attempts;
  private final BitSet triedNumbers = new BitSet();
  private final List<GridServer> holders = new ArrayList<>();
  private final List<GridServer> failedServers = new ArrayList<>();
  private final CompletableFuture<ServerSet> result = new CompletableFuture<>();
  private @Nullable IOException lastFailure;

  private QuorumWrite(
      ServerPool pool, Lane lane, Supplier<List<GridServer>> candidates, Action action) {
    this.candidates = candidates;
    this.action = action;
    this.attempts = new AttemptGroup(pool, lane, Direction.UPLOAD, this::advanceWrite);
  }

  /**
   * Returns the 10 holders. Fails once every candidate has been tried.
   *
   * @param candidates returns the servers that are now reachable, best first
   */
  public static CompletableFuture<ServerSet> startWrite(
      ServerPool pool, Lane lane, Supplier<List<GridServer>> candidates, Action action) {
    QuorumWrite write = new QuorumWrite(pool, lane, candidates, action);
    write.advanceWrite();
    return write.result;
  }

  private void advanceWrite() {
    // A server that left the membership no longer counts towards durability.
    holders.removeIf(GridServer::isClosed);
    if (holders.size() == HOLDER_COUNT) {
      finishWrite(/* hasQuorum= */ true);
      return;
    }
    int neededCount = HOLDER_COUNT - holders.size() - attempts.countTimelyAttempts();
    if (neededCount > 0) {
      candidates.get().stream()
          .filter(server -> !triedNumbers.get(server.getNumber()))
          .limit(neededCount)
          .toList()
          .forEach(this::startAttempt);
    }
    if (attempts.isIdle()) {
      finishWrite(/* hasQuorum= */ false);
    }
  }

  private void startAttempt(GridServer server) {
    triedNumbers.set(server.getNumber());
    Attempt attempt = attempts.startAttempt(server);
    attempts.observeResult(
        attempt,
        action.writeToServer(attempt),
        _ -> recordResult(server, holders),
        error -> {
          lastFailure = error;
          recordResult(server, failedServers);
        });
  }

  private void recordResult(GridServer server, List<GridServer> outcome) {
    if (attempts.isClosed()) {
      // The write fails only when no attempt is running, so this one was surplus.
      action.releaseServer(server, /* hasQuorum= */ true);
    } else {
      outcome.add(server);
      advanceWrite();
    }
  }

  private void finishWrite(boolean hasQuorum) {
    attempts.close();
    failedServers.forEach(server -> action.releaseServer(server, hasQuorum));
    if (hasQuorum) {
      result.complete(new ServerSet(holders.stream().map(GridServer::getNumber).toList()));
      return;
    }
    holders.forEach(server -> action.releaseServer(server, /* hasQuorum= */ false));
    String cause = lastFailure == null ? "no other server is reachable" : lastFailure.getMessage();
    result.completeExceptionally(
        new IOException(
            "only %d of the required %d servers stored the data: %s"
                .formatted(holders.size(), HOLDER_COUNT, cause),
            lastFailure));
  }
}
