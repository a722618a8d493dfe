package no.flette.device.index.local;

import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import no.flette.device.index.rows.OutboxCommit;
import no.flette.device.index.rows.QueueRows;
import no.flette.device.index.rows.QueuedOperation;
import no.flette.device.index.rows.RowCodec;
import no.flette.device.index.rows.SpooledFile;
import no.flette.device.index.store.RowReader;
import no.flette.device.index.store.RowWriter;
import no.flette.device.index.store.Table;
import no.flette.device.index.store.Transactions;
import no.flette.platform.store.KeyValueStore;

/** Stores the queued operations, the unacknowledged commits and the delayed saves. */
public final class QueueTable {
  /** No operation has the sequence number 0. */
  private static final byte[] SEQUENCE_LIMIT_KEY = Table.QUEUE.getKey(0);

  private static final int PAGE_ROW_COUNT = 1024;

  private final KeyValueStore store;
  private final Transactions transactions;

  QueueTable(KeyValueStore store, Transactions transactions) {
    this.store = store;
    this.transactions = transactions;
  }

  public LegacyTables getLegacyTables() {
    return new LegacyTables(store, transactions);
  }

  /** Returns a number above every sequence number that was ever assigned; 0 if none was. */
  public long getSequenceLimit() {
    byte[] value = store.getValue(SEQUENCE_LIMIT_KEY);
    return value == null ? 0 : RowCodec.parseRow(() -> new RowReader(value).readNumber());
  }

  public void setSequenceLimit(long limit) {
    RowWriter row = new RowWriter();
    row.writeNumber(limit);
    putRow(SEQUENCE_LIMIT_KEY, row.toBytes());
  }

  public void putOperation(QueuedOperation queued) {
    putRow(Table.QUEUE.getKey(queued.operation().sequence()), QueueRows.encodeOperation(queued));
  }

  public void removeOperation(long sequence) {
    removeRow(Table.QUEUE.getKey(sequence));
  }

  /** Requires that the operation {@code sequence} is stored. */
  public QueuedOperation readOperation(long sequence) {
    byte[] value = Objects.requireNonNull(store.getValue(Table.QUEUE.getKey(sequence)));
    return RowCodec.parseRow(() -> QueueRows.decodeOperation(sequence, value));
  }

  /** Returns the operations in capture order. It holds one page in memory. */
  public Stream<QueuedOperation> streamOperations() {
    return Stream.iterate(
            listOperations(1),
            page -> !page.isEmpty(),
            page -> listOperations(page.getLast().operation().sequence() + 1))
        .flatMap(List::stream);
  }

  /** Returns one page of the operations from {@code firstSequence} on. */
  private List<QueuedOperation> listOperations(long firstSequence) {
    return store
        .scanRows(Table.QUEUE.getKey(firstSequence), Table.QUEUE.getEndKey(), PAGE_ROW_COUNT)
        .stream()
        .map(row ->
            RowCodec.parseRow(
                () -> QueueRows.decodeOperation(Table.readNumber(row.key()), row.value())))
        .toList();
  }

  public void putCommit(OutboxCommit commit) {
    putRow(Table.OUTBOX.getKey(commit.sequence()), QueueRows.encodeCommit(commit));
  }

  public void removeCommit(OutboxCommit commit) {
    removeRow(Table.OUTBOX.getKey(commit.sequence()));
  }

  /** Returns the unacknowledged commits, oldest first. */
  public List<OutboxCommit> listCommits() {
    return Table.OUTBOX.scanAll(store).stream()
        .map(row ->
            RowCodec.parseRow(
                () -> QueueRows.decodeCommit(Table.readNumber(row.key()), row.value())))
        .toList();
  }

  /** {@code position} counts the earlier delayed saves of the path. */
  public void putDelayed(SpooledFile file, int position) {
    putRow(getDelayedKey(file, position), QueueRows.encodeSpooled(file));
  }

  public void removeDelayed(SpooledFile file, int position) {
    removeRow(getDelayedKey(file, position));
  }

  private static byte[] getDelayedKey(SpooledFile file, int position) {
    return Table.DELAYED_SAVES.getKey(
        position == 0 ? file.path() : file.path() + '\0' + HexFormat.of().toHexDigits(position));
  }

  public List<SpooledFile> listDelayed() {
    return Table.DELAYED_SAVES.scanAll(store).stream()
        .map(row -> RowCodec.parseRow(() -> QueueRows.readSpooled(new RowReader(row.value()))))
        .toList();
  }

  /** Returns every private file that a row of these tables owns. */
  public List<SpooledFile> listSpooled() {
    List<SpooledFile> files = new ArrayList<>(listDelayed());
    listCommits().forEach(commit -> files.addAll(commit.legacySaves()));
    streamOperations().map(QueuedOperation::spooled).filter(Objects::nonNull).forEach(files::add);
    return files;
  }

  private void putRow(byte[] key, byte[] value) {
    store.putValue(key, value);
    transactions.markDirty();
  }

  private void removeRow(byte[] key) {
    store.deleteKey(key);
    transactions.markDirty();
  }
}
