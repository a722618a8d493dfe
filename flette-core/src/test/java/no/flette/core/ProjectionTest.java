package no.flette.core;

import static no.flette.core.Fixtures.createFile;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ProjectionTest {
  /**
   * A version is AUTHOR:RANK:CONTENT, and its replica ID is its position from 1. The content "/" is
   * a directory, and "@" starts a symlink. A sibling is its representative's replica ID, followed
   * by those of the other members.
   */
  @ParameterizedTest(name = "{0}")
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          # case                        | live versions            | descendants | directory | main | copies
          absent                        | ''                       | false | false | ''  | ''
          implied directory             | ''                       | true  | true  | ''  | ''
          single file                   | a:1:x                    | false | false | 1   | ''
          single directory              | a:1:/                    | false | true  | 1   | ''
          directory with descendants    | a:1:/                    | true  | true  | 1   | ''
          highest rank is main          | a:2:x b:3:y c:1:z        | false | false | 2   | 1 3
          dot orders equal ranks        | a:1:x b:1:y              | false | false | 2   | 1
          own version is main           | self:1:x b:3:y c:2:z     | false | false | 1   | 2 3
          highest own version is main   | self:2:x self:1:y c:3:z  | false | false | 1   | 3 2
          identical files are grouped   | a:1:x b:2:x              | false | false | 2+1 | ''
          own version is in a group     | self:1:x b:2:x c:3:y     | false | false | 2+1 | 3
          own rank selects the group    | self:1:x b:9:x self:2:y  | false | false | 3   | 2+1
          copies are grouped            | a:1:x b:2:x c:3:y        | false | false | 3   | 2+1
          directories are grouped       | a:1:/ b:2:/              | false | true  | 2+1 | ''
          directory precedes own file   | a:1:/ self:2:x           | false | true  | 1   | 2
          implied directory and file    | self:1:x                 | true  | true  | ''  | 1
          equal symlinks are grouped    | a:1:@x b:2:@x            | false | false | 2+1 | ''
          different symlinks conflict   | a:1:@x b:2:@y            | false | false | 2   | 1
          symlink and file conflict     | a:1:@x b:2:x             | false | false | 2   | 1
          """)
  void projectsLiveVersions(
      String description,
      String versions,
      boolean hasLiveDescendants,
      boolean expectedIsDirectory,
      String expectedMain,
      String expectedCopies) {
    List<Version> live = parseVersions(versions);
    Projection projection = Projection.projectVersions(live, "self", hasLiveDescendants);
    assertThat(projection.isDirectory()).as(description).isEqualTo(expectedIsDirectory);
    assertThat(projection.main() == null ? "" : formatSibling(projection.main()))
        .isEqualTo(expectedMain);
    assertThat(
            projection.copies().stream()
                .map(ProjectionTest::formatSibling)
                .collect(Collectors.joining(" ")))
        .isEqualTo(expectedCopies);
    assertThat(projection.isConflict()).isEqualTo(!expectedCopies.isEmpty());
    assertThat(Projection.projectVersions(live.reversed(), "self", hasLiveDescendants))
        .isEqualTo(projection);
  }

  @Test
  void groupsEqualContentWithDifferentAttributes() {
    Item.File file = (Item.File) createFile("x");
    List<Version> live =
        List.of(
            Fixtures.createVersion(1, 1, file),
            Fixtures.createVersion(2, 2, new Item.File(file.content(), 99, true)));
    assertThat(Projection.projectVersions(live, "self", false).isConflict()).isFalse();
  }

  private static List<Version> parseVersions(String text) {
    List<Version> versions = new ArrayList<>();
    for (String token : text.isEmpty() ? new String[0] : text.split(" ", -1)) {
      String[] fields = token.split(":", -1);
      Item item =
          switch (fields[2].charAt(0)) {
            case '/' -> new Item.Directory();
            case '@' -> new Item.Symlink(fields[2].substring(1));
            default -> createFile(fields[2]);
          };
      Dot dot = new Dot(versions.size() + 1L, 1);
      versions.add(Fixtures.createVersion(dot, fields[0], 0, Long.parseLong(fields[1]), item));
    }
    return versions;
  }

  private static String formatSibling(Sibling sibling) {
    Dot representative = sibling.version().dot();
    assertThat(sibling.dots().containsDot(representative)).isTrue();
    return representative.replicaId()
        + Fixtures.expandDots(sibling.dots().computeDifference(DotSet.of(representative))).stream()
            .map(dot -> "+" + dot.replicaId())
            .collect(Collectors.joining());
  }
}
