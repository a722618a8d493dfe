package no.flette.device.filter;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.util.List;
import java.util.stream.Stream;
import no.flette.core.IgnoreRules.Tier;
import no.flette.simulation.fuzz.Fuzzer;
import no.flette.simulation.fuzz.Mutator;
import org.junit.jupiter.api.Test;

class IgnoreFileFuzzTest {
  @Test
  void fuzzRulesAndMatching() throws IOException {
    Fuzzer.fuzzDecoder(
        Stream.of(
                "\ufeff*.LOG\r\n# note\r\n!keep.log \r\nm\u00e5l/",
                "/a/**/b?[0-9].d*g\n\\#x\n",
                "a/[!b-c]*/")
            .map(text -> text.getBytes(UTF_8))
            .toList(),
        Mutator::mutateBytes,
        bytes -> {
          IgnoreFile rules = IgnoreFile.parseRules(bytes);
          for (String path :
              List.of("a", "a/x/b11.dwg", "keep.log", "m\u00e5l/" + "x".repeat(255))) {
            rules.ignoresPath(path, false, Tier.LOCK);
            rules.ignoresPath(path, true, Tier.SYNCED);
          }
        });
  }
}
