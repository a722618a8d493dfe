package no.flette.grid.content;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import no.flette.core.Content;
import no.flette.core.ServerSet;

/** Content that is ready to be referenced by a segment. */
public interface Upload {
  /** Returns one content per input, in input order. */
  List<Content> getContents();

  /**
   * Returns the servers that store the content. Uploads with equal holders belong in one segment.
   * An upload without holders is sent with its segment, so it fits in any.
   */
  ServerSet getHolders();

  /**
   * Returns an equal upload whose segment is signed only after {@code precondition} has succeeded,
   * and is discarded if it fails.
   */
  Upload withPrecondition(CompletableFuture<Void> precondition);
}
