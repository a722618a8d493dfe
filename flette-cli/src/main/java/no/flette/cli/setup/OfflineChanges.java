package no.flette.cli.setup;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import no.flette.cli.home.DurableFiles;
import no.flette.cli.home.Home;
import no.flette.cli.home.Json;

/**
 * What an administrator's home records about its offline changes.
 *
 * @param statementIds the statements in its membership that must not be sent before they are
 *     checked against the servers' statements
 * @param overrides the cause for each dropped statement that no {@code publish} has reported
 */
record OfflineChanges(List<Long> statementIds, List<String> overrides) {
  private static final String FILE_NAME = "offline-changes-v1.json";

  static OfflineChanges loadChanges(Home home) throws IOException {
    Path file = home.directory().resolve(FILE_NAME);
    return Files.exists(file)
        ? Json.parseValue(Files.readString(file), OfflineChanges.class)
        : new OfflineChanges(List.of(), List.of());
  }

  void saveChanges(Home home) throws IOException {
    DurableFiles.writeFile(
        home.directory().resolve(FILE_NAME),
        Json.formatValue(this).getBytes(StandardCharsets.UTF_8));
  }
}
