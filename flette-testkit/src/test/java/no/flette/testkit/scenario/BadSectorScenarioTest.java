package no.flette.testkit.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.FileSystemException;
import java.util.List;
import java.util.Map;
import no.flette.device.disk.DiscardedFiles;
import no.flette.device.journal.RecoveryJournal;
import no.flette.simulation.OperationHook.Operation;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A file that opens but cannot be read holds back no intact one. */
class BadSectorScenarioTest extends BaseScenarioTest {
  private static final String SPOOLED_TEXT = "offline";

  @Test
  void unreadableJournalIsRewritten() throws IOException {
    writeAndSync(alpha, "plan", "1");
    beta.getNode().crashNode();
    failReads(RecoveryJournal.PATH);
    beta.startProcess();
    beta.writeText("plan", "22");
    syncAfterDelay();

    assertEverywhere(Map.of("plan", "22"));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void unreadableSpooledCopyHoldsBackNoSave(boolean isOverwritten) throws IOException {
    writeAndSync(alpha, "plan", "1");
    setPaused(beta, true);
    beta.writeText("plan", SPOOLED_TEXT);
    runFor(5);
    failReads(listCopies(".flette/files").getFirst());
    if (isOverwritten) {
      beta.writeText("plan", "later save");
      runFor(5);
    }
    setPaused(beta, false);
    runFor(60);

    assertEverywhere(Map.of("plan", isOverwritten ? "later save" : SPOOLED_TEXT));
    assertThat(listCopies(DiscardedFiles.ROOT)).hasSize(isOverwritten ? 1 : 0);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void saveAfterTheReplacementOfAnUnreadableFileIsPublished(boolean isDeleted) throws IOException {
    writeAndSync(alpha, "plan", "1");
    runFor(60);
    failReads("plan");
    if (isDeleted) {
      alpha.getDisk().deleteFile("plan");
    } else {
      alpha.writeText("plan", "22");
    }
    runFor(10);
    beta.writeText("plan", "333");
    runFor(60);

    assertEverywhere(Map.of("plan", "333"));
  }

  /** Fails each read of the file that is now at {@code path} on beta, also after its rename. */
  private void failReads(String path) throws IOException {
    long inode = beta.getDisk().statPath(path).inode();
    beta.getNode()
        .setOperationHook((operation, _, readPath) -> {
          var stat = operation == Operation.READ ? beta.getDisk().statPath(readPath) : null;
          if (stat != null && stat.inode() == inode) {
            throw new FileSystemException(readPath, null, "Input/output error");
          }
        });
  }

  private List<String> listCopies(String directory) {
    return beta.getDisk().listRecursively().entrySet().stream()
        .filter(entry ->
            entry.getKey().startsWith(directory + "/")
                && entry.getValue().size() == SPOOLED_TEXT.length())
        .map(Map.Entry::getKey)
        .toList();
  }
}
