package no.flette.grid.milestone;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import no.flette.core.Content;
import no.flette.core.Dot;
import no.flette.core.FileId;
import no.flette.core.Item;
import no.flette.core.Permissions;
import no.flette.core.ServerSet;
import no.flette.core.Version;
import no.flette.grid.history.PointInTime;
import org.junit.jupiter.api.Test;

class StateWindowsTest {
  @Test
  void conflictAcrossWindowsSharesItsRestriction() {
    List<Version> visited = new ArrayList<>();

    StateWindows.visitWindows(
            firstPath -> completedFuture(createWindow(firstPath.isEmpty())),
            versionsByPath -> {
              versionsByPath.values().forEach(visited::addAll);
              return completedFuture(null);
            })
        .join();

    assertThat(visited).hasSize(2).allMatch(version -> version.item().permissions().isOwnerOnly());
  }

  /** Each window has one node of a conflict, and only that of the second is owner-only. */
  private static PointInTime.Page createWindow(boolean isFirst) {
    Item item =
        new Item.File(Content.EMPTY, 0, Permissions.of(isFirst ? 0 : Permissions.OWNER_ONLY));
    FileId node = FileId.ofRandom(isFirst ? "a" : "z", 1);
    Version version = new Version(new Dot(1, 1), "author", 0, 0, item, ServerSet.EMPTY, node, 0);
    return new PointInTime.Page(
        new TreeMap<>(Map.of("c", List.of(version))),
        Map.of(),
        Map.of(),
        Map.of(),
        isFirst ? "z" : null,
        List.of());
  }
}
