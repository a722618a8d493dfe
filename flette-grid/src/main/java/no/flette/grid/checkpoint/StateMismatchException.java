package no.flette.grid.checkpoint;

import java.io.IOException;

/** An index or a checkpoint differs from the merge of its predecessors and the servers' log. */
public final class StateMismatchException extends IOException {
  private static final long serialVersionUID = 1L;

  public StateMismatchException(String message) {
    super(message);
  }
}
