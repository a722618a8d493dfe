package no.flette.device.filter;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import no.flette.platform.TextFiles;
import org.eclipse.jgit.ignore.FastIgnoreRule;
import org.eclipse.jgit.ignore.IgnoreNode;

/** The rules of a {@code .fletteignore} file: gitignore syntax, without regard to letter case. */
final class IgnoreFile {
  static final int MAX_BYTES = 64 << 10;

  /** Matching backtracks, so its time is exponential in this number. */
  private static final int MAX_WILDCARDS_PER_RULE = 6;

  /**
   * Each wildcard that is not last multiplies the worst matching time by up to the name's length.
   */
  private static final int MAX_BACKTRACKING_WILDCARDS = 3;

  private final IgnoreNode rules;

  private IgnoreFile(IgnoreNode rules) {
    this.rules = rules;
  }

  static IgnoreFile parseRules(byte[] bytes) throws IOException {
    List<String> lines = TextFiles.decodeLines(bytes);
    List<FastIgnoreRule> rules = new ArrayList<>();
    for (int index = 0; index < lines.size(); index++) {
      String line = Selection.foldPath(lines.get(index));
      if (line.isBlank() || line.startsWith("#")) {
        continue;
      }
      if (line.replace("**", "*").chars().filter(character -> character == '*').count()
          > MAX_WILDCARDS_PER_RULE) {
        throw new IOException(
            "line " + (index + 1) + " has more than " + MAX_WILDCARDS_PER_RULE + " wildcards");
      }
      if (Arrays.stream(line.split("/", -1))
          .anyMatch(IgnoreFile::hasTooManyBacktrackingWildcards)) {
        throw new IOException(
            "line %d has more than %d wildcards before the end of one name"
                .formatted(index + 1, MAX_BACKTRACKING_WILDCARDS));
      }
      // In gitignore syntax this is an escape, but as typed on Windows it is a separator.
      if (line.matches("(?U)(.*[^\\\\])?\\\\(\\w.*)?")) {
        throw new IOException(
            "line " + (index + 1) + " has a backslash; separate directories with '/'");
      }
      FastIgnoreRule rule = new FastIgnoreRule(line);
      if (rule.isEmpty()) {
        throw new IOException("line " + (index + 1) + " is not a valid pattern");
      }
      rules.add(rule);
    }
    return new IgnoreFile(new IgnoreNode(rules));
  }

  /** Returns whether the rules match {@code path} itself; the caller checks its ancestors. */
  boolean matchesPath(String path, boolean isDirectory) {
    return Objects.equals(rules.checkIgnored(Selection.foldPath(path), isDirectory), true);
  }

  private static boolean hasTooManyBacktrackingWildcards(String name) {
    long wildcardCount = name.chars().filter(character -> character == '*').count();
    return wildcardCount - (name.endsWith("*") ? 1 : 0) > MAX_BACKTRACKING_WILDCARDS;
  }
}
