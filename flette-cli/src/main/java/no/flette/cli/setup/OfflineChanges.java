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
 * @param statements those in its membership that must not be sent before they are checked against
 *     the servers' statements
 * @param overrides the cause for each dropped statement that no {@code publish} has reported
 * @param isGridNew whether the home has created the grid and not yet reached most of its servers
 */
record OfflineChanges(
    List<OfflineStatement> statements, List<String> overrides, boolean isGridNew) {
  /** The statement {@code id}, whose signer knew the statements {@code knownIds}. */
  record OfflineStatement(long id, List<Long> knownIds) {}

  private static final String FILE_NAME = "offline-changes-v1.json";

  static OfflineChanges loadChanges(Home home) throws IOException {
    Path file = home.directory().resolve(FILE_NAME);
    return isStored(home)
        ? Json.parseValue(Files.readString(file), OfflineChanges.class)
        : new OfflineChanges(List.of(), List.of(), false);
  }

  static boolean isStored(Home home) {
    return Files.exists(home.directory().resolve(FILE_NAME));
  }

  List<Long> listStatementIds() {
    return statements.stream().map(OfflineStatement::id).toList();
  }

  void saveChanges(Home home) throws IOException {
    DurableFiles.writeFile(
        home.directory().resolve(FILE_NAME),
        Json.formatValue(this).getBytes(StandardCharsets.UTF_8));
  }
}
