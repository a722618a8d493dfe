package no.flette.server.repair;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import java.io.IOException;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import no.flette.grid.FolderId;
import no.flette.grid.milestone.MilestoneReports;
import no.flette.grid.proto.MilestoneList;
import no.flette.server.feed.MilestoneLog;

/** Asks the servers about a folder's milestones, so that no single clock decides (I11). */
public record MilestoneCensus(Peers peers, MilestoneLog log) {

  /** Fails unless every available server answers. */
  public CompletableFuture<MilestoneReports> collectReports(FolderId folderId) {
    return MilestoneReports.collectReports(folderId, peers.listReachable(), peers::sendRequest)
        .thenCompose(reports -> {
          Map<Integer, MilestoneList> lists = new TreeMap<>(reports.listsByServer());
          lists.put(peers.getSelfNumber(), log.describeFolder(folderId).build());
          return lists.keySet().containsAll(peers.getAvailableServers().numbers())
              ? completedFuture(new MilestoneReports(lists))
              : failedFuture(
                  new IOException(
                      "only servers %s listed the milestones of folder %s"
                          .formatted(lists.keySet(), folderId)));
        });
  }
}
