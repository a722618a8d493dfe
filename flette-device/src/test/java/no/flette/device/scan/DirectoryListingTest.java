package no.flette.device.scan;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import no.flette.core.PathKeys;
import no.flette.core.Permissions;
import no.flette.device.filter.PathFilter;
import no.flette.device.index.rows.LocalFile;
import no.flette.device.index.rows.Snapshot;
import no.flette.platform.fs.DirectoryEntry;
import no.flette.platform.fs.FileStat;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class DirectoryListingTest {
  private static final String COMPOSED = "\u00e5";
  private static final String DECOMPOSED = "a\u030a";

  @ParameterizedTest
  @CsvSource({
    "'', plan.dwg, FILE, synced",
    "d, link, SYMLINK, synced",
    "d, .flette, DIRECTORY, synced",
    "'', .flette, DIRECTORY, ignored",
    "d, .DS_Store, FILE, ignored",
    "d, plan.dwl, FILE, ignored",
    "'', .Flette, DIRECTORY, blocked",
    "d, pipe, OTHER, blocked",
    "d, unreadable, , blocked"
  })
  void classifiesOneChild(
      String directory, String name, FileStat.@Nullable Type type, String expected) {
    DirectoryListing listing = DirectoryListing.createEmpty();
    listing.addEntries(
        PathFilter.DEFAULT,
        directory,
        List.of(new DirectoryEntry(name, type == null ? null : createStat(type))),
        _ -> null);

    String path = PathKeys.joinPath(directory, name);
    assertThat(listing.children().containsKey(path)).isEqualTo(expected.equals("synced"));
    assertThat(listing.blockedReasons().containsKey(path)).isEqualTo(expected.equals("blocked"));
    assertThat(listing.unknownPaths().contains(path)).isEqualTo(expected.equals("blocked"));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void syncsTheIndexedOneOfTwoNormalizationTwinsInAnyOrder(boolean isDecomposedIndexed) {
    List<DirectoryEntry> entries =
        Stream.of(COMPOSED, DECOMPOSED)
            .map(name -> new DirectoryEntry(name, createStat(FileStat.Type.FILE)))
            .toList();
    for (List<DirectoryEntry> order : List.of(entries, entries.reversed())) {
      DirectoryListing listing = DirectoryListing.createEmpty();
      listing.addEntries(
          PathFilter.DEFAULT,
          "",
          order,
          _ ->
              LocalFile.ofUnpublished(
                  Snapshot.ofDirectory(Permissions.DEFAULT),
                  isDecomposedIndexed ? DECOMPOSED : null));

      assertThat(listing.children())
          .isEqualTo(
              Map.of(
                  COMPOSED,
                  new DirectoryListing.Child(
                      createStat(FileStat.Type.FILE), isDecomposedIndexed ? DECOMPOSED : null)));
      assertThat(listing.blockedReasons())
          .containsOnlyKeys(isDecomposedIndexed ? COMPOSED : DECOMPOSED);
    }
  }

  private static FileStat createStat(FileStat.Type type) {
    return new FileStat(type, 1, 2, 3, 4, false, false);
  }
}
