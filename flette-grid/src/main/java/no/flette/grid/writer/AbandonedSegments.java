package no.flette.grid.writer;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.function.Supplier;
import no.flette.core.Dot;
import no.flette.grid.pool.GridServer;
import no.flette.grid.pool.ServerPool;
import no.flette.grid.proto.Abort;
import no.flette.grid.proto.ListPrepared;
import no.flette.grid.proto.PreparedList;
import no.flette.grid.proto.Request;
import no.flette.grid.trust.FolderPermissions;
import no.flette.platform.Lane;
import no.flette.platform.Scheduler;

/**
 * Aborts the segments that earlier runs of this device prepared and never committed.
 *
 * <p>A commit exists only in its writer's index until it is sent. After a barrier and the
 * acknowledgement of this index's commits, an unknown dot can therefore be committed only by a
 * clone of this device that stopped between storing a commit and sending it. The age limit leaves
 * such a clone time to return.
 */
public final class AbandonedSegments {
  private static final Duration MIN_AGE = Duration.ofDays(30);
  private static final Duration FIRST_DELAY = Duration.ofMinutes(10);
  private static final Duration INTERVAL = Duration.ofDays(1);

  private final ServerPool pool;
  private final Scheduler scheduler;
  private final FolderPermissions permissions;
  private final Supplier<CompletableFuture<Void>> barrier;
  private final Predicate<Dot> isInUse;

  /**
   * Creates an idle instance.
   *
   * @param barrier completes when the knowledge has every acknowledged commit and all own commits
   *     are acknowledged
   * @param isInUse whether a dot is merged or belongs to the current replica
   */
  public AbandonedSegments(
      ServerPool pool,
      FolderPermissions permissions,
      Supplier<CompletableFuture<Void>> barrier,
      Predicate<Dot> isInUse) {
    this.pool = pool;
    this.scheduler = pool.getEnvironment().scheduler();
    this.permissions = permissions;
    this.barrier = barrier;
    this.isInUse = isInUse;
  }

  public void startAborts() {
    scheduleSweep(FIRST_DELAY);
  }

  private void scheduleSweep(Duration delay) {
    scheduler.scheduleTask(
        delay,
        () ->
            scheduler.observeFuture(
                barrier.get(),
                _ -> {
                  if (permissions.findWriteProblem().isEmpty()) {
                    pool.listReachableServers().forEach(this::sweepServer);
                  }
                  scheduleSweep(INTERVAL);
                },
                _ -> scheduleSweep(FIRST_DELAY)));
  }

  private void sweepServer(GridServer server) {
    Request.Builder request = Request.newBuilder().setFolderId(permissions.getFolderId().value());
    scheduler.observeFuture(
        server.sendRequest(
            Lane.BULK, request.setListPrepared(ListPrepared.getDefaultInstance()).build()),
        response -> {
          for (PreparedList.Entry entry : response.getPrepared().getEntriesList()) {
            if (entry.getAgeMillis() >= MIN_AGE.toMillis()
                && !isInUse.test(new Dot(entry.getReplicaId(), entry.getFirstCounter()))) {
              server.sendCleanup(
                  request.setAbort(Abort.newBuilder().setSegmentId(entry.getSegmentId())).build());
            }
          }
        },
        _ -> {});
  }
}
