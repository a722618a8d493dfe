package no.flette.device.index.local;

import java.nio.charset.StandardCharsets;
import java.util.List;
import no.flette.device.index.store.Table;
import no.flette.device.index.store.Transactions;
import no.flette.platform.store.KeyValueStore;

/** Moves that have started, and that a restart must finish. */
public final class MoveJournal {
  /** At most one unfinished move has {@code targetPath}. */
  public record Move(String sourcePath, String targetPath) {}

  private final KeyValueStore store;
  private final Transactions transactions;
  private final Table table;

  MoveJournal(KeyValueStore store, Transactions transactions, Table table) {
    this.store = store;
    this.transactions = transactions;
    this.table = table;
  }

  public void addMove(Move move) {
    store.putValue(
        table.getKey(move.targetPath()), move.sourcePath().getBytes(StandardCharsets.UTF_8));
    transactions.markDirty();
  }

  public void removeMove(Move move) {
    store.deleteKey(table.getKey(move.targetPath()));
    transactions.markDirty();
  }

  public List<Move> listMoves() {
    return table.scanAll(store).stream()
        .map(row -> new Move(Table.readText(row.value(), 0), Table.readText(row.key(), 1)))
        .toList();
  }
}
