package no.flette.server.store;

import no.flette.grid.format.FormatException;
import no.flette.core.ServerSet;
import no.flette.grid.format.WireTypes;
import java.util.List;
import no.flette.server.proto.CoveredSitesRow;
import java.util.Objects;
import no.flette.server.proto.PeerCursorRow;
import no.flette.server.proto.ScrubRow;
import org.jspecify.annotations.Nullable;

/** How far recovery, anti-entropy and scrubbing have come. Losing it only repeats work. */
public final class RepairProgress {
  private final Index index;

  RepairProgress(Index index) {
    this.index = index;
  }

  /** Returns whether this disk has completed a recovery. */
  public boolean isIntact() {
    return index.containsKey(Table.INTACT.encodeKey());
  }

  public void markIntact() {
    index.putKey(Table.INTACT.encodeKey());
    index.commitWrites();
  }

  public List<ServerSet> listCoveredSites() {
    byte[] key = Table.COVERED_SITES.encodeKey();
    CoveredSitesRow row = index.getMessage(key, CoveredSitesRow.parser());
    try {
      return row == null ? List.of() : WireTypes.toServerSets(row.getSitesList());
    } catch (FormatException _) {
      throw index.invalidateIndex(key);
    }
  }

  public void saveCoveredSites(List<ServerSet> sites) {
    index.putMessage(Table.COVERED_SITES.encodeKey(), CoveredSitesRow.newBuilder().addAllSites(WireTypes.toServerSetProtos(sites)).build());
    index.commitWrites();
  }

  public PeerCursorRow getPeerCursor(int peer) {
    return Objects.requireNonNullElse(
        index.getMessage(Table.PEER_CURSOR.encodeKey(peer), PeerCursorRow.parser()),
        PeerCursorRow.getDefaultInstance());
  }

  public void savePeerCursor(int peer, PeerCursorRow row) {
    index.putMessage(Table.PEER_CURSOR.encodeKey(peer), row);
    index.commitWrites();
  }

  public @Nullable ScrubRow findScrubPosition() {
    return index.getMessage(Table.SCRUB.encodeKey(), ScrubRow.parser());
  }

  public void saveScrubPosition(ScrubRow row) {
    index.putMessage(Table.SCRUB.encodeKey(), row);
    index.commitWrites();
  }
}
