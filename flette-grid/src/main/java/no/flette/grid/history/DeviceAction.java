package no.flette.grid.history;

import no.flette.core.Chain;
import no.flette.core.Change;
import no.flette.core.Dot;
import no.flette.core.DotSet;
import no.flette.core.FileId;
import no.flette.core.Item;
import no.flette.core.LogRecord;
import org.jspecify.annotations.Nullable;

/**
 * The part of a {@link LogRecord} that an undo needs.
 *
 * @param contextSize the number of dots that the device knew. It grows along every causal chain,
 *     unlike the times, and the dots of its interleaved lanes.
 * @param isDirectory false in a REMOVE, which has no item
 */
record DeviceAction(
    Dot dot,
    long contextSize,
    Kind kind,
    Chain chain,
    boolean isDirectory,
    DotSet predecessors,
    @Nullable String sourcePath) {
  enum Kind {
    CREATE,
    SAVE,
    KEEP,
    REMOVE,
    RESOLVING_REMOVE
  }

  /** Returns null for a record that changes neither content nor a name by itself. */
  static @Nullable DeviceAction ofRecord(Dot dot, long contextSize, LogRecord record) {
    Kind kind =
        switch (record.change()) {
          case Change.Save save ->
              save.editCount() == 0 && record.sourcePath() == null ? Kind.CREATE : Kind.SAVE;
          case Change.Keep keep -> keep.guard().isEmpty() ? Kind.KEEP : null;
          case Change.Remove remove -> remove.isResolution() ? Kind.RESOLVING_REMOVE : Kind.REMOVE;
          default -> null;
        };
    // The predecessor of a creation is the deleted version that it restores. It replaces nothing.
    return kind == null
        ? null
        : new DeviceAction(
            dot,
            contextSize,
            kind,
            record.chain(),
            record.findItem() instanceof Item.Directory,
            kind == Kind.CREATE ? DotSet.EMPTY : record.predecessors(),
            record.sourcePath());
  }

  FileId getNode() {
    return chain.getNode();
  }

  boolean isSave() {
    return kind == Kind.CREATE || kind == Kind.SAVE;
  }
}
