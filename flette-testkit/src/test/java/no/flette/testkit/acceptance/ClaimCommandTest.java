package no.flette.testkit.acceptance;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.attribute.PosixFilePermissions;
import no.flette.testkit.process.ClusterDevice;
import org.junit.jupiter.api.Test;

class ClaimCommandTest extends SharedClusterTest {
  @Test
  void claimClearsOnlyTheOwnersWriteBitUntilItsRelease() throws IOException {
    writeFile(first, "main.pln", "first");
    syncAll();
    Files.setPosixFilePermissions(
        getPath(second, "main.pln"), PosixFilePermissions.fromString("rw-rw----"));
    String thirdMode = readMode(third, "main.pln");
    String directory = FOLDER + "/" + testDirectory;

    assertThat(
            first
                .runFlette("claim", directory + "/main.pln", "--for", "3d", "--note", "site visit")
                .requireSuccess())
        .contains("main.pln is claimed by this device until", ": site visit");
    syncAll();
    assertThat(readMode(second, "main.pln")).isEqualTo("r--rw----");
    assertThat(second.runFlette("status").requireSuccess()).contains("main.pln is claimed by d000");

    writeFile(first, "main.pln", "second");
    Files.move(getPath(third, "main.pln"), getPath(third, "house.pln"));
    syncAll();
    assertThat(getPath(second, "house.pln")).hasContent("second");
    assertThat(readMode(second, "house.pln")).isEqualTo("r--rw----");
    assertThat(readMode(first, "house.pln")).startsWith("rw");

    assertThat(second.runFlette("release", directory + "/house.pln").errorOutput())
        .contains("--force");
    assertThat(
            second
                .runFlette("release", directory + "/house.pln", "--force", "--json")
                .requireSuccess())
        .contains("\"is_published\": true");
    syncAll();
    assertThat(readMode(second, "house.pln")).isEqualTo("rw-rw----");
    assertThat(readMode(third, "house.pln")).isEqualTo(thirdMode);
  }

  private String readMode(ClusterDevice device, String name) throws IOException {
    return PosixFilePermissions.toString(Files.getPosixFilePermissions(getPath(device, name)));
  }
}
