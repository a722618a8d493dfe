package no.flette.server.service;

import java.util.Set;
import no.flette.core.DotSet;
import no.flette.grid.format.WireTypes;
import no.flette.grid.proto.LogPage;
import no.flette.grid.proto.RecentCommits;
import no.flette.server.store.CommitIndex;
import no.flette.server.store.CommitKey;
import no.flette.server.store.ShareStore;
import no.flette.server.store.StoredCheckpoint;
import no.flette.server.store.StoredCommit;
import org.jspecify.annotations.Nullable;

/**
 * Lists the commits beyond some checkpoints. What they cover costs one index seek per replica,
 * whatever the number of its commits.
 *
 * @param checkpointIds the first word of each
 * @param afterSequence the commits up to this sequence number are omitted
 */
record RecentCommitScan(ShareStore store, Set<Long> checkpointIds, long afterSequence) {
  private static final int MAX_PAGE_ROW_COUNT = 256;

  RecentCommits scanPage(CommitKey afterKey) {
    CommitIndex commits = store.getCommits();
    RecentCommits.Builder page = RecentCommits.newBuilder();
    CommitKey scannedKey = afterKey;
    for (int rowCount = 0; rowCount < MAX_PAGE_ROW_COUNT; rowCount++) {
      StoredCommit stored = commits.findNextCommit(scannedKey);
      if (stored == null) {
        return page.build();
      }
      scannedKey = stored.getKey();
      DotSet.Interval covered = findCoveringInterval(scannedKey);
      if (covered != null) {
        scannedKey = new CommitKey(scannedKey.folderId(), covered.replicaId(), covered.last());
      } else if (stored.sequence() > afterSequence) {
        page.addEntries(
            LogPage.Entry.newBuilder()
                .setKey(scannedKey.toProto())
                .setHolders(WireTypes.toProto(stored.commit().holders())));
      }
    }
    return page.setScannedKey(scannedKey.toProto()).build();
  }

  private DotSet.@Nullable Interval findCoveringInterval(CommitKey key) {
    for (StoredCheckpoint stored :
        store.getCheckpoints().listCheckpoints(key.folderId()).reversed()) {
      DotSet vector = stored.parsed().vector();
      int index = vector.findIntervalIndex(key.getLastDot());
      if (index >= 0 && (stored.isBase() || checkpointIds.contains(stored.getId().word0()))) {
        return vector.getInterval(index);
      }
    }
    return null;
  }
}
