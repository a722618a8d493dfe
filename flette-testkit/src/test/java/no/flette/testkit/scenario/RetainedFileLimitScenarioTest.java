package no.flette.testkit.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.Map;
import java.util.TreeMap;
import no.flette.platform.fs.FileHandle;
import no.flette.platform.fs.FileSystem;
import no.flette.testkit.ExpectedFailure;
import org.junit.jupiter.api.Test;

/** A save through a handle that the operating system does not reveal, after many installs. */
class RetainedFileLimitScenarioTest extends BaseScenarioTest {
  private static final int REPLACED_FILE_COUNT = 1100;

  @Test
  @ExpectedFailure(messagePart = "contents after the late save")
  void saveToAReplacedFileSurvivesManyLaterInstalls() throws IOException {
    writeAndSync(alpha, "plan", "first");
    writeFiles(alpha, createFrames("1"));
    runFor(5);
    beta.getDisk().setWritersUnknown(true);
    try (FileHandle file = beta.getDisk().openFile("plan", FileSystem.OpenMode.READ_WRITE)) {
      writeAndSync(alpha, "plan", "second");
      runFor(60);
      // The files that a mass change replaces are dropped first, so these are single saves.
      for (String path : createFrames("2").keySet()) {
        alpha.writeText(path, "2");
        cluster.getWorld().runFor(Duration.ofMillis(50));
      }
      runFor(120);
      file.writeBytes(0, ByteBuffer.wrap("from beta".getBytes(StandardCharsets.UTF_8)));
    }
    runFor(60);
    syncAfterDelay();

    assertThat(alpha.readAllTexts().containsValue("from beta"))
        .as("contents after the late save")
        .isTrue();
  }

  private static Map<String, String> createFrames(String text) {
    Map<String, String> textsByPath = new TreeMap<>();
    for (int index = 0; index < REPLACED_FILE_COUNT; index++) {
      textsByPath.put("frames/" + index, text);
    }
    return textsByPath;
  }
}
