package no.flette.device.capture;

import static org.assertj.core.api.Assertions.assertThat;

import no.flette.core.Hash;
import no.flette.core.PathView;
import no.flette.device.index.rows.LocalFile;
import no.flette.device.index.rows.Snapshot;
import no.flette.device.task.RenameSource;
import no.flette.platform.fs.FileStat;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RenameCandidatesTest {
  @ParameterizedTest
  @CsvSource({"5,5,true", "5,6,false", "0,6,true", "0,0,true"})
  void matchesNoOtherGenerationOfAnInode(int oldGeneration, int newGeneration, boolean isMatch) {
    FileStat stat = new FileStat(FileStat.Type.FILE, 0, 1, 1, 7, false, false);
    Hash hash = Hash.computeHash(new byte[0]);
    Snapshot snapshot = new Snapshot(stat.withGeneration(oldGeneration), hash, false);
    LocalFile row = LocalFile.ofView(null, PathView.EMPTY, null, snapshot, null);
    RenameSource source = new RenameSource("a", row);

    assertThat(source.matchesFile(stat.withGeneration(newGeneration), hash)).isEqualTo(isMatch);
  }
}
