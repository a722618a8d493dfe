package no.flette.device.filter;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import no.flette.core.IgnoreRules;
import no.flette.core.IgnoreRules.Tier;
import no.flette.core.PathKeys;
import no.flette.platform.Errors;
import no.flette.platform.TextFiles;
import org.eclipse.jgit.ignore.FastIgnoreRule;
import org.jspecify.annotations.Nullable;

/**
 * One version of a {@code .fletteignore} file: gitignore syntax, without regard to letter case.
 *
 * @param rules those of the lines that have a meaning, in order of precedence: the last line first
 * @param problem the first fault in the file
 * @param isUnreadable whether its read has failed, so that it may cover any path
 */
record IgnoreFile(List<Rule> rules, @Nullable String problem, boolean isUnreadable) {
  static final int MAX_BYTES = 64 << 10;

  private static final Pattern INNER_BYTE_ORDER_MARK = Pattern.compile("[^\\s\\ufeff]\\ufeff\\S");

  /** A rule, with its normalized {@code pattern} without the negation sign. */
  record Rule(String pattern, FastIgnoreRule matcher) {
    boolean isNegation() {
      return matcher.getNegation();
    }

    /**
     * A synced lock file would mark its document as open on every device, so {@code !*.xlsx} must
     * not cover {@code ~$a.xlsx}. Lock and metadata files need a pattern that is specific to them.
     */
    boolean canOverride(Tier tier, boolean isDirectory) {
      if (tier == Tier.SYNCED || tier == Tier.TEMPORARY) {
        return true;
      }
      String exampleName = PathKeys.getName(pattern.replaceFirst("/$", "")).replace('*', 'x');
      return IgnoreRules.classifyName(exampleName, isDirectory) == tier;
    }
  }

  IgnoreFile(List<Rule> rules, @Nullable String problem) {
    this(rules, problem, false);
  }

  static IgnoreFile ofReadError(IOException error) {
    return new IgnoreFile(List.of(), Errors.describeError(error), true);
  }

  /** Reverses {@link #formatPatterns}. */
  static IgnoreFile ofPatterns(List<String> patterns) {
    List<Rule> rules = new ArrayList<>();
    for (String text : patterns) {
      try {
        rules.add(IgnoreSyntax.compileRule(text.substring(1), text.startsWith("!")));
      } catch (IOException e) {
        return new IgnoreFile(
            List.copyOf(rules), "the stored rule '" + text + "' " + e.getMessage());
      }
    }
    return new IgnoreFile(List.copyOf(rules), null);
  }

  List<String> formatPatterns() {
    return rules.stream().map(rule -> (rule.isNegation() ? "!" : "+") + rule.pattern()).toList();
  }

  /** Returns true only if these rules ignore every path that {@code other} ignores. */
  boolean coversAllOf(IgnoreFile other) {
    return rules.stream().noneMatch(Rule::isNegation) && Set.copyOf(rules).containsAll(other.rules);
  }

  /** Returns the root, and each prefix of a pattern that ends before a separator. */
  Stream<String> streamNamedDirectories() {
    return rules.stream()
        .map(rule -> rule.pattern().replaceAll("^/|/$", ""))
        .flatMap(pattern -> Stream.iterate(pattern, path -> !path.isEmpty(), PathKeys::getParent))
        .map(PathKeys::getParent);
  }

  static IgnoreFile ofProblem(String problem) {
    return new IgnoreFile(List.of(), problem);
  }

  static IgnoreFile ofOversizedFile(long size) {
    return ofProblem("the file has " + size + " bytes; the limit is " + MAX_BYTES);
  }

  /** {@code rootPath} is the absolute path of the working copy, or empty if it has none. */
  static IgnoreFile parseRules(byte[] bytes, String rootPath) {
    List<String> lines;
    try {
      lines = TextFiles.decodeLines(bytes);
    } catch (IOException e) {
      return ofProblem(Errors.describeError(e));
    }
    List<Rule> rules = new ArrayList<>();
    String problem = null;
    for (int index = lines.size() - 1; index >= 0; index--) {
      String line = Selection.foldPath(lines.get(index));
      if (INNER_BYTE_ORDER_MARK.matcher(lines.get(index)).find()) {
        problem =
            "line "
                + (index + 1)
                + " has a byte-order mark where two files were joined; start a new line there";
      }
      if (IgnoreSyntax.isRule(line)) {
        try {
          rules.add(IgnoreSyntax.parseRule(line, Selection.foldPath(rootPath)));
        } catch (IOException e) {
          problem = "line " + (index + 1) + " " + e.getMessage();
          IgnoreSyntax.parseLiteralRule(line).ifPresent(rules::add);
        }
      }
    }
    return new IgnoreFile(List.copyOf(rules), problem);
  }

  /**
   * Returns whether these rules, on top of the default ones, ignore {@code foldedPath} itself. The
   * caller checks its ancestors.
   *
   * @param tier the default treatment of the path's name
   */
  boolean ignoresPath(String foldedPath, boolean isDirectory, Tier tier) {
    for (Rule rule : rules) {
      if (rule.matcher().isMatch(foldedPath, isDirectory, true)
          && (!rule.isNegation() || rule.canOverride(tier, isDirectory))) {
        return !rule.isNegation();
      }
    }
    return tier != Tier.SYNCED;
  }
}
