package no.flette.server.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import no.flette.core.PackId;
import no.flette.core.PackRange;
import no.flette.grid.FolderId;
import no.flette.platform.Lane;
import no.flette.platform.net.Fingerprint;
import no.flette.simulation.SimulatedNode;
import no.flette.simulation.SimulatedWorld;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class SpaceQuotaTest {
  private static final int RESERVED_BYTES = 1 << 20;
  private static final int FREE_BYTES = 8 << 20;
  private static final int SHARE_BYTES = 20_000;
  private static final FolderId LARGE_FOLDER_ID = new FolderId(1);

  private final SimulatedWorld world = new SimulatedWorld(1);
  private final SimulatedNode node = world.addNode("server");
  private ShareStore store;
  private long packCount;

  @BeforeEach
  void openStore() throws IOException {
    node.getDisk("data").setUsableBytes(RESERVED_BYTES + FREE_BYTES);
    store =
        ShareStore.openStore(
            node.getEnvironment(), node.getFileSystem("data"), node.getStores(), 0, RESERVED_BYTES);
  }

  @Test
  void allDevicesOfOneFolderLeaveSpaceForAnotherFolder() throws IOException {
    for (int device = 0; device < 20; device++) {
      uploadUntilRefused(device);
    }

    // The first starts a batch, so the other two share the next one.
    List<CompletableFuture<Void>> refused =
        List.of(putShare(LARGE_FOLDER_ID, 0), putShare(LARGE_FOLDER_ID, 20));
    world.awaitResult(putShare(new FolderId(2), 0));

    assertThat(refused).allMatch(CompletableFuture::isCompletedExceptionally);
    assertThat(store.getExtents().getShareBytes(LARGE_FOLDER_ID))
        .isGreaterThan(FREE_BYTES / 100 * 95);
    assertThat(store.getSpaceMonitor().isRefusingWrites()).isTrue();
    assertThat(store.getSpaceMonitor().isFull()).isFalse();
  }

  @Test
  void oldUploadsStopCountingAgainstADevice() throws IOException {
    uploadUntilRefused(0);
    long shareBytes = store.getExtents().getShareBytes();

    node.shiftWallClock(Duration.ofDays(30));
    world.awaitResult(putShare(LARGE_FOLDER_ID, 0));

    assertThat(store.getExtents().getShareBytes()).isEqualTo(shareBytes + SHARE_BYTES);
  }

  private void uploadUntilRefused(int device) {
    assertThatThrownBy(
            () -> {
              for (int count = 0; count < FREE_BYTES / SHARE_BYTES; count++) {
                world.awaitResult(putShare(LARGE_FOLDER_ID, device));
              }
            })
        .isInstanceOf(DiskFullException.class);
  }

  private CompletableFuture<Void> putShare(FolderId folderId, int device) {
    PackRange range = new PackRange(new PackId(++packCount, 0), 0, SHARE_BYTES);
    Fingerprint sender = new Fingerprint("%02x".formatted(device).repeat(32));
    return store.putShares(
        Lane.BULK,
        WriteOrigin.ofRequest(sender, List.of(range)),
        folderId,
        List.of(new ShareData(range, ByteString.copyFrom(new byte[SHARE_BYTES]))));
  }
}
