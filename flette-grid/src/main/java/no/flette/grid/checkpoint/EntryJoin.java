package no.flette.grid.checkpoint;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import no.flette.core.Causality;
import no.flette.core.CheckpointEntry;
import no.flette.core.DotSet;
import no.flette.core.PathKeys;
import no.flette.core.PathState;

/** The full outer join of two {@link EntryStream}s on the path. */
final class EntryJoin {
  /** A side without an entry for {@code path} has {@link PathState#EMPTY}. */
  record Row(String path, PathState left, PathState right) {}

  private static final class Input {
    private final EntryStream stream;
    private final Queue<CheckpointEntry> buffer = new ArrayDeque<>();
    private boolean isExhausted;

    Input(EntryStream stream) {
      this.stream = stream;
    }

    boolean needsRead() {
      return buffer.isEmpty() && !isExhausted;
    }

    CompletableFuture<Void> fillBuffer() {
      return !needsRead()
          ? CompletableFuture.completedFuture(null)
          : stream
              .readEntries()
              .thenAccept(entries -> {
                isExhausted = entries.isEmpty();
                buffer.addAll(entries);
              });
    }

    PathState takeState(String path) {
      return !isExhausted && buffer.element().path().equals(path)
          ? buffer.remove().state()
          : PathState.EMPTY;
    }
  }

  private final Input left;
  private final Input right;

  EntryJoin(EntryStream left, EntryStream right) {
    this.left = new Input(left);
    this.right = new Input(right);
  }

  /** Returns the merge of two states, each with its knowledge. */
  static EntryStream mergeStreams(
      EntryStream left, DotSet leftVector, EntryStream right, DotSet rightVector) {
    EntryJoin join = new EntryJoin(left, right);
    Function<Row, CheckpointEntry> merge =
        row ->
            new CheckpointEntry(
                row.path(),
                Causality.mergeStates(row.left(), leftVector, row.right(), rightVector));
    return () -> join.readRows().thenApply(rows -> rows.stream().map(merge).toList());
  }

  /** Returns the next rows, or none at the end. */
  CompletableFuture<List<Row>> readRows() {
    return left.fillBuffer().thenCompose(_ -> right.fillBuffer()).thenApply(_ -> joinBuffers());
  }

  private List<Row> joinBuffers() {
    List<Row> rows = new ArrayList<>();
    while (!left.needsRead() && !right.needsRead() && !(left.isExhausted && right.isExhausted)) {
      boolean isLeftNext =
          right.isExhausted
              || (!left.isExhausted
                  && PathKeys.compareInIndexOrder(
                          left.buffer.element().path(), right.buffer.element().path())
                      <= 0);
      String path = (isLeftNext ? left : right).buffer.element().path();
      rows.add(new Row(path, left.takeState(path), right.takeState(path)));
    }
    return rows;
  }
}
