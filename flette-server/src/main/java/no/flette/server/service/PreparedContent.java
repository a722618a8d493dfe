package no.flette.server.service;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import no.flette.core.Hash;
import no.flette.core.PackId;
import no.flette.grid.FolderId;
import no.flette.grid.format.PackRanges;
import no.flette.grid.format.ShareMessages;
import no.flette.grid.format.SignedCommit;
import no.flette.grid.proto.Share;
import no.flette.server.store.ShareData;

/**
 * Keeps the shares of one connection's latest small Prepare per folder until its commit, whose
 * announcement then carries them. That saves each reader a round trip and three requests.
 */
final class PreparedContent {
  /** Corresponds to saves of 48 KiB. A reader receives these bytes even if it needs none. */
  static final int MAX_SHARE_BYTES = 16 << 10;

  private static final int MAX_SHARE_COUNT = 32;

  private record Entry(Hash segmentId, List<ShareData> shares) {}

  private final Map<FolderId, Entry> entriesByFolder = new HashMap<>();

  void recordPrepare(FolderId folderId, Hash segmentId, List<ShareData> shares) {
    if (shares.size() <= MAX_SHARE_COUNT
        && PackRanges.sumLengths(shares.stream().map(ShareData::range).toList())
            <= MAX_SHARE_BYTES) {
      entriesByFolder.put(folderId, new Entry(segmentId, shares));
    }
  }

  /** Returns the shares that were prepared with {@code commit}, without those of its body. */
  List<Share> removeShares(SignedCommit commit) {
    Entry entry = entriesByFolder.get(commit.folder());
    if (entry == null || !entry.segmentId().equals(commit.segmentId())) {
      return List.of();
    }
    entriesByFolder.remove(commit.folder());
    PackId bodyPackId = commit.body().getFirst().range().packId();
    return entry.shares().stream()
        .filter(share -> !share.range().packId().equals(bodyPackId))
        .map(share -> ShareMessages.createShare(share.range(), share.data()))
        .toList();
  }
}
