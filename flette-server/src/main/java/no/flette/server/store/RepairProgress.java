package no.flette.server.store;

import java.util.Objects;
import no.flette.core.ServerSet;
import no.flette.grid.format.FormatException;
import no.flette.grid.format.WireTypes;
import no.flette.server.proto.PeerCursorRow;
import no.flette.server.proto.ScrubRow;
import no.flette.server.proto.WriteOffsRow;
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

  public ServerSet getWrittenOffServers() {
    byte[] key = Table.WRITE_OFFS.encodeKey();
    WriteOffsRow row = index.getMessage(key, WriteOffsRow.parser());
    try {
      return row == null ? ServerSet.EMPTY : WireTypes.toServerSet(row.getServers());
    } catch (FormatException _) {
      throw index.invalidateIndex(key);
    }
  }

  public void saveWrittenOffServers(ServerSet servers) {
    index.putMessage(
        Table.WRITE_OFFS.encodeKey(),
        WriteOffsRow.newBuilder().setServers(WireTypes.toProto(servers)).build());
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
