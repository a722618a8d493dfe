package no.flette.cli.home;

import static org.assertj.core.api.Assertions.assertThatIOException;

import java.io.IOException;
import java.nio.file.Path;
import java.util.SplittableRandom;
import no.flette.grid.trust.Administrator;
import no.flette.grid.trust.Membership;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class GridMarkerTest {
  @Test
  void dataDirectoryServesOnlyItsFirstGrid(@TempDir Path directory) throws IOException {
    GridMarker.claimDirectory(directory, createMembership(1));

    assertThatIOException()
        .isThrownBy(() -> GridMarker.claimDirectory(directory, createMembership(2)))
        .withMessageContaining("another grid");
    GridMarker.claimDirectory(directory, createMembership(1));
  }

  private static Membership createMembership(long seed) {
    return Administrator.generateKeys(new SplittableRandom(seed)).createMembership();
  }
}
