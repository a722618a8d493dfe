package no.flette.grid.content;

import java.util.List;
import no.flette.core.Content;
import no.flette.core.ServerSet;

/** Content that is ready to be referenced by a segment. */
public interface Upload {
  /** Returns one content per input, in input order. */
  List<Content> getContents();

  /**
   * Returns the servers that store the content. Uploads with equal holders belong in one segment.
   * An upload without holders travels with its segment, so it fits in any.
   */
  ServerSet getHolders();
}
