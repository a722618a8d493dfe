package no.flette.grid.trust;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class NamesTest {
  @Test
  void decomposedLettersAreNormalized() throws IOException {
    assertThat(Names.normalizeDeviceName("Pa\u030al-pc_2")).isEqualTo("Pål-pc_2");
    assertThat(Names.normalizeFolderName("Bjørvika a\u030ar 2.0")).isEqualTo("Bjørvika år 2.0");
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "-a", "a.b", "a b", "a/b", "a\\b", "a:b", "a\n", "æææææææææææææææææ"})
  void unsafeDeviceNameIsRejected(String name) {
    assertThatThrownBy(() -> Names.normalizeDeviceName(name)).hasMessageStartingWith("device name");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"", "..", ".flette", "a.", "a ", "a/b", "a\\b", "a?", "a\0", "NUL", "com1.txt"})
  void unsafeFolderNameIsRejected(String name) {
    assertThatThrownBy(() -> Names.normalizeFolderName(name)).hasMessageStartingWith("folder name");
  }
}
