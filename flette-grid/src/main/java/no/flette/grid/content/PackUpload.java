package no.flette.grid.content;

import java.util.List;
import no.flette.core.Content;
import no.flette.core.ServerSet;
import no.flette.grid.coding.Pack;

/**
 * The implementation of {@link Upload}.
 *
 * @param deferredPacks small packs that are not stored yet and travel inside the Prepare request
 */
public record PackUpload(List<Content> contents, ServerSet holders, List<Pack> deferredPacks)
    implements Upload {
  /** The limit on the share size of a deferred pack. */
  public static final int MAX_DEFERRED_SHARE_BYTES = 384 << 10;

  @Override
  public List<Content> getContents() {
    return contents;
  }

  @Override
  public ServerSet getHolders() {
    return holders;
  }
}
