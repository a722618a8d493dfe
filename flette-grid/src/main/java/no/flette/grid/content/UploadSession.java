package no.flette.grid.content;

import java.util.ArrayList;
import java.util.List;
import no.flette.core.ChunkRef;
import no.flette.core.ServerSet;

/**
 * The packs that attempts to upload one file have stored. A later attempt reuses their chunks by
 * hash, whatever happened to the file, and confirms with the servers that they still exist. A
 * subclass may persist them. Confined to the event loop.
 */
public class UploadSession {
  /** The chunks of a pack that is durable on {@code holders}. */
  public record StoredPack(ServerSet holders, List<ChunkRef> chunks) {}

  private final List<StoredPack> packs = new ArrayList<>();

  public final List<StoredPack> listPacks() {
    return List.copyOf(packs);
  }

  public void addPack(StoredPack pack) {
    packs.add(pack);
  }

  /** Forgets all packs, because the grid has lost some. */
  public void discardPacks() {
    packs.clear();
  }
}
