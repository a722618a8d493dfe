package no.flette.device.filter;

import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import no.flette.core.PathKeys;
import no.flette.platform.PastedText;
import org.eclipse.jgit.ignore.FastIgnoreRule;

/**
 * Parses one line of an ignore file. Gitignore syntax accepts almost any text, so a rule in another
 * notation would silently match nothing. Such a rule is normalized if it has only one plausible
 * meaning, and rejected otherwise.
 */
final class IgnoreSyntax {
  /** Matching backtracks, so its time is exponential in this number. */
  private static final int MAX_WILDCARDS_PER_RULE = 6;

  /**
   * Each wildcard that is not last multiplies the worst matching time by up to the name's length.
   */
  private static final int MAX_BACKTRACKING_WILDCARDS = 3;

  /** Syncthing's flags for letter case and deletion. Neither changes what a rule matches here. */
  private static final Pattern SYNCTHING_FLAGS =
      Pattern.compile("^(!?)(?:\\(\\?[di]{1,2}\\)){1,2}");

  private static final Pattern INCLUDE_DIRECTIVE = Pattern.compile("#include [^\\s.]*+\\.\\S++");

  /** The escapes in which the backslash cannot be a Windows separator. */
  private static final Pattern ESCAPE =
      Pattern.compile("(?<=^|[/ ])\\\\[#!\\[]|\\\\[ \\]]|\\\\\\[(?=[^\\\\]*\\\\])");

  private static final Pattern BRACKET_EXPRESSION =
      Pattern.compile(
          "\\[(?!:)(?:\\[:(?:al(?:num|pha)|blank|cntrl|x?digit|graph|lower|print|punct|space|upper|word):]|[^\\[\\]/])++]");

  private static final Pattern CHARACTER_CLASS_START = Pattern.compile("\\[:[a-z]{2}");

  private static final Pattern SYSTEM_DIRECTORY =
      Pattern.compile("/(data|export|opt|root|tmp|usr|var)(/[^*]*+)?");

  private static final String ABSOLUTE_PATH_MESSAGE =
      "looks like an absolute path; write the path from the folder's root without a leading '/', such as 'Render/cache/'";

  private record Ambiguity(Pattern pattern, String message) {
    Ambiguity(String regex, String message) {
      this(Pattern.compile(regex), message);
    }
  }

  private static final List<Ambiguity> AMBIGUITIES =
      List.of(
          new Ambiguity("\\\\", "has a backslash; separate directories with '/'"),
          new Ambiguity(
              "^([a-z]:|~|\\$(home|pwd|env:\\w++|\\{\\w++})|%\\w++%)/|//|(^|/)\\.\\.?(/|$)",
              "is not a path relative to the folder's root, such as 'Render/cache/'"),
          new Ambiguity(
              "^/(home|users|volumes|mnt|srv|(run/)?media/[^/]++/[^/]++)/[^/*]++/[^/]",
              ABSOLUTE_PATH_MESSAGE),
          new Ambiguity(
              "^([-+•–—] |--(ex|in)clude\\b|ignore ?=|syntax:|(glob|re|regexp|path|sh|fm|pp):\\S|[]^]|#include )",
              "starts with a list marker or another tool's prefix; write only the pattern, or put '**/' before such a name"),
          new Ambiguity(
              "[\\p{Cc}\\p{Zl}\\p{Zp}\\ufffd&&[^\\t]]",
              "has a control or replacement character; type the rule again"),
          new Ambiguity(
              "\\s#(?!\\d)",
              "has a comment after the rule; move it to its own line, or write '\\#' in a name"),
          new Ambiguity("[\"“”]", "has a quotation mark; write one rule per line, without quotes"),
          new Ambiguity(
              "(\\.\\w++|/)[,; ]++\\*\\.|/[,; ]|[,;]$|[|\\t]|\\{[^{},]*+,[^{}]*+}",
              "has a list of patterns; write one rule per line"));

  private IgnoreSyntax() {}

  /** Returns whether the case-folded {@code line} is neither blank nor a comment. */
  static boolean isRule(String line) {
    String text = line.strip();
    return !text.isEmpty() && (!text.startsWith("#") || INCLUDE_DIRECTIVE.matcher(text).matches());
  }

