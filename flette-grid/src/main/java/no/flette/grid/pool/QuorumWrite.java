package no.flette.grid.pool;

import static no.flette.grid.placement.Placement.HOLDER_COUNT;

import java.io.IOException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import no.flette.core.ServerSet;
import no.flette.grid.placement.Sites;
import no.flette.grid.pool.AttemptGroup.Attempt;
import no.flette.grid.proto.Failure;
import no.flette.grid.rpc.RemoteException;
import no.flette.platform.Lane;
import org.jspecify.annotations.Nullable;

/**
 * Runs an idempotent write until it has succeeded on 10 distinct servers. A server that fails or is
 * overdue is substituted by the best one not tried yet, and the first 10 successes within the
 * {@linkplain Sites site limit} win. If the reachable servers with working disks cannot meet that
 * limit, any 10 do, and repair adds shares at other sites.
 */
public final class QuorumWrite {
  /** The write to one server. */
  public interface Action {
    CompletableFuture<Void> writeToServer(Attempt attempt);

    /** Returns whether a write to fewer than 10 servers only leaves garbage. */
    default boolean isUselessWithoutQuorum() {
      return true;
    }

    /** Called once for each tried server that is not a holder, after its attempt has ended. */
    default void releaseServer(GridServer server, boolean hasQuorum) {}
  }

  private final ServerPool pool;
  private final Supplier<List<GridServer>> candidates;
  private final Action action;
  private final AttemptGroup attempts;
  private final BitSet triedNumbers = new BitSet();
  private final List<GridServer> holders = new ArrayList<>();
  private final List<GridServer> releasedServers = new ArrayList<>();
  private final CompletableFuture<ServerSet> result = new CompletableFuture<>();
  private @Nullable IOException lastFailure;

  private QuorumWrite(
      ServerPool pool, Lane lane, Supplier<List<GridServer>> candidates, Action action) {
    this.pool = pool;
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
    if (holders.size() < HOLDER_COUNT
        && holders.size() + attempts.countTimelyAttempts() >= HOLDER_COUNT
        && pool.getSites().equals(Sites.NONE)) {
      return;
    }
    List<Integer> planned = planHolders();
    if (planned.size() == HOLDER_COUNT && listNumbers(holders).containsAll(planned)) {
      holders.stream()
          .filter(server -> !planned.contains(server.getNumber()))
          .forEach(releasedServers::add);
      holders.removeAll(releasedServers);
      finishWrite(/* hasQuorum= */ true);
      return;
    }
    selectNextServers(planned).stream()
        .filter(number -> !triedNumbers.get(number))
        .map(pool::getServer)
        .toList()
        .forEach(this::startAttempt);
    if (attempts.isIdle()) {
      finishWrite(/* hasQuorum= */ false);
    }
  }

  /**
   * Servers that were full go first if the write needs them. Otherwise each retry would leave
   * another copy of its shares on all the others.
   */
  private List<Integer> selectNextServers(List<Integer> planned) {
    if (!action.isUselessWithoutQuorum()) {
      return planned;
    }
    if (planned.size() < HOLDER_COUNT
        && lastFailure != null
        && RemoteException.hasCode(lastFailure, Failure.Code.DISK_FULL)) {
      return List.of();
    }
    List<Integer> fullNumbers =
        listNumbers(
            pool.listReachableServers().stream()
                .filter(
                    server -> server.getHealth().hasRefusedShares() && !holders.contains(server))
                .toList());
    List<Integer> refusing = planned.stream().filter(fullNumbers::contains).toList();
    return refusing.isEmpty() ? planned : refusing;
  }

  /**
   * Selects among the finished servers, then the timely ones, then those not tried yet. Overdue
   * ones serve only the site limit.
   */
  private List<Integer> planHolders() {
    List<Integer> order = new ArrayList<>(listNumbers(holders));
    order.addAll(listNumbers(attempts.listTimelyServers()));
    List<Integer> planned = pool.selectHolders(order);
    if (planned.size() == HOLDER_COUNT && !pool.getSites().exceedsLimit(planned)) {
      return planned;
    }
    order.addAll(listNumbers(listUntriedServers()));
    planned = pool.selectHolders(order);
    if (!pool.getSites().exceedsLimit(planned)) {
      return planned;
    }
    // Lateness is no reason to exceed the limit. A silent server's connection closes by itself.
    order.addAll(listNumbers(attempts.listOverdueServers()));
    if (!attempts.isIdle()) {
      pool.probeServers();
    }
    long nowNanos = pool.getEnvironment().clock().getMonotonicNanos();
    List<Integer> workingNumbers =
        listNumbers(
            pool.listReachableServers().stream()
                .filter(GridServer::receivesRequests)
                .filter(server -> server.getHealth().hasWorkingDisk(nowNanos))
                .toList());
    return pool.getSites().selectHolders(order, workingNumbers::contains);
  }

  private List<GridServer> listUntriedServers() {
    return candidates.get().stream()
        .filter(server -> !triedNumbers.get(server.getNumber()))
        .toList();
  }

  private static List<Integer> listNumbers(List<GridServer> servers) {
    return servers.stream().map(GridServer::getNumber).toList();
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
          recordResult(server, releasedServers);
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
    releasedServers.forEach(server -> action.releaseServer(server, hasQuorum));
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
