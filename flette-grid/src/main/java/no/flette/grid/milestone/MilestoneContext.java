package no.flette.grid.milestone;

import static java.util.concurrent.CompletableFuture.failedFuture;

import java.io.IOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import no.flette.grid.pool.GridServer;
import no.flette.grid.pool.ServerPool;
import no.flette.grid.proto.Request;
import no.flette.grid.proto.Response;
import no.flette.grid.transfer.ShareTransfer;
import no.flette.grid.trust.FolderPermissions;
import no.flette.platform.Lane;
import no.flette.platform.Scheduler;

/** What the operations on one folder's milestones share. */
public record MilestoneContext(
    ServerPool pool, FolderPermissions permissions, ShareTransfer transfer)
    implements MilestoneReports.Sender {

  Scheduler getScheduler() {
    return pool.getEnvironment().scheduler();
  }

  List<Integer> listReachableNumbers() {
    return pool.listReachableServers().stream().map(GridServer::getNumber).toList();
  }

  CompletableFuture<MilestoneReports> collectReports() {
    return MilestoneReports.collectReports(permissions.getFolderId(), listReachableNumbers(), this);
  }

  @Override
  public CompletableFuture<Response> sendRequest(int serverNumber, Request.Builder request) {
    return listReachableNumbers().contains(serverNumber)
        ? pool.getServer(serverNumber).sendRequest(Lane.INTERACTIVE, request.build())
        : failedFuture(new IOException("server " + serverNumber + " is unreachable"));
  }
}
