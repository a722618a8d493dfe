package no.flette.device.index.rows;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RootIdentityTest {
  @ParameterizedTest
  @CsvSource({
    "unchanged, 3, 1, 2, 3, false",
    "remount that renumbers inodes, 3, 9, 2, 3, false",
    "remount without a birth time, 0, 9, 2, 0, false",
    "chmod, 3, 1, 9, 3, false",
    "copy that reuses the inode, 3, 1, 9, 9, true",
    "copy that keeps the birth time, 3, 9, 9, 3, true",
    "copy that reuses the inode without a birth time, 0, 1, 9, 0, true",
  })
  void recognizesCopies(
      String event,
      long originalBirthNanos,
      long inode,
      long changeNanos,
      long birthNanos,
      boolean isCopy) {
    assertThat(
            new RootIdentity(inode, changeNanos, birthNanos)
                .isCopyOf(new RootIdentity(1, 2, originalBirthNanos)))
        .as(event)
        .isEqualTo(isCopy);
  }
}
