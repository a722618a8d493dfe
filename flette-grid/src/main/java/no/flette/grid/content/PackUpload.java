package no.flette.grid.content;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import no.flette.core.Content;
import no.flette.core.ServerSet;
import no.flette.grid.coding.Pack;

/**
 * The implementation of {@link Upload}.
 *
 * @param deferredPacks small packs that are not stored yet and are sent inside the Prepare request
 */
public record PackUpload(
    List<Content> contents,
    ServerSet holders,
    List<Pack> deferredPacks,
    CompletableFuture<Void> precondition)
    implements Upload {
  /** The limit on the share size of a deferred pack. */
  public static final int MAX_DEFERRED_SHARE_BYTES = 384 << 10;

  PackUpload(List<Content> contents, ServerSet holders, List<Pack> deferredPacks) {
    this(contents, holders, deferredPacks, CompletableFuture.completedFuture(null));
  }

  @Override
  public Upload withPrecondition(CompletableFuture<Void> precondition) {
    return new PackUpload(contents, holders, deferredPacks, precondition);
  }

  @Override
  public List<Content> getContents() {
    return contents;
  }

  @Override
  public ServerSet getHolders() {
    return holders;
  }
}
