package no.flette.device.index.rows;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import no.flette.core.Hash;
import no.flette.core.Item;
import no.flette.core.Permissions;
import no.flette.core.Version;
import no.flette.device.Versions;
import no.flette.device.index.store.RowReader;
import no.flette.device.index.store.RowWriter;
import no.flette.platform.fs.FileStat;
import org.junit.jupiter.api.Test;

class SnapshotTest {
  @Test
  void unrecordedRestrictionOfAFileIsAChangeOnlyWithANewChangeTime() {
    Snapshot partial =
        new Snapshot(createStat(3, Permissions.PARTIAL), Snapshot.DIRECTORY_HASH, false);
    assertThat(partial.isCurrent(createStat(3, Permissions.OWNER_ONLY))).isTrue();
    assertThat(partial.isCurrent(createStat(4, Permissions.OWNER_ONLY))).isFalse();
    assertThat(partial.hasAttributesOf(createStat(4, Permissions.OWNER_ONLY))).isFalse();
    assertThat(partial.hasAttributesOf(createStat(4, 0))).isTrue();
  }

  @Test
  void unrecordedRestrictionOfADirectoryIsReadAgainButIsNoChange() {
    Snapshot partial = Snapshot.ofDirectory(Permissions.of(Permissions.PARTIAL));
    FileStat current = Snapshot.ofDirectory(Permissions.of(Permissions.OWNER_ONLY)).stat();
    assertThat(partial.isCurrent(current)).isFalse();
    assertThat(partial.hasAttributesOf(current)).isTrue();
  }

  @Test
  void storedHashOfADecomposedLinkTargetStillMatchesItsVersion() throws IOException {
    Item.Symlink link = new Item.Symlink("Ga\u030ardsrom");
    Version version = Versions.createVersion(1).withItem(link);
    Hash formerHash = Hash.computeHash(link.target().getBytes(StandardCharsets.UTF_8));
    RowWriter row = new RowWriter();
    LocalFileRows.writeSnapshot(
        row, new Snapshot(Snapshot.ofItem(link).stat(), formerHash, false), version);

    assertThat(LocalFileRows.readSnapshot(new RowReader(row.toBytes()), version).hasContentOf(link))
        .isTrue();
  }

  private static FileStat createStat(long changeNanos, int permissionBits) {
    return new FileStat(
        FileStat.Type.FILE, 1, 2, changeNanos, 5, Permissions.of(permissionBits), false);
  }
}
