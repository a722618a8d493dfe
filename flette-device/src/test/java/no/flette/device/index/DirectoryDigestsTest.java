package no.flette.device.index;

import static no.flette.device.index.local.DirectoryDigests.hashChild;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.List;
import no.flette.core.PathView;
import no.flette.device.index.migration.IndexMigration;
import no.flette.device.index.rows.LocalFile;
import no.flette.device.index.rows.Snapshot;
import no.flette.device.work.QueueBudgets;
import no.flette.platform.fs.FileStat;
import no.flette.simulation.SimulatedNode;
import no.flette.simulation.SimulatedWorld;
import org.junit.jupiter.api.Test;

class DirectoryDigestsTest {
  private static final FileStat STAT = new FileStat(FileStat.Type.FILE, 1, 2, 3, 4, false, false);
  private static final LocalFile LOCAL =
      LocalFile.ofView(
          null, PathView.EMPTY, null, new Snapshot(STAT, Snapshot.DIRECTORY_HASH, false), null);

  private final SimulatedNode node = new SimulatedWorld(1).addNode("device");

  @Test
  void hashesTheNameAndEveryComparedField() {
    assertThat(
            List.of(
                hashChild("ab", STAT),
                hashChild("ba", STAT),
                hashChild("ab", new FileStat(FileStat.Type.SYMLINK, 1, 2, 3, 4, false, false)),
                hashChild("ab", new FileStat(FileStat.Type.OTHER, 1, 2, 3, 4, false, false)),
                hashChild("ab", new FileStat(FileStat.Type.DIRECTORY, 1, 2, 3, 4, false, false)),
                hashChild("ab", new FileStat(FileStat.Type.DIRECTORY, 1, 2, 3, 4, false, true)),
                hashChild("ab", new FileStat(FileStat.Type.FILE, 9, 2, 3, 4, false, false)),
                hashChild("ab", new FileStat(FileStat.Type.FILE, 1, 9, 3, 4, false, false)),
                hashChild("ab", new FileStat(FileStat.Type.FILE, 1, 2, 9, 4, false, false)),
                hashChild("ab", new FileStat(FileStat.Type.FILE, 1, 2, 3, 9, false, false)),
                hashChild("ab", new FileStat(FileStat.Type.FILE, 1, 2, 3, 4, true, false))))
        .doesNotHaveDuplicates();
  }

  @Test
  void sumsTheCurrentChildrenAcrossCommitsUntilAReset() throws IOException {
    try (FolderIndex index = openIndex()) {
      List.of("d/a", "d/b", "d/e/c").forEach(path -> index.setLocal(path, LOCAL));
    }
    FolderIndex index = openIndex();
    index.setLocal("d/a", null);
    index.setLocal("d/\u00e5", LOCAL.withDiskName("a\u030a"));
    assertThat(index.getDirectoryDigest("d"))
        .isEqualTo(hashChild("b", STAT) + hashChild("a\u030a", STAT));
    index.resetIndex(false);
    assertThat(index.getDirectoryDigest("d")).isZero();
  }

  @Test
  void differsFromTheDiskWhileAFileIsRacyOrUnpublished() throws IOException {
    FolderIndex index = openIndex();
    for (LocalFile local :
        List.of(
            LOCAL.withSnapshot(LOCAL.snapshot().markRacy()),
            LOCAL.markUnpublished(PathView.EMPTY))) {
      index.setLocal("a", local);
      assertThat(index.getDirectoryDigest("")).isNotIn(0L, hashChild("a", STAT));
    }
  }

  private FolderIndex openIndex() throws IOException {
    return new FolderIndex(
        node.getEnvironment().scheduler(),
        node.getStores().openStore("index"),
        QueueBudgets.createDefault().cachedEntries(),
        IndexMigration.createMigration(node.getEnvironment().clock()));
  }
}
