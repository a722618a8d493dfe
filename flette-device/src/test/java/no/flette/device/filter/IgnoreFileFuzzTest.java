package no.flette.device.filter;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import java.io.IOException;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import no.flette.core.IgnoreRules.Tier;
import no.flette.simulation.fuzz.Fuzzer;
import no.flette.simulation.fuzz.Mutator;
import org.junit.jupiter.api.Test;

class IgnoreFileFuzzTest {
  private static final int RULES_PER_SEED = 20_000;
  private static final List<String> PATHS =
      List.of("a", "a/x/b11.dwg", "keep.log", "[a]/\n:\\", "m\u00e5l/" + "x".repeat(255));
  private static final List<String> SYNTAX_TOKENS =
      List.of(
          "[",
          "[",
          "]",
          "]",
          "[:",
          ":]",
          ":",
          "[:digit:]",
          "[:upper:]",
          "alpha",
          "[.",
          "[=",
          "!",
          "^",
          "-",
          "&&",
          "\\",
          "\\[",
          "\\]",
          "\\ ",
          "*",
          "**",
          "?",
          "/",
          "(",
          ")",
          "{",
          "}",
          "+",
          "$",
          ".",
          " ",
          "a",
          "1",
          "\u00c5",
          "\ud83d\ude00",
          "'");

  @Test
  void fuzzRulesAndMatching() throws IOException {
    Fuzzer.fuzzDecoder(
        Stream.of(
                "\ufeff*.LOG\r\n# note\r\n!keep.log \r\nm\u00e5l/",
                "/a/**/b?[0-9].d*g\n\\#x\n",
                "a/[!b-c]*/",
                "[[:digit:]_[:upper:]]*\n![^[:alpha:]]")
            .map(text -> text.getBytes(UTF_8))
            .toList(),
        Mutator::mutateBytes,
        bytes -> matchPaths(IgnoreFile.parseRules(bytes, "/data/a")));
  }

  /** Byte mutations rarely pass the syntax checks, so most of them never reach the matcher. */
  @Test
  void fuzzSequencesOfSyntaxTokens() {
    for (long seed : Fuzzer.listSeeds().toArray()) {
      SplittableRandom random = new SplittableRandom(seed);
      int acceptedCount = 0;
      for (int index = 0; index < RULES_PER_SEED; index++) {
        byte[] rule =
            random
                .ints(random.nextInt(1, 8), 0, SYNTAX_TOKENS.size())
                .mapToObj(SYNTAX_TOKENS::get)
                .collect(Collectors.joining())
                .getBytes(UTF_8);
        assertThatCode(() -> matchPaths(IgnoreFile.parseRules(rule, "/data/a")))
            .as("seed %d, rule %s", seed, new String(rule, UTF_8))
            .doesNotThrowAnyException();
        acceptedCount += IgnoreFile.parseRules(rule, "/data/a").rules().size();
      }
      assertThat(acceptedCount).isGreaterThan(RULES_PER_SEED / 4);
    }
  }

  private static void matchPaths(IgnoreFile rules) {
    for (String path : PATHS) {
      rules.ignoresPath(path, false, Tier.LOCK);
      rules.ignoresPath(path, true, Tier.SYNCED);
    }
  }
}
