package no.flette.server.store;

import java.io.IOException;
import java.util.List;
import java.util.Objects;
import no.flette.core.ServerSet;
import no.flette.grid.FolderId;
import no.flette.grid.format.FormatException;
import no.flette.grid.format.WireTypes;
import no.flette.grid.placement.HolderSet;
import no.flette.platform.store.KeyValueStore;
import no.flette.server.proto.PeerCursorRow;
import no.flette.server.proto.ScrubRow;
import no.flette.server.proto.SetListingRow;
import no.flette.server.proto.WriteOffsRow;
import org.jspecify.annotations.Nullable;

/** How far recovery, anti-entropy and scrubbing have come. Losing it only repeats work. */
public final class RepairProgress {
  /** The commits of {@code set} after {@code afterSequence} in the log of {@code peer}. */
  public record SetListing(int peer, HolderSet set, long afterSequence) {
    private byte[] encodeKey() {
      return Table.SET_LISTING.encodeKey(
          peer, set.folderId().value(), HolderSetIndex.computeId(set));
    }
  }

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

  public @Nullable SetListing findFirstListing(int peer) {
    byte[] prefix = Table.SET_LISTING.encodeKey(peer);
    List<KeyValueStore.Row> rows = index.scanPrefix(prefix, prefix, 1);
    if (rows.isEmpty()) {
      return null;
    }
    byte[] key = rows.getFirst().key();
    SetListingRow row = index.parseRow(rows.getFirst(), SetListingRow.parser());
    return new SetListing(
        peer,
        new HolderSet(
            new FolderId(Table.readWord(key, 1)), index.parseServers(key, row.getListed())),
        row.getAfterSequence());
  }

  public void saveListing(SetListing listing) throws IOException {
    index.putMessage(
        listing.encodeKey(),
        SetListingRow.newBuilder()
            .setListed(WireTypes.toProto(listing.set().listed()))
            .setAfterSequence(listing.afterSequence())
            .build());
    index.commitWrites();
    index.requireWritable();
  }

  public void removeListing(SetListing listing) throws IOException {
    index.deleteKey(listing.encodeKey());
    index.commitWrites();
    index.requireWritable();
  }

  public @Nullable ScrubRow findScrubPosition() {
    return index.getMessage(Table.SCRUB.encodeKey(), ScrubRow.parser());
  }

  public void saveScrubPosition(ScrubRow row) {
    index.putMessage(Table.SCRUB.encodeKey(), row);
    index.commitWrites();
  }
}
