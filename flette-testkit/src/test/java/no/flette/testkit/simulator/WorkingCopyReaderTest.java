package no.flette.testkit.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import no.flette.platform.fs.FileStat;
import no.flette.testkit.simulator.WorkingCopyReader.Role;
import no.flette.testkit.simulator.WorkingCopyReader.ShownVersion;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A conflict copy of a conflict copy, whose bytes a user saved under the original path only. */
class WorkingCopyReaderTest {
  private static final String COPY_PATH = "a.conflict-d000-20270101-000003-d4a538.dwg";
  private static final String NESTED_COPY_PATH =
      "a.conflict-d000-20270101-000003-d4a538.conflict-d003-20270101-000017-b1a574.dwg";

  private final SimulatedDevice device = new SimulatedCluster(1, 10, 1).getDevice(0);
  private final History history = new History(() -> 0);
  private final ContentRegistry contents = new ContentRegistry(new SplittableRandom(1));
  private final Set<String> republishableCopyNames = new HashSet<>();
  private final WorkingCopyReader reader =
      new WorkingCopyReader(device, history, contents, republishableCopyNames);
  private final VersionKey key = new VersionKey("a.dwg", contents.createContent(64));

  @BeforeEach
  void writeNestedCopy() throws IOException {
    history.addWrite("d000", key, List.of());
    device.getDisk().writeFile(NESTED_COPY_PATH, contents.getBytes(key.contentId()));
  }

  @Test
  void copyOfAnExpiredCopyShowsTheOriginalVersion() throws IOException {
    republishableCopyNames.add(COPY_PATH);
    assertThat(reader.findVersion(NESTED_COPY_PATH))
        .isEqualTo(
            new ShownVersion(
                NESTED_COPY_PATH, key, COPY_PATH, Role.CONFLICT_COPY, FileStat.Type.FILE));
  }

  @Test
  void copyOfAnyOtherCopyIsRejected() {
    assertThatThrownBy(() -> reader.findVersion(NESTED_COPY_PATH))
        .hasMessageContaining("which no user saved");
  }

  @Test
  void copyOfAnExpiredCopyWithOtherBytesIsRejected() throws IOException {
    republishableCopyNames.add(COPY_PATH);
    device.getDisk().writeFile(NESTED_COPY_PATH, contents.getBytes(contents.createContent(64)));
    assertThatThrownBy(() -> reader.findVersion(NESTED_COPY_PATH))
        .hasMessageContaining("which no user saved");
  }
}
