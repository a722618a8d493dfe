package no.flette.grid.history;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import no.flette.core.Dot;
import no.flette.core.DotSet;
import no.flette.core.Hash;
import no.flette.core.LogRecord;
import no.flette.core.Segment;
import no.flette.grid.coding.FolderKeys;
import no.flette.grid.format.Samples;
import no.flette.grid.proto.ChunkProto;
import no.flette.grid.proto.Commit;
import org.junit.jupiter.api.Test;

class CommitFilterTest {
  private static final FolderKeys KEYS =
      new FolderKeys() {
        @Override
        public int getCurrentEpoch() {
          return 1;
        }

        @Override
        public byte[] getKey(int epoch) {
          return Hash.computeHash(new byte[epoch]).toBytes();
        }
      };

  @Test
  void matchesAPathAndItsAncestorsInEveryKeyEpoch() throws IOException {
    for (int epoch = 0; epoch <= KEYS.getCurrentEpoch(); epoch++) {
      Commit commit = createCommit(1, epoch, List.of("a/b/c"));

      assertThat(listMatches(commit, "", "a", "a/b", "a/b/c", "a/b/d", "a/b/c/d", "b"))
          .containsExactly("", "a", "a/b", "a/b/c");
    }
  }

  @Test
  void namesOnlyTheDirectoriesOfALargeSegment() throws IOException {
    Commit commit =
        createCommit(1, 0, IntStream.range(0, 100).mapToObj(index -> "a/b/" + index).toList());

    assertThat(commit.getPathFilter().size()).isEqualTo(9);
    assertThat(listMatches(commit, "a", "a/b", "a/b/7", "a/b/other", "a/c"))
        .containsExactly("a", "a/b", "a/b/7", "a/b/other");
  }

  @Test
  void matchesEverythingIfThereAreTooManyDirectories() throws IOException {
    Commit commit =
        createCommit(1, 0, IntStream.range(0, 2000).mapToObj(index -> index + "/x").toList());

    assertThat(commit.getPathFilter()).isEmpty();
    assertThat(listMatches(commit, "7/x", "other")).hasSize(2);
  }

  @Test
  void givesOnePathDifferentFingerprintsInDifferentCommits() throws IOException {
    assertThat(createCommit(1, 0, List.of("a")).getPathFilter())
        .isNotEqualTo(createCommit(2, 0, List.of("a")).getPathFilter());
  }

  private static Commit createCommit(long counter, int epoch, List<String> paths)
      throws IOException {
    List<LogRecord> records = paths.stream().map(path -> Samples.createRecord(path, null)).toList();
    Segment segment = new Segment(new Dot(7, counter), DotSet.EMPTY, records);
    return Commit.newBuilder()
        .setReplicaId(7)
        .setFirstCounter(counter)
        .addBody(ChunkProto.newBuilder().setKeyEpoch(epoch))
        .setPathFilter(CommitFilter.encodeFilter(segment, KEYS.getKey(epoch)))
        .build();
  }

  private static List<String> listMatches(Commit commit, String... paths) throws IOException {
    List<String> matches = new ArrayList<>();
    for (String path : paths) {
      if (new CommitFilter(CommitFilter.createTokens(path, KEYS)).matchesCommit(commit)) {
        matches.add(path);
      }
    }
    return matches;
  }
}
