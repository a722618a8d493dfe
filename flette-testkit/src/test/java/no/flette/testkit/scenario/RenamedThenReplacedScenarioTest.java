package no.flette.testkit.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import no.flette.testkit.ExpectedFailure;
import no.flette.testkit.simulator.SimulatedDevice;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;

/** {@code Draft} is renamed to {@code Final}, which another directory later replaces. */
class RenamedThenReplacedScenarioTest extends BaseHistoryScenarioTest {
  private static final String COPY_COMMANDS = "write New/plan v2 && write New/Sheets/a sheet";
  private static final String SWAP_COMMANDS = "mv Final Old && mv New Final && rm Old";
  private static final List<String> REPLACEMENTS =
      List.of(
          "mv Final/plan New/plan && mv Final/Sheets New/Sheets && rm Final && mv New Final",
          "mv Final/plan New/plan && rm Final && mv New Final",
          "mkdir New/Sheets && mv Final/Sheets/a New/Sheets/a && rm Final && mv New Final",
          COPY_COMMANDS + " && " + SWAP_COMMANDS,
          COPY_COMMANDS + "; " + SWAP_COMMANDS,
          "rm Final && write Final/plan v2 && write Final/Sheets/a sheet");

  private static final List<String> RENAMES =
      List.of(
          "mv Draft Final",
          "beta mv Draft Final",
          "mv Draft Review; beta mv Review Final",
          "mv Draft Final; restrict Final/plan; unrestrict Final/plan",
          "pause; mv Draft Final; beta write Draft/plan edit; resume");

  static Stream<Arguments> listCases() {
    return REPLACEMENTS.stream()
        .flatMap(commands -> RENAMES.stream().map(renames -> Arguments.of(renames, commands)));
  }

  @ParameterizedTest
  @MethodSource("listCases")
  void formerNameNeverReturns(String renames, String commands) throws IOException {
    runCommands("write Draft/plan v1 && write Draft/Sheets/a sheet && write New/notes notes");
    runCommands(renames);
    for (String group : commands.split("; ", -1)) {
      runFor(5);
      for (String command : group.split(" && ", -1)) {
        cluster.getWorld().runFor(Duration.ofMillis(20));
        runCommand(command);
      }
    }
    Map<String, String> expected = gamma.readAllTexts();

    boolean hasReturned = cluster.getWorld().runUntil(this::hasFormerName, Duration.ofSeconds(10));
    syncAfterDelay();
    assertEverywhere(expected);
    assertThat(hasReturned).as("return of Draft").isFalse();
    runCommands("mv Final Issued");
    assertThat(beta.listEntries()).doesNotContainKeys("Draft", "Final");
    runCommands("beta rm Issued");
    assertThat(alpha.listEntries()).doesNotContainKeys("Draft", "Final", "Issued");
  }

  /** The rename has no KEEP of that file, so no record of it has the new name. */
  @Test
  @ExpectedFailure(messagePart = "Draft/plan")
  void fileThatWasCreatedDuringTheRenameStaysInTheSuccessor() throws IOException {
    formerNameNeverReturns(
        "rm Draft/plan; pause; mv Draft Final; beta write Draft/plan v1; resume",
        "mv Final/plan New/plan && rm Final && mv New Final");
  }

  @ParameterizedTest
  @CsvSource({
    "rm Final/plan, ''",
    "write Final/plan edit, Final/plan",
    "mv Final/plan moved, moved"
  })
  void concurrentChangeAppliesToAFileOfBothDirectories(String command, String expectedPath)
      throws IOException {
    runCommands("write Draft/plan v1 && write Draft/other other && write New/notes notes");
    runCommands("mv Draft Final");
    runCommandsWithoutSync("beta pause; beta " + command);
    runCommands(
        "mv Final/plan New/plan && mv Final/other New/other && rm Final && mv New Final; beta resume");

    Map<String, String> expected =
        new TreeMap<>(Map.of("Final/other", "other", "Final/notes", "notes"));
    if (!expectedPath.isEmpty()) {
      expected.put(expectedPath, command.startsWith("write") ? "edit" : "v1");
    }
    assertEverywhere(expected);
  }

  @Test
  @ExpectedFailure(messagePart = "Final/plan")
  void deleteThatPrecedesTheRenameAppliesToAFileOfBothDirectories() throws IOException {
    runCommands("write Draft/plan v1 && write Draft/other other && write New/notes notes");
    runCommandsWithoutSync("beta pause; beta rm Draft/plan; mv Draft Final");
    runCommands(
        "mv Final/plan New/plan && mv Final/other New/other && rm Final && mv New Final;"
            + " beta resume");

    assertEverywhere(Map.of("Final/other", "other", "Final/notes", "notes"));
  }

  private boolean hasFormerName() {
    return cluster.getDevices().stream()
        .map(SimulatedDevice::listEntries)
        .anyMatch(entries -> entries.containsKey("Draft"));
  }
}
