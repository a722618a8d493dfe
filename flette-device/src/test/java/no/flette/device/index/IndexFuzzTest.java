package no.flette.device.index;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import no.flette.core.DotSet;
import no.flette.core.PathKeys;
import no.flette.core.PathView;
import no.flette.core.Permissions;
import no.flette.core.Version;
import no.flette.device.Versions;
import no.flette.device.index.merged.DirectoryTable;
import no.flette.device.index.merged.EntryRows;
import no.flette.device.index.merged.PendingSets;
import no.flette.device.index.rows.Entry;
import no.flette.device.index.rows.HomeLinks;
import no.flette.device.index.rows.Intent;
import no.flette.device.index.rows.LocalFile;
import no.flette.device.index.rows.QueueRows;
import no.flette.device.index.rows.RowCodec;
import no.flette.device.index.rows.Snapshot;
import no.flette.device.index.rows.SpooledFile;
import no.flette.device.index.store.ChecksummedStore;
import no.flette.device.index.store.RowReader;
import no.flette.device.index.store.Table;
import no.flette.platform.store.KeyValueStore;
import no.flette.simulation.SimulatedWorld;
import no.flette.simulation.fuzz.Fuzzer;
import no.flette.simulation.fuzz.Mutator;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Round trips and mutations of the rows of a folder index. */
class IndexFuzzTest {
  private static final Version FIRST = Versions.createVersion(1);
  private static final Version SECOND = Versions.createVersion(2);
  private static final LocalFile MAIN = Versions.createLocalFile(FIRST, null);
  private static final LocalFile COPY =
      Versions.createLocalFile(SECOND, new LocalFile.Copy("d/f", true)).withDiskName("a\u030a");

  private KeyValueStore store;

  @BeforeEach
  void openStore() throws IOException {
    store = new SimulatedWorld(1).addNode("device").getStores().openStore("index");
  }

  @Test
  void fuzzEntries() throws IOException {
    CheckedIndex device = new CheckedIndex(new SimulatedWorld(1).addNode("writer"), 1);
    RandomRecords records = new RandomRecords(new Random(1));
    List<Entry> entries = new ArrayList<>();
    for (int sequence = 1; sequence <= 60; sequence++) {
      device.enqueueOperation(
          records.drawOperation(sequence, id -> device.getIndex().getState(id).getDots()));
      if (sequence % 10 == 0) {
        entries.addAll(device.listEntries());
        device.sealQueue();
        records
            .listNodes()
            .forEach(id -> device.getIndex().getState(id).records().forEach(records::addRecord));
      }
    }
    Snapshot directory = Snapshot.ofDirectory(Permissions.of(Permissions.OWNER_ONLY));
    Stream.of(
            MAIN,
            COPY,
            MAIN.markUnpublished(PathView.EMPTY),
            MAIN.withSnapshot(MAIN.snapshot().markRacy()),
            LocalFile.ofUnpublished(directory, null))
        .forEach(local -> entries.add(Entry.ofEmpty("f").withLocal(local)));
    entries.add(
        Entry.ofEmpty("f")
            .withHome(new HomeLinks(DotSet.ofRange(5, 2, 9), List.of("g"), List.of("h")))
            .withDeparted(DotSet.ofRange(5, 1, 9))
            .withCopyPaths(List.of("copy")));
    EntryRows codec = new EntryRows(new PendingSets(store), new DirectoryTable(store));
    for (Entry entry : entries) {
      assertThat(codec.decodeEntry(entry.path(), codec.encodeEntry(entry))).isEqualTo(entry);
    }
    Fuzzer.fuzzDecoder(
        entries.stream().map(codec::encodeEntry).toList(),
        Mutator::mutateBytes,
        bytes -> {
          try {
            codec.decodeEntry("f".repeat(PathKeys.MAX_NAME_BYTES), bytes);
          } catch (UncheckedIOException missingPendingSet) {
            throw missingPendingSet.getCause();
          }
        });
  }

  @Test
  void fuzzIntents() throws IOException {
    List<Intent> intents =
        List.of(
            new Intent("f", "F", "staged", MAIN, COPY),
            new Intent("f", "f", "staged", null, MAIN),
            new Intent("f", "f", "staged", MAIN, null));
    for (Intent intent : intents) {
      assertThat(RowCodec.decodeIntent(RowCodec.encodeIntent(intent))).isEqualTo(intent);
    }
    Fuzzer.fuzzDecoder(
        intents.stream().map(RowCodec::encodeIntent).toList(),
        Mutator::mutateBytes,
        RowCodec::decodeIntent);
  }

  @Test
  void fuzzSpooledFiles() throws IOException {
    List<SpooledFile> files =
        List.of(
            new SpooledFile("f", "spool", MAIN.snapshot(), null, SpooledFile.Kind.SAVE),
            new SpooledFile("f", "spool", MAIN.snapshot(), "F", SpooledFile.Kind.IMPORT),
            new SpooledFile("f", "spool", MAIN.snapshot(), null, SpooledFile.Kind.DISPLACED));
    for (SpooledFile file : files) {
      assertThat(QueueRows.readSpooled(new RowReader(QueueRows.encodeSpooled(file))))
          .isEqualTo(file);
    }
    Fuzzer.fuzzDecoder(
        files.stream().map(QueueRows::encodeSpooled).toList(),
        Mutator::mutateBytes,
        bytes -> QueueRows.readSpooled(new RowReader(bytes)));
  }

  @Test
  void everyFlippedBitOfARowIsDetected() {
    byte[] key = Table.ENTRIES.getKey("f");
    byte[] payload =
        new EntryRows(new PendingSets(store), new DirectoryTable(store))
            .encodeEntry(Entry.ofEmpty("f").withLocal(MAIN));
    KeyValueStore checked = new ChecksummedStore(store, _ -> {});
    checked.putValue(key, payload);
    assertThat(checked.getValue(key)).isEqualTo(payload);

    byte[] value = Table.ENTRIES.scanAll(store).getFirst().value();
    for (int bit = 0; bit < value.length * Byte.SIZE; bit++) {
      byte[] corrupt = value.clone();
      corrupt[bit / Byte.SIZE] ^= (byte) (1 << bit % Byte.SIZE);
      store.putValue(key, corrupt);
      assertThatThrownBy(() -> checked.getValue(key)).hasMessageContaining("index is damaged");
      assertThatThrownBy(() -> Table.ENTRIES.scanAll(checked))
          .hasMessageContaining("index is damaged");
    }
  }
}
