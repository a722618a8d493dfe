package no.flette.core;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.params.provider.Arguments.arguments;

import java.nio.charset.StandardCharsets;
import java.text.Normalizer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.CharRange;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;

class PathKeysTest {
  @ParameterizedTest
  @CsvSource({"a, '', a", "a/b, a, b", "a/b/c.dwg, a/b, c.dwg"})
  void splitsAndJoins(String path, String parent, String name) {
    assertThat(PathKeys.getParent(path)).isEqualTo(parent);
    assertThat(PathKeys.getName(path)).isEqualTo(name);
    assertThat(PathKeys.joinPath(parent, name)).isEqualTo(path);
  }

  @Test
  void composesNorwegianLetters() {
    assertThat(PathKeys.normalizePath("Ma\u030alestokk/æø")).isEqualTo("Målestokk/æø");
  }

  @Property
  void normalizesLikeTheJdk(@ForAll @CharRange(from = 0, to = 0x310) String text) {
    assertThat(PathKeys.normalizePath(text))
        .isEqualTo(Normalizer.normalize(text, Normalizer.Form.NFC));
  }

  @Test
  void indexOrderIsTheByteOrderOfIndexKeys() {
    List<String> names =
        List.of("a", "a b", "a.b", "ab", "å", "\uff21", "\ud83d\ude00", "\ud83d\ude01");
    List<String> paths = new ArrayList<>(names);
    paths.add("");
    for (String parent : names) {
      names.forEach(
          name -> Collections.addAll(paths, parent + "/" + name, "a/" + parent + "/" + name));
    }

    assertThat(paths.stream().sorted(PathKeys::compareInIndexOrder))
        .containsExactlyElementsOf(
            paths.stream()
                .sorted(
                    Comparator.comparing(
                        (String path) ->
                            PathKeys.getIndexKey(path).getBytes(StandardCharsets.UTF_8),
                        Arrays::compareUnsigned))
                .toList());
  }

  static Stream<String> listValidPaths() {
    return Stream.of(
        "Målestokk/Plan 1:100.pdf",
        "Bygg A.S./Tilbud ",
        "back\\slash",
        "...",
        "😀",
        "a/.flette",
        ".flette2",
        "€".repeat(255),
        "x".repeat(PathKeys.MAX_NAME_BYTES),
        "a/".repeat(PathKeys.MAX_DEPTH - 1) + "a",
        ("å".repeat(511) + "/").repeat(4) + "abcd");
  }

  @ParameterizedTest
  @MethodSource("listValidPaths")
  void acceptsValidPath(String path) {
    assertThat(PathKeys.findProblem(path)).isEmpty();
  }

  static Stream<Arguments> listInvalidPaths() {
    return Stream.of(
        arguments("", "is empty"),
        arguments("/a", "empty component"),
        arguments("a/", "empty component"),
        arguments("a//b", "empty component"),
        arguments(".", "\".\""),
        arguments("a/./b", "\".\""),
        arguments("../a", "\"..\""),
        arguments("a/..", "\"..\""),
        arguments("a\0b", "NUL"),
        arguments("a\u030a", "NFC"),
        arguments("a\ud83d", "surrogate"),
        arguments("\ude00\ud83d", "surrogate"),
        arguments(".flette", "reserved"),
        arguments(".FLETTE/index", "reserved"),
        arguments(".fl\u200cette/index", "reserved"),
        arguments("\ufeff.flette\ufe0f/index", "reserved"),
        arguments(".flette. /index", "reserved"),
        arguments(".flette::$INDEX_ALLOCATION/index", "reserved"),
        arguments(".flette\\index", "reserved"),
        arguments("Flette~1/index", "reserved"),
        arguments(".\ufb02ette/index", "reserved"),
        arguments("å".repeat(513), "1024 bytes"),
        arguments("a/".repeat(PathKeys.MAX_DEPTH) + "a", "257 components"),
        arguments(("å".repeat(511) + "/").repeat(4) + "abcde", "4096 bytes"));
  }

  @ParameterizedTest(name = "{index}: {1}")
  @MethodSource("listInvalidPaths")
  void namesCauseOfInvalidPath(String path, String expectedCause) {
    assertThat(PathKeys.findProblem(path)).get().asString().contains(expectedCause);
  }
}
