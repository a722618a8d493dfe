package no.flette.device.transfer;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import no.flette.grid.Priority;
import no.flette.grid.content.FileTransfer;
import no.flette.grid.pool.Direction;
import no.flette.platform.fs.FileHandle;
import no.flette.platform.fs.FileSystem;
import no.flette.simulation.SimulatedNode;
import no.flette.simulation.SimulatedWorld;
import org.junit.jupiter.api.Test;

class RunningTransfersTest {
  @Test
  void transferIsListedWithItsRecentRateUntilItEnds() throws IOException {
    SimulatedWorld world = new SimulatedWorld(1);
    SimulatedNode node = world.addNode("device");
    FileHandle file = node.getDisk("disk").openFile("file", FileSystem.OpenMode.CREATE_NEW);
    RunningTransfers running =
        new RunningTransfers(node.getEnvironment().clock(), Direction.UPLOAD);
    List<FileTransfer> attached = new ArrayList<>();
    CompletableFuture<Void> end = new CompletableFuture<>();
    var _ =
        running.runTransfer(
            "plan.dwg",
            Priority.LARGE_SAVE,
            20_000,
            transfer -> {
              attached.add(transfer.attachFile(file, (_, _) -> {}));
              return end;
            });

    for (int second = 0; second < 20; second++) {
      world.runFor(Duration.ofSeconds(1));
      attached.getFirst().onProgress().addProgress(second < 10 ? 1000 : 100, 0);
    }

    assertThat(running.streamProgress())
        .containsExactly(new TransferProgress("plan.dwg", Direction.UPLOAD, 11_000, 20_000, 100));
    running.cancelTransfers("plan.dwg");
    assertThatThrownBy(() ->
            world.awaitResult(
                attached.getFirst().startStep(() -> CompletableFuture.completedFuture(true))))
        .hasMessageContaining("no longer needed");
    end.complete(null);
    assertThat(running.streamProgress()).isEmpty();
  }
}
