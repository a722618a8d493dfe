package no.flette.device.index.local;

import java.io.IOException;
import no.flette.core.DotSet;
import no.flette.device.index.rows.VersionRows;
import no.flette.device.index.store.LargeValues;
import no.flette.device.index.store.RowReader;
import no.flette.device.index.store.RowWriter;
import no.flette.device.index.store.Table;
import no.flette.platform.store.KeyValueStore;

/**
 * What a rebuild knows of the index that described the working copy before.
 *
 * @param shownRecords the encoded table of its shown versions; no bytes if they are unknown
 * @param modifiedMillis when it last changed; the minimum if unknown
 * @param knowledge its merged dots; empty if unknown
 */
@SuppressWarnings("ArrayRecordComponent") // Instances are never compared.
public record PreviousIndex(byte[] shownRecords, long modifiedMillis, DotSet knowledge) {
  public static final PreviousIndex UNKNOWN =
      new PreviousIndex(new byte[0], Long.MIN_VALUE, DotSet.EMPTY);

  public static PreviousIndex readRows(KeyValueStore store) throws IOException {
    return readSummary(store, LargeValues.getValue(store, Table.UNMATCHED_RECORDS.getStartKey()));
  }

  static PreviousIndex readSummary(KeyValueStore store, byte[] shownRecords) throws IOException {
    RowReader row = new RowReader(LargeValues.getValue(store, Table.PREVIOUS_INDEX.getStartKey()));
    return row.hasRemaining()
        ? new PreviousIndex(shownRecords, row.readSignedNumber(), VersionRows.readDots(row))
        : new PreviousIndex(shownRecords, Long.MIN_VALUE, DotSet.EMPTY);
  }

  void writeRows(KeyValueStore store) {
    RowWriter summary = new RowWriter();
    summary.writeSignedNumber(modifiedMillis);
    VersionRows.writeDots(summary, knowledge);
    LargeValues.putValue(store, Table.UNMATCHED_RECORDS.getStartKey(), shownRecords);
    LargeValues.putValue(store, Table.PREVIOUS_INDEX.getStartKey(), summary.toBytes());
  }
}
