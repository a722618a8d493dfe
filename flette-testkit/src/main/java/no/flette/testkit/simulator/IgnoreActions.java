package no.flette.testkit.simulator;

import java.io.IOException;
import java.util.List;
import java.util.Objects;
import no.flette.core.PathKeys;

/** Users' edits of the ignore file, and files that its rules must keep off the grid. */
final class IgnoreActions {
  static final String FILE_NAME = ".fletteignore";
  static final String INVALID_RULE = "*a*b*c*d*e*f*g*h*i*j*k*l*\n";

  private static final String SECRET_PREFIX = "secret-";
  private static final String IGNORED_DIRECTORY = "d";
  private static final String DIRECTORY_RULE = "/" + IGNORED_DIRECTORY + "/\n";

  private final RunContext context;
  private boolean hasDirectoryRule;

  /** Unlike {@link #hasDirectoryRule}, this is never reset. */
  private boolean hadDirectoryRule;

  /** Whether an ignore file was deleted, or saved with an older time than an earlier one. */
  private boolean hasLostVersion;

  private long maxModifiedNanos = Long.MIN_VALUE;

  IgnoreActions(RunContext context) {
    this.context = context;
  }

  static boolean isSecret(String path) {
    return path.startsWith(SECRET_PREFIX);
  }

  /** Returns whether {@code path} is the ignore file, a copy of it, or a secret. */
  static boolean isOwnFile(String path) {
    return path.contains(FILE_NAME) || isSecret(path);
  }

  /**
   * Returns whether some device may have a rule that hides {@code path}, under any of its names.
   */
  boolean mayBeIgnored(String path) {
    return hasDirectoryRule && isCoveredByRule(path);
  }

  /** Returns whether {@code path} may have been ignored by a rule that no user has edited away. */
  boolean mayBeUncovered(String path) {
    boolean mayHaveLostRule =
        hasLostVersion
            || context.workstations.stream()
                .anyMatch(other ->
                    other.indexResetSequence > 0
                        || other.removedDirectories.stream().anyMatch(this::isCoveredByRule));
    return mayHaveLostRule && (isSecret(path) || (hadDirectoryRule && isCoveredByRule(path)));
  }

  private void writeRules(Workstation workstation, String rules) throws IOException {
    workstation.device.writeText(FILE_NAME, rules);
    long modifiedNanos =
        Objects.requireNonNull(workstation.disk.statPath(FILE_NAME)).modifiedNanos();
    hasLostVersion |= modifiedNanos < maxModifiedNanos;
    maxModifiedNanos = Math.max(maxModifiedNanos, modifiedNanos);
  }

  private boolean isCoveredByRule(String path) {
    return context.history.renames.listConnectedPaths(path).stream()
        .anyMatch(name -> PathKeys.isWithin(name, IGNORED_DIRECTORY));
  }

  /** Creates a file that a rule on this disk ignores. No user ever removes such a rule. */
  void createSecret(Workstation workstation) throws IOException {
    String rules = readRules(workstation);
    List<String> secretRules = rules.lines().filter(IgnoreActions::isSecret).toList();
    int id = context.contents.allocateId();
    String rule = SECRET_PREFIX + id + "-*";
    if (secretRules.isEmpty() || context.drawChance(0.5)) {
      writeRules(workstation, rules + rule + "\n");
    } else {
      rule = context.chooseElement(secretRules);
      // The device may have installed the rule without a sync so far.
      workstation.disk.syncPaths(List.of(FILE_NAME, ""));
    }
    String path = rule.replace("*", id + ".xlsx");
    context.world.traceMessage(workstation.name + " creates " + path);
    workstation.device.writeText(path, path);
  }

  /** Adds or removes an invalid rule, or one for a directory with synced files. */
  void toggleRule(Workstation workstation) throws IOException {
    String rule = context.chooseElement(List.of(INVALID_RULE, DIRECTORY_RULE));
    // The rules would also hide files from the audit's reader.
    if (context.scenario.hasAudit()) {
      return;
    }
    hasDirectoryRule |= rule.equals(DIRECTORY_RULE);
    context.workstations.forEach(Workstation::excuseHiddenDeletes);
    String rules = readRules(workstation);
    rules = rules.contains(rule) ? rules.replace(rule, "") : rules + rule;
    context.world.traceMessage(workstation.name + " sets the rules " + rules.lines().toList());
    writeRules(workstation, rules);
    hadDirectoryRule |= hasDirectoryRule;
  }

  /** Deletes the secrets whose rule a restored backup has overwritten. */
  void deleteUncoveredSecrets(Workstation workstation) throws IOException {
    String rules = readRules(workstation);
    for (String path : workstation.device.listEntries().keySet()) {
      if (isSecret(path) && !rules.contains(path.substring(0, path.lastIndexOf('-') + 1))) {
        workstation.disk.deleteFile(path);
      }
    }
  }

  /** Deletes all secrets and ignore files, and returns whether there were any. */
  boolean deleteOwnFiles() throws IOException {
    boolean hasDeleted = false;
    for (Workstation workstation : context.workstations) {
      for (String path : workstation.device.listEntries().keySet()) {
        if (isOwnFile(path)) {
          context.world.traceMessage(workstation.name + " deletes " + path);
          workstation.runStep(() -> workstation.disk.deleteFile(path));
          hasDeleted = true;
          hasLostVersion = true;
        }
      }
    }
    return hasDeleted;
  }

  /** Call once all devices have converged without an ignore file. */
  void forgetRules() {
    hasDirectoryRule = false;
  }

  private static String readRules(Workstation workstation) throws IOException {
    return workstation.disk.statPath(FILE_NAME) == null
        ? ""
        : workstation.device.readText(FILE_NAME);
  }
}
