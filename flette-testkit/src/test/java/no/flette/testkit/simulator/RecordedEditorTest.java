package no.flette.testkit.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;

class RecordedEditorTest {
  private static final String OWN_MARKER = ".conflict-d002-20270101-000000-36f93e";
  private static final String COPY_MARKER = ".conflict-d001-20270101-000000-6146c2";

  private final RunContext context = new RunContext(1);
  private final Workstation workstation = new Workstation(context, context.cluster.getDevice(0));

  @Test
  void deleteOfACopyChoosesOnlyItsOwnMainFileThatIsNamedLikeACopy() throws IOException {
    Write unrelated = addVersion("p", "p");
    Write main = addVersion("p" + OWN_MARKER, "p" + OWN_MARKER);
    addVersion("p" + OWN_MARKER, "p" + COPY_MARKER + OWN_MARKER);

    workstation.editor.deleteEntry("p" + COPY_MARKER + OWN_MARKER);

    assertThat(main.choices).containsExactly(context.history.getWrites().getLast());
    assertThat(unrelated.choices).isEmpty();
  }

  private Write addVersion(String path, String diskPath) throws IOException {
    int contentId = context.contents.createContent(64);
    workstation.disk.writeFile(diskPath, context.contents.getBytes(contentId));
    return context.history.addWrite("other", new VersionKey(path, contentId), List.of());
  }
}
