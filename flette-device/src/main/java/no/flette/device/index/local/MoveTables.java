package no.flette.device.index.local;

import no.flette.device.index.store.Table;
import no.flette.device.index.store.Transactions;
import no.flette.platform.store.KeyValueStore;

/**
 * The local tables for moves.
 *
 * @param rowMoves the renamed directories whose rows are being moved
 * @param fileMoves the merged moves that are being applied to the disk
 */
public record MoveTables(
    LeftoverDirectories leftoverDirectories,
    DirectoryInodes inodes,
    MoveJournal rowMoves,
    MoveJournal fileMoves,
    RebuildLookups rebuildLookups) {
  public MoveTables(KeyValueStore store, Transactions transactions) {
    this(
        new LeftoverDirectories(store, transactions),
        new DirectoryInodes(store, transactions),
        new MoveJournal(store, transactions, Table.ROW_MOVES),
        new MoveJournal(store, transactions, Table.FILE_MOVES),
        new RebuildLookups(store));
  }
}
