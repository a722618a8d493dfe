package no.flette.device.filter;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.Stream;
import no.flette.device.filter.PathFilter.Verdict;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class PathFilterTest {
  @ParameterizedTest
  @ValueSource(
      strings = {
        "Bygg A/",
        "    Bygg A/",
        "\tBygg A/ \t",
        "./Bygg A/",
        "\"Bygg A/\"",
        "\"Bygg A\"/",
        "'Bygg A'",
        "“Bygg A”",
        "«Bygg A»",
        "Bygg\\ A/",
        "BYGG\u00a0A/*",
        "/Archive/Prosjekt Øya/cache/\n*.dwg",
        "  # note\n*.dwg",
        "plan #2*",
        "plan \\#2*",
        "*\\[old\\].dwg",
        "*.bak\n\ufeffBygg A/",
        "\u200eBygg A/\u200b",
        "By\u00adgg\u202fA",
        "(?d)*.dwg",
        "(?i)(?d)bygg a",
        "`Bygg A`",
        "„Bygg A“",
        "#include drawings\n/Bygg A/*.dwg"
      })
  void appliesRulesAsPeopleTypeThem(String rules) {
    PathFilter filter = createFilter(rules);
    assertThat(filter.getProblem()).isEmpty();
    assertThat(filter.classifyPath("Bygg A/plan #2 [old].dwg", false)).isEqualTo(Verdict.IGNORED);
    assertThat(filter.classifyPath("Bygg B/plan.pdf", false)).isEqualTo(Verdict.SYNCED);
  }

  @ParameterizedTest
  @CsvSource(
      delimiterString = "=>",
      value = {
        "Payroll\\* => backslash",
        "Payroll\\ => backslash",
        "!Leveranse\\*.bak => backslash",
        "Payroll\\.cache => backslash",
        "Payroll\\[old] => backslash",
        "Payroll\\#1 => backslash",
        "Payroll\\\\2027 => backslash",
        "C:/Flette/a/Payroll => relative",
        "~/Flette/a/Payroll => relative",
        "../Payroll => relative",
        "$HOME/Flette/a/Payroll => relative",
        "%USERPROFILE%/a/Payroll => relative",
        "file:///data/a/Payroll => relative",
        "/data/Prosjekt Øya/Payroll/ => absolute",
        "!\"/DATA/prosjekt øya/a.tmp\" => absolute",
        "/opt/share/Prosjekt Øya/Payroll => absolute",
        "/home/colleague/a/Payroll => absolute",
        "/Volumes/Work/a/Payroll => absolute",
        "- *.bak => prefix",
        "• Payroll => prefix",
        "--exclude=Payroll => prefix",
        "ignore = Name Payroll => prefix",
        "glob:*.bak => prefix",
        "^Payroll => prefix",
        "#include .stglobalignore => prefix",
        "Payroll\u2028Private => control",
        "*.bak\ufeffPayroll/ => byte-order mark",
        "# note\ufeffPayroll/ => byte-order mark",
        "Payroll//2027 => relative",
        "Payroll/ # confidential => comment",
        "*.bak #backups => comment",
        "\"Bygg A\" \"Bygg B\" => quotation",
        "*.bak, *.skb => list",
        "*.bak;*.skb => list",
        "*.bak *.skb => list",
        "*.{bak,skb} => list",
        "Payroll/, Private/ => list",
        "Payroll | Private => list",
        "Payroll; => list",
        "[:digit:]* => character class",
        "[:upper:]* => character class",
        "a[:alpha] => character class",
        "a[:digit:] => character class",
        "[[:digits:]]* => character class",
        "a[z-a] => not a valid pattern"
      })
  void reportsAmbiguousRuleAndAppliesTheOthers(String rule, String expectedCause) {
    PathFilter filter = createFilter("*.log\n" + rule + "\n*.old");
    assertThat(filter.getProblem().orElseThrow()).contains("line 2 ", expectedCause);
    assertThat(filter.classifyPath("a.log", false)).isEqualTo(Verdict.IGNORED);
    assertThat(filter.classifyPath("a.old", false)).isEqualTo(Verdict.IGNORED);
  }

  @ParameterizedTest
  @CsvSource({
    "'', d/a.v2.part, IGNORED",
    "!*.part, d/a.v2.part, SYNCED",
    "! ./d/a.tmp, d/a.tmp, SYNCED",
    "!d/*, d/a.tmp, SYNCED",
    "!d/*, e/a.tmp, IGNORED",
    "!*.dwg, .Trash-1000/files/a.dwg, IGNORED",
    "!Revit_temp/, Revit_temp/a.rvt, SYNCED",
    "!~$ budget.xlsx, d/~$ budget.xlsx, SYNCED",
    "!d/._*, d/._x, SYNCED",
    "!*.xlsx, d/~$budget.xlsx, IGNORED",
    "!d/**, d/.DS_Store, IGNORED",
    "!.flette/, .flette/marker, IGNORED",
    "*, .fletteignore, SYNCED"
  })
  void negationOverridesDefaultRule(String rules, String path, Verdict expected) {
    assertThat(createFilter(rules).classifyPath(path, false)).isEqualTo(expected);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"Salary-[[:upper:]]*", "Salary-[[:lower:]]*", "Salary-[_[:upper:]][[:digit:]]*"})
  void characterClassIgnoresLetterCase(String rule) {
    PathFilter filter = createFilter(rule);
    assertThat(filter.getProblem()).isEmpty();
    assertThat(filter.classifyPath("Salary-Q1.xlsx", false)).isEqualTo(Verdict.IGNORED);
    assertThat(filter.classifyPath("Salary-q1.xlsx", false)).isEqualTo(Verdict.IGNORED);
    assertThat(filter.classifyPath("Salary-11.xlsx", false)).isEqualTo(Verdict.SYNCED);
  }

  @ParameterizedTest
  @CsvSource({
    "Option #B/, Option #B/fees.xlsx",
    "*-*-*-*.pdf, A-1-2-3.pdf",
    "Hus “B” 2/, Hus “B” 2/a"
  })
  void refusedRuleStillCoversItsLiteralMatches(String rule, String path) {
    PathFilter filter = createFilter(rule);
    assertThat(filter.getProblem()).isPresent();
    assertThat(filter.classifyPath(path, false)).isEqualTo(Verdict.IGNORED);
    assertThat(filter.classifyPath("Option A/fees.pdf", false)).isEqualTo(Verdict.SYNCED);
  }

  @ParameterizedTest
  @CsvSource({
    "/tmp/cache/, tmp/cache/a",
    "/media/uploads/2027/, media/uploads/2027/a",
    "/Users/*/private, Users/a/private",
    "Users/a/private, Users/a/private",
    "$RECYCLE.BIN/, $RECYCLE.BIN/a",
    "**/- old, d/- old",
    "* copy.dwg, a copy.dwg",
    "a\u200cb, a\u200cb"
  })
  void appliesRuleThatResemblesAnotherNotation(String rule, String path) {
    PathFilter filter = createFilter(rule);

    assertThat(filter.getProblem()).isEmpty();
    assertThat(filter.classifyPath(path, false)).isEqualTo(Verdict.IGNORED);
  }

  @Test
  void reportsBracketExpressionThatWouldOverflowTheStack() {
    PathFilter filter = createFilter("[" + "a-cøæ".repeat(6000) + "]*");
    assertThat(filter.classifyPath("€.dwg", false)).isEqualTo(Verdict.SYNCED);
    assertThat(filter.getProblem().orElseThrow()).contains("line 1 ", "characters");
  }

  @Test
  void syncedFileIsNotALock() {
    assertThat(createFilter("!*.dwl").isLockFile("a.dwl")).isFalse();
    assertThat(createFilter("!*.dwl").isLockFile("a.dwl2")).isTrue();
    assertThat(createFilter("*.dwl").isLockFile("a.dwl")).isTrue();
  }

  @ParameterizedTest
  @CsvSource({"a.log, IGNORED", "keep.bak, IGNORED", "a.tmp, IGNORED", "both.tmp, SYNCED"})
  void ignoresWhatAnyVersionIgnores(String path, Verdict expected) {
    PathFilter filter = createFilter("*.bak\n!keep.bak\n!*.tmp", "*.bak\n*.log\n!both.tmp");
    assertThat(filter.classifyPath(path, false)).isEqualTo(expected);
  }

  @Test
  void comparesRulesWithoutComments() {
    assertThat(createFilter("a/*.b").hasRulesOf(createFilter("# note\nA/*.b"))).isTrue();
    assertThat(createFilter("a/*.b").hasRulesOf(createFilter("!a/*.b"))).isFalse();
  }

  private static PathFilter createFilter(String... versions) {
    return new PathFilter(
        Selection.ALL,
        true,
        Stream.of(versions)
            .map(text -> IgnoreFile.parseRules(text.getBytes(UTF_8), "/data/Prosjekt Øya"))
            .toList(),
        false);
  }
}
