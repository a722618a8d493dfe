package no.flette.server;

import static no.flette.server.TestGrid.CONFIG;
import static no.flette.server.TestGrid.FIRST_TEN;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.lang.reflect.Proxy;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;
import no.flette.core.DotSet;
import no.flette.core.PackRange;
import no.flette.platform.fs.FileHandle;
import no.flette.platform.fs.FileSystem;
import no.flette.server.store.ShareStore;
import no.flette.simulation.SimulatedDisk;
import no.flette.simulation.SimulatedNode;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;

/** A server whose volumes or index another program or a failing disk has changed. */
class DamagedStoreTest {
  private static final List<Integer> SERVER = List.of(0);
  private static final int BULK_BYTES = 600_000;

  enum Damage {
    REMOVED,
    TRUNCATED,
    ZEROED
  }

  /** Whether the volume still receives appends, and whether the server runs during the damage. */
  enum Target {
    ACTIVE_INTERACTIVE,
    ACTIVE_BULK,
    OLD,
    OLD_WHILE_STOPPED
  }

  private TestGrid grid;

  @BeforeEach
  void startGrid() throws IOException {
    grid = TestGrid.startGrid(10, CONFIG);
  }

  static Stream<Arguments> listCases() {
    return Stream.of(Damage.values())
        .flatMap(damage -> Stream.of(Target.values()).map(target -> Arguments.of(damage, target)));
  }

  @ParameterizedTest
  @MethodSource("listCases")
  void prepareDoesNotConfirmALostShare(Damage damage, Target target) throws IOException {
    TestSegment segment = writeDamagedSegment(damage, target);

    assertThat(
            grid.writer.callServer(0, segment.createPrepare()).getMissingRanges().getRangesList())
        .isNotEmpty();
    assertThat(grid.readStatus().minShareCount()).isEqualTo(9);
  }

  @ParameterizedTest
  @MethodSource("listCases")
  void statusShowsDamageUntilItIsRepaired(Damage damage, Target target) throws IOException {
    TestSegment segment = writeDamagedSegment(damage, target);

    assertThat(grid.readStatus().minShareCount()).isEqualTo(9);
    grid.runForSeconds(60);

    assertThat(grid.readStatus().minShareCount()).isEqualTo(10);
    assertVolumesHold(segment);
  }

  @ParameterizedTest
  @CsvSource({"OLD_WHILE_STOPPED, 20", "OLD, 3620"})
  void damageIsRepairedWithoutARequest(Target target, int seconds) throws IOException {
    TestSegment segment = writeDamagedSegment(Damage.REMOVED, target);

    grid.runForSeconds(seconds);

    assertVolumesHold(segment);
  }

  @Test
  void unreadableSectorCostsOnlyItsBlockInAnIndexRebuild() throws IOException {
    TestSegment damaged = grid.writeSegment(60_000, FIRST_TEN);
    TestSegment later = grid.writeSegment(1000, FIRST_TEN);
    grid.crashServers(FIRST_TEN);
    SimulatedNode node = grid.getNode(0);
    node.wipeStores();

    try (ShareStore store =
        ShareStore.openStore(
            node.getEnvironment(),
            failReadsAt(FileSystem.class, node.getFileSystem("data"), 25_000),
            node.getStores(),
            0,
            0)) {
      assertThat(
              store
                  .getExtents()
                  .findMissingRanges(grid.folderId, List.of(damaged.range(), later.range())))
          .containsExactly(new PackRange(damaged.range().packId(), 16 << 10, 16 << 10));
      assertThat(store.getCommits().getCommitCount()).isEqualTo(2);
    }

    grid.startServers(FIRST_TEN);
    grid.runForSeconds(30);
    assertThat(grid.hasShare(0, damaged)).isTrue();
  }

  private TestSegment writeDamagedSegment(Damage damage, Target target) throws IOException {
    TestSegment segment =
        grid.writeSegment(target == Target.ACTIVE_BULK ? BULK_BYTES : 40_000, FIRST_TEN);
    SimulatedDisk disk = grid.getDisk(0);
    String path =
        Collections.max(
                disk.listRecursively().entrySet(),
                Comparator.comparingLong(entry -> entry.getValue().size()))
            .getKey();
    if (target == Target.OLD || target == Target.OLD_WHILE_STOPPED) {
      grid.crashServers(SERVER);
      grid.startServers(SERVER);
      grid.writeSegment(1000, FIRST_TEN);
    }
    grid.runForSeconds(15);
    if (target == Target.OLD_WHILE_STOPPED) {
      grid.crashServers(SERVER);
    }
    byte[] bytes = disk.readFile(path);
    byte[] firstHalf = Arrays.copyOf(bytes, bytes.length / 2);
    switch (damage) {
      case REMOVED -> disk.deleteFile(path);
      case TRUNCATED -> disk.writeFile(path, firstHalf);
      case ZEROED -> disk.writeFile(path, Arrays.copyOf(firstHalf, bytes.length));
    }
    if (target == Target.OLD_WHILE_STOPPED) {
      grid.startServers(SERVER);
    }
    return segment;
  }

  /** Restarts the server without its index and its peers. */
  private void assertVolumesHold(TestSegment segment) throws IOException {
    grid.crashServers(FIRST_TEN);
    grid.getNode(0).wipeStores();
    grid.startServers(SERVER);
    assertThat(grid.hasShare(0, segment)).isTrue();
    grid.reader.subscribeToServer(0, DotSet.EMPTY, 10);
    grid.waitUntil(() -> grid.reader.hasAnnouncement(segment));
  }

  /** Wraps a file system or a handle so that every read which covers {@code position} fails. */
  private static <T> T failReadsAt(Class<T> type, T delegate, long position) {
    return type.cast(
        Proxy.newProxyInstance(
            type.getClassLoader(),
            new Class<?>[] {type},
            (_, method, arguments) -> {
              if (method.getName().equals("readBytes")
                  && (long) arguments[0] <= position
                  && position < (long) arguments[0] + (int) arguments[3]) {
                throw new IOException("Input/output error");
              }
              Object result = method.invoke(delegate, arguments);
              return result instanceof FileHandle handle
                  ? failReadsAt(FileHandle.class, handle, position)
                  : result;
            }));
  }
}
