package no.flette.device.index;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import no.flette.core.DotSet;
import no.flette.core.PathState;
import no.flette.core.Permissions;
import no.flette.core.Version;
import no.flette.device.Versions;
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
  private static final List<Entry> ENTRIES =
      List.of(
          Entry.ofEmpty("f"),
          new Entry("f", new PathState(List.of(FIRST), DotSet.EMPTY), 0, MAIN, List.of()),
          new Entry(
              "f",
              new PathState(List.of(SECOND), DotSet.ofRange(5, 2, 9)),
              0,
              MAIN.markUnpublished(DotSet.EMPTY),
              List.of()),
          new Entry(
              "f",
              new PathState(List.of(FIRST, SECOND), DotSet.EMPTY),
              0,
              MAIN.withSnapshot(MAIN.snapshot().markRacy()),
              List.of("copy")),
          new Entry("f", PathState.EMPTY, 0, COPY, List.of()),
          new Entry(
              "f",
              PathState.EMPTY,
              3,
              LocalFile.ofUnpublished(
                  Snapshot.ofDirectory(Permissions.of(Permissions.OWNER_ONLY)), null),
              List.of()));

  private KeyValueStore store;

  @BeforeEach
  void openStore() throws IOException {
    store = new SimulatedWorld(1).addNode("device").getStores().openStore("index");
  }

  @Test
  void fuzzEntries() throws IOException {
    PendingSets sets = new PendingSets(store);
    for (Entry entry : ENTRIES) {
      assertThat(RowCodec.decodeEntry("f", RowCodec.encodeEntry(entry, sets), sets))
          .isEqualTo(entry);
    }
    Fuzzer.fuzzDecoder(
        ENTRIES.stream().map(entry -> RowCodec.encodeEntry(entry, sets)).toList(),
        Mutator::mutateBytes,
        bytes -> {
          try {
            RowCodec.decodeEntry("f", bytes, sets);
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
            new SpooledFile(4, "f", "spool", MAIN.snapshot(), null, null),
            new SpooledFile(4, "f", "spool", MAIN.snapshot(), "F", DotSet.EMPTY),
            new SpooledFile(4, "f", "spool", MAIN.snapshot(), null, MAIN.base()));
    for (SpooledFile file : files) {
      assertThat(RowCodec.decodeSpooled(4, RowCodec.encodeSpooled(file))).isEqualTo(file);
    }
    Fuzzer.fuzzDecoder(
        files.stream().map(RowCodec::encodeSpooled).toList(),
        Mutator::mutateBytes,
        bytes -> RowCodec.decodeSpooled(4, bytes));
  }

  @Test
  void everyFlippedBitOfARowIsDetected() {
    byte[] key = Table.ENTRIES.getKey("f");
    byte[] payload = RowCodec.encodeEntry(ENTRIES.get(1), new PendingSets(store));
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
