package no.flette.device.index.rows;

import static org.assertj.core.api.Assertions.assertThat;

import no.flette.core.Dot;
import no.flette.core.Permissions;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class LocalFileTest {
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void linkOfAReplacedDirectoryHasItsRestriction(boolean isOwnerOnly) {
    Permissions permissions = Permissions.of(false, isOwnerOnly, false);

    LocalFile row =
        LocalFile.ofReplacedDot("Payroll", new Dot(1, 1), Snapshot.ofDirectory(permissions), null);

    assertThat(row.view().nodes().getFirst().link().modes().getPermissions())
        .isEqualTo(permissions);
  }
}
