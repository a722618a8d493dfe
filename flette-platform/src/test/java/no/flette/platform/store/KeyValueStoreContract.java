package no.flette.platform.store;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.HexFormat;
import java.util.List;
import java.util.Random;
import java.util.TreeMap;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The behaviour that every {@link KeyValueStore}, real or simulated, must have. */
public abstract class KeyValueStoreContract {
  private static final HexFormat HEX = HexFormat.of();

  protected KeyValueStore store;

  /** Returns a factory whose stores persist for the duration of a test. */
  protected abstract KeyValueStore.Factory getFactory();

  @BeforeEach
  protected void openStore() throws IOException {
    store = getFactory().openStore("store");
  }

  @AfterEach
  protected void closeStore() throws IOException {
    store.close();
  }

  @Test
  void scansInUnsignedOrderWithinBoundsAndLimit() throws IOException {
    for (String key : List.of("ff", "80", "7f00", "7f", "00", "")) {
      putHex(key, "");
    }
    store.commitWrites();
    for (int pass = 0; pass < 2; pass++) {
      assertThat(scanHex("", "ff", 10)).containsExactly("=", "00=", "7f=", "7f00=", "80=");
      assertThat(scanHex("7f", "ffff", 2)).containsExactly("7f=", "7f00=");
      assertThat(scanHex("7f", "7f", 10)).isEmpty();
      assertThat(scanHex("", "ff", 0)).isEmpty();
      assertThat(store.getValue(new byte[0])).isEmpty();
      assertThat(store.getValue(new byte[] {1})).isNull();
      reopenStore();
    }
  }

  @Test
  void closeKeepsCommitsAndDiscardsTheOpenTransaction() throws IOException {
    putHex("01", "aa");
    store.commitWrites();
    store.syncCommits();
    putHex("02", "bb");
    store.commitWrites();
    putHex("03", "cc");
    store.deleteKey(new byte[] {1});
    assertThat(scanHex("", "ff", 10)).containsExactly("02=bb", "03=cc");
    reopenStore();
    assertThat(scanHex("", "ff", 10)).containsExactly("01=aa", "02=bb");
  }

  @Test
  void storesAreIndependent() throws IOException {
    putHex("01", "aa");
    store.commitWrites();
    try (KeyValueStore other = getFactory().openStore("other")) {
      assertThat(other.getValue(new byte[] {1})).isNull();
    }
  }

  @Test
  void arraysAreNotSharedWithTheCaller() {
    byte[] key = {1};
    byte[] value = {2};
    store.putValue(key, value);
    key[0] = 9;
    value[0] = 9;
    store.getValue(new byte[] {1})[0] = 9;
    store.scanRows(new byte[0], new byte[] {2}, 1).getFirst().value()[0] = 9;
    assertThat(scanHex("", "ff", 10)).containsExactly("01=02");
  }

  /** Writes about 15 MB, so that an implementation with buffers cycles through them. */
  @Test
  void matchesASortedMapUnderRandomOperations() throws IOException {
    var random = new Random(1);
    var expected = new TreeMap<String, String>();
    for (int step = 1; step <= 50_000; step++) {
      String key = HEX.toHexDigits((short) (random.nextInt(4000) * 16));
      if (random.nextInt(3) == 0) {
        store.deleteKey(HEX.parseHex(key));
        expected.remove(key);
      } else {
        String value = HEX.toHexDigits(step).repeat(random.nextInt(200));
        putHex(key, value);
        expected.put(key, value);
      }
      String probe = HEX.toHexDigits((short) (random.nextInt(4000) * 16));
      byte[] actual = store.getValue(HEX.parseHex(probe));
      assertThat(actual == null ? null : HEX.formatHex(actual)).isEqualTo(expected.get(probe));
      if (step % 20 == 0) {
        assertThat(scanHex(probe, "ff", 8))
            .isEqualTo(
                expected.tailMap(probe).entrySet().stream()
                    .limit(8)
                    .map(Object::toString)
                    .toList());
        store.commitWrites();
      }
      if (step % 20_000 == 0) {
        reopenStore();
      }
    }
  }

  protected void reopenStore() throws IOException {
    closeStore();
    openStore();
  }

  protected void putHex(String key, String value) {
    store.putValue(HEX.parseHex(key), HEX.parseHex(value));
  }

  protected List<String> scanHex(String fromKey, String toKey, int limit) {
    return store.scanRows(HEX.parseHex(fromKey), HEX.parseHex(toKey), limit).stream()
        .map(row -> HEX.formatHex(row.key()) + "=" + HEX.formatHex(row.value()))
        .toList();
  }
}
