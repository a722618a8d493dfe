package no.flette.core;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.charset.StandardCharsets;
import java.time.Instant;
import java.util.stream.LongStream;
import net.jqwik.api.Arbitraries;
import net.jqwik.api.Arbitrary;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.Provide;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class CopyNamesTest {
  private static final long TIME_MILLIS = Instant.parse("2027-01-07T10:15:00.999Z").toEpochMilli();
  private static final Version VERSION = createVersion(1, "d002", TIME_MILLIS);
  private static final String MARKER = ".conflict-d002-20270107-101500-8d251b";

  @ParameterizedTest
  @CsvSource({
    "plan.dwg, plan*.dwg",
    "a.b/Målestokk 1.rev2.pdf, a.b/Målestokk 1.rev2*.pdf",
    "a.b/Makefile, a.b/Makefile*",
    ".gitignore, .gitignore*",
    ".env.local, .env*.local",
    "download.tmp, download_tmp*",
    "~$budget.xlsx, _$budget_xlsx*",
    "._plan.dwg, __plan_dwg*"
  })
  void insertsMarkerBeforeExtension(String path, String expected) {
    assertThat(CopyNames.getConflictPath(path, VERSION)).isEqualTo(expected.replace("*", MARKER));
  }

  @Test
  void namesIncomingCopy() {
    assertThat(CopyNames.getIncomingPath("plan.dwg", VERSION))
        .isEqualTo("plan" + MARKER.replace("conflict", "incoming") + ".dwg");
  }

  /** The marker and ".pdf" take 41 bytes, which leaves 214 for the stem. */
  @ParameterizedTest
  @CsvSource({"a, 214", "å, 107", "€, 71", "😀, 53"})
  void truncatesStemAtCodePoint(String codePoint, int expectedCount) {
    assertThat(CopyNames.getConflictPath(codePoint.repeat(250) + ".pdf", VERSION))
        .isEqualTo(codePoint.repeat(expectedCount) + MARKER + ".pdf");
  }

  @Test
  void truncatesOversizedExtensionAsPartOfStem() {
    assertThat(CopyNames.getConflictPath("a." + "x".repeat(253), VERSION))
        .isEqualTo("a." + "x".repeat(216) + MARKER);
  }

  @Test
  void replacesSeparatorsInAuthor() {
    assertThat(CopyNames.getConflictPath("plan.dwg", createVersion(1, "../Åse: PC", TIME_MILLIS)))
        .isEqualTo("plan" + MARKER.replace("d002", "___Åse__PC") + ".dwg");
  }

  @Test
  void distinguishesAllVersionsOfAnImport() {
    assertThat(
            LongStream.rangeClosed(1, 50_000)
                .mapToObj(counter -> createVersion(counter, "d002", TIME_MILLIS))
                .map(version -> CopyNames.getConflictPath("plan.dwg", version))
                .distinct()
                .count())
        .isEqualTo(50_000);
  }

  @Provide
  Arbitrary<String> provideName() {
    return Arbitraries.of(
            ".",
            "_",
            "~",
            "$",
            "#",
            "a",
            "å",
            "😀",
            "\u0301",
            "\u1161",
            "\u1100",
            ".tmp",
            ".sb-",
            ".~lock.",
            ".pln",
            ".lck",
            "x".repeat(60))
        .list()
        .ofMinSize(1)
        .ofMaxSize(15)
        .map(parts -> PathKeys.normalizePath(String.join("", parts)))
        .filter(name -> PathKeys.findProblem(name).isEmpty());
  }

  @Property(tries = 5000)
  void returnsValidSyncedName(
      @ForAll("provideName") String name,
      @ForAll("provideName") String author,
      @ForAll long timeMillis) {
    String path = CopyNames.getConflictPath("parent/" + name, createVersion(1, author, timeMillis));
    String copyName = PathKeys.getName(path);
    assertThat(PathKeys.findProblem(path)).isEmpty();
    assertThat(PathKeys.getParent(path)).isEqualTo("parent");
    assertThat(copyName.getBytes(StandardCharsets.UTF_8)).hasSizeLessThanOrEqualTo(255);
    assertThat(IgnoreRules.classifyName(copyName, false)).isEqualTo(IgnoreRules.Tier.SYNCED);
  }

  private static Version createVersion(long counter, String author, long timeMillis) {
    return Fixtures.createVersion(
        new Dot(42, counter), author, timeMillis, 0, Fixtures.createFile(""));
  }
}
