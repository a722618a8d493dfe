package no.flette.core;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Objects;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ChainTest {
  @ParameterizedTest
  @ValueSource(strings = {"g", "P/g", "Q/P/g", "P/A/S/g"})
  void chainWithOtherNamesRepeatsNoNode(String path) {
    Chain chain = LegacyRecords.createChain(Fixtures.NODE, "P/A/f").withNamesOf(path);

    assertThat(chain.getPath()).isEqualTo(path);
    assertThat(Stream.iterate(chain, Objects::nonNull, Chain::parent).map(Chain::getNode))
        .startsWith(Fixtures.NODE)
        .doesNotHaveDuplicates();
  }

  @Test
  void outerLinkOfARepeatedNodeGetsAnotherNodeWithItsNameAndPermissions() {
    Link outer =
        Link.ofNewNode(Fixtures.NODE, "A").applyPermissions(Permissions.of(Permissions.OWNER_ONLY));
    Link inner = outer.applyRename("B", 7, 0);
    Chain directory = new Chain(new Chain(null, outer), inner);
    Chain file = new Chain(directory, Link.ofNewNode(FileId.ofRandom("A/f", 1), "f"));

    Chain encodable = directory.toEncodable();

    assertThat(encodable.getPath()).isEqualTo("A/B");
    assertThat(encodable.link()).isEqualTo(inner);
    assertThat(encodable.getParentNode()).isNotEqualTo(Fixtures.NODE);
    assertThat(Objects.requireNonNull(encodable.parent()).link().modes()).isEqualTo(outer.modes());
    assertThat(file.toEncodable()).isEqualTo(new Chain(encodable, file.link()));
  }

  @Test
  void overlongSourcePathLosesItsOutermostNames() {
    String sourcePath = "d/".repeat(PathKeys.MAX_DEPTH - 1) + "f";
    Chain chain = LegacyRecords.createChain(Fixtures.NODE, "f");
    NodeOperation operation =
        new NodeOperation(
            1, 0, chain, new Change.Collect(), DotSet.EMPTY, DotSet.EMPTY, "a/b/" + sourcePath);

    assertThat(operation.toEncodable().sourcePath()).isEqualTo(sourcePath);
  }
}