  /**
   * Parses a case-folded {@code line} that {@link #isRule}.
   *
   * @param rootPath the case-folded absolute path of the working copy, or empty if it has none
   * @throws IOException with a message that continues "line N"
   */
  static IgnoreFile.Rule parseRule(String line, String rootPath) throws IOException {
    String text =
        SYNCTHING_FLAGS.matcher(PastedText.removeQuotes(line.strip())).replaceFirst("$1").strip();
    boolean isNegation = text.startsWith("!");
    String pattern =
        (isNegation ? PastedText.removeQuotes(text.substring(1).strip()) : text)
            .replaceFirst("^\\./", "/");
    if (pattern.endsWith("\\") && line.contains(pattern + " ")) {
      pattern += " ";
    }
    checkNameLengths(pattern);
    String unescaped = ESCAPE.matcher(pattern).replaceAll("x");
    for (Ambiguity ambiguity : AMBIGUITIES) {
      if (ambiguity.pattern().matcher(unescaped).find()) {
        throw new IOException(ambiguity.message());
      }
    }
    if (isBelowRoot(pattern, rootPath)) {
      throw new IOException(ABSOLUTE_PATH_MESSAGE);
    }
    checkWildcards(pattern);
    checkCharacterClasses(unescaped);
    return compileRule(pattern, isNegation);
  }

  /** Another device's root usually has the name of {@code rootPath}, below a system directory. */
  private static boolean isBelowRoot(String pattern, String rootPath) {
    if (rootPath.isEmpty()) {
      return false;
    } else if (pattern.startsWith(rootPath + "/")) {
      return pattern.length() > rootPath.length() + 1;
    }
    String rootName = rootPath.substring(rootPath.lastIndexOf('/')) + "/";
    int start = pattern.indexOf(rootName, 1);
    return start >= 0
        && pattern.length() > start + rootName.length()
        && SYSTEM_DIRECTORY.matcher(pattern.substring(0, start)).matches();
  }

  /**
   * Returns a rule that covers at least what gitignore syntax makes of a refused {@code line}. Its
   * author may have meant that, and release 0.1.0 applied it, so its paths must stay ignored.
   */
  static Optional<IgnoreFile.Rule> parseLiteralRule(String line) {
    String pattern = line.strip();
    if (pattern.startsWith("!")
        || countWildcards(pattern.replace("**", "*")) > MAX_WILDCARDS_PER_RULE) {
      return Optional.empty();
    }
    String widened =
        Arrays.stream(pattern.split("/", -1))
            .map(IgnoreSyntax::mergeWildcards)
            .collect(Collectors.joining("/"));
    try {
      checkNameLengths(widened);
      return Optional.of(compileRule(widened, false));
    } catch (IOException _) {
      return Optional.empty();
    }
  }

  /** Joins the first wildcards of {@code name} until it can be matched in bounded time. */
  private static String mergeWildcards(String name) {
    String merged = name;
    while (hasExcessiveBacktracking(merged)) {
      merged = merged.replaceFirst("\\*[^*]*+\\*", "*");
    }
    return merged;
  }

  private static boolean hasExcessiveBacktracking(String name) {
    return countWildcards(name) - (name.endsWith("*") ? 1 : 0) > MAX_BACKTRACKING_WILDCARDS;
  }

  static IgnoreFile.Rule compileRule(String pattern, boolean isNegation) throws IOException {
    FastIgnoreRule rule;
    try {
      // Paths are matched in lower case.
      rule =
          new FastIgnoreRule((isNegation ? "!" : "") + pattern.replace("[:upper:]", "[:lower:]"));
    } catch (RuntimeException e) {
      // JGit throws unchecked exceptions for some malformed bracket expressions.
      throw new IOException("is not a valid pattern", e);
    }
    if (rule.isEmpty()) {
      throw new IOException("is not a valid pattern");
    }
    return new IgnoreFile.Rule(pattern, rule);
  }

  /** The recursion depth of a match grows with the length of a bracket expression. */
  private static void checkNameLengths(String pattern) throws IOException {
    if (Arrays.stream(pattern.split("/", -1))
        .anyMatch(name -> name.length() > PathKeys.MAX_NAME_BYTES)) {
      throw new IOException("has a name of more than " + PathKeys.MAX_NAME_BYTES + " characters");
    }
  }

  private static void checkCharacterClasses(String pattern) throws IOException {
    if (CHARACTER_CLASS_START.matcher(BRACKET_EXPRESSION.matcher(pattern).replaceAll("x")).find()) {
      throw new IOException(
          "has a character class that is unknown or lacks its outer brackets; write it like '[[:digit:]]'");
    }
  }

  private static void checkWildcards(String pattern) throws IOException {
    if (countWildcards(pattern.replace("**", "*")) > MAX_WILDCARDS_PER_RULE) {
      throw new IOException("has more than " + MAX_WILDCARDS_PER_RULE + " wildcards");
    }
    if (Arrays.stream(pattern.split("/", -1)).anyMatch(IgnoreSyntax::hasExcessiveBacktracking)) {
      throw new IOException(
          "has more than " + MAX_BACKTRACKING_WILDCARDS + " wildcards before the end of one name");
    }
  }

  private static long countWildcards(String text) {
    return text.chars().filter(character -> character == '*').count();
  }
}
