package no.flette.server.store;

import no.flette.core.Hash;
import no.flette.core.ServerSet;
import no.flette.grid.placement.HolderSet;

/**
 * Something whose ranges this server must keep: a segment, the pages of a checkpoint, or a
 * reference group of a base checkpoint.
 *
 * @param id the segment ID or the checkpoint ID
 * @param holders the servers that the writer listed
 */
public record Pin(PinKey key, Hash id, ServerSet holders) {
  public HolderSet getSet() {
    return new HolderSet(key.folderId(), holders);
  }
}
