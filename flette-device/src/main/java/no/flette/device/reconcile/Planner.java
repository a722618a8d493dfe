package no.flette.device.reconcile;

import static no.flette.core.SmallLists.hasMatch;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Predicate;
import java.util.stream.Stream;
import no.flette.core.Dot;
import no.flette.core.DotSet;
import no.flette.core.Hash;
import no.flette.core.Item;
import no.flette.core.PathView;
import no.flette.core.Projection;
import no.flette.core.Sibling;
import no.flette.core.Version;
import no.flette.device.index.rows.Entry;
import no.flette.device.index.rows.LocalFile;
import no.flette.device.index.rows.Snapshot;
import no.flette.device.reconcile.Operation.Target;
import org.jspecify.annotations.Nullable;

/**
 * Decides the next operations for one path and its copies. Pure.
 *
 * <p>The caller plans again after the operations, until none is left. A file that shows a live
 * version is replaced or removed only once another file shows that version, so no version is ever
 * out of sight.
 */
public final class Planner {
  /** Why the file under the path's own name must stay as it is. */
  public enum HoldReason {
    NONE,
    /** It may still be unchanged, so a newer version appears as an incoming copy. */
    IN_USE,
    /** The same for a file that has moved. It stays that file, whatever its successor's bytes. */
    IN_USE_AND_MOVED,
    /** It has new content, so every other version appears as a conflict copy. */
    MODIFIED
  }

  /**
   * The facts that a plan depends on.
   *
   * @param copies the local files at {@code entry.copyPaths()}
   * @param heldHash the content of the held file, if known; a version with it needs no copy
   * @param isTaken whether a path belongs to something other than a copy of this entry
   */
  public record Input(
      Entry entry,
      Map<String, LocalFile> copies,
      String deviceName,
      HoldReason hold,
      @Nullable Hash heldHash,
      Predicate<String> isTaken) {}

  /** The files that {@code input} calls for. Each operation of a large conflict depends on all. */
  private record Layout(Input input, Projection projection, Map<String, Target> desiredCopies) {}

  private Planner() {}

  public static Plan planPath(Input input) {
    Entry entry = input.entry();
    List<Operation> unheld =
        planOperations(
            new Input(
                entry, input.copies(), input.deviceName(), HoldReason.NONE, null, input.isTaken()));
    if (unheld.isEmpty() && (entry.getMain() != null || !entry.isLive())) {
      return Plan.COMPLETE;
    }
    List<Operation> operations =
        new ArrayList<>(input.hold() == HoldReason.NONE ? unheld : planOperations(input));
    // The name of a copy depends on the dot of its version, which the seal assigns.
    operations.removeIf(operation ->
        operation.target() != null
            && operation.target().copy() != null
            && operation.getVersion().dot().isProvisional());
    return new Plan(
        keepNewestCopy(entry, operations), false, hasMatch(unheld, Operation::removesDirectory));
  }

  /**
   * Returns whether to apply {@code fetched} although its version was replaced during the download.
   * Otherwise a file that changes faster than it downloads would never arrive (I12).
   *
   * @param current the row at the path of {@code fetched}
   * @param plan the current plan of {@code entry}
   */
  public static boolean isWorthFinishing(
      Operation fetched, @Nullable LocalFile current, Entry entry, Plan plan) {
    Target target = Objects.requireNonNull(fetched.target());
    return !target.isUnpublished()
        && !target.isDirectory()
        && isReplaced(entry, target.getVersionDots())
        && fetched.expectsBaseOf(current)
        && (current == null || !target.isShownBy(current))
        && plan.operations().stream()
            .anyMatch(next ->
                needsFile(next)
                    && next.target() != null
                    && Objects.equals(next.target().copy(), target.copy()));
  }

  /**
   * For the same reason, the newest copy of a replaced version stays until its successor is shown.
   */
  private static List<Operation> keepNewestCopy(Entry entry, List<Operation> operations) {
    if (operations.size() > 1 && operations.stream().anyMatch(Planner::needsFile)) {
      operations.stream()
          .filter(operation -> operation.target() == null)
          .flatMap(operation -> Stream.ofNullable(operation.previous()))
          .filter(copy -> copy.copy() != null && isReplaced(entry, copy.base()))
          .max(Comparator.comparingLong(copy -> copy.version() == null ? 0 : copy.version().rank()))
          .ifPresent(copy -> operations.removeIf(operation -> copy.equals(operation.previous())));
    }
    return operations;
  }

  private static boolean needsFile(Operation operation) {
    return operation.needsStaging() && operation.getVersion().item() instanceof Item.File;
  }

  private static boolean isReplaced(Entry entry, DotSet dots) {
    return entry.getLive().stream().noneMatch(version -> dots.containsDot(version.dot()));
  }

  static List<Operation> planOperations(Input input) {
    Entry entry = input.entry();
    Projection projection =
        Projection.projectVersions(entry.getLive(), input.deviceName(), entry.childCount() > 0);
    Map<String, Target> desiredCopies = listDesiredCopies(input, projection);
    Layout layout = new Layout(input, projection, desiredCopies);
    List<Operation> operations = new ArrayList<>(1);
    desiredCopies.forEach(
        (path, target) -> addOperation(operations, layout, path, input.copies().get(path), target));
    // A path that is occupied by another path's copy waits until that copy has moved.
    LocalFile main = entry.getMain();
    Target mainTarget = getMainTarget(entry.view(), projection);
    // An open document that already has the bytes of a version replaces that with its next save.
    boolean isHeldRebase =
        input.hold() == HoldReason.IN_USE
            && main != null
            && main.isPublished()
            && !main.isDirectory()
            && mainTarget != null
            && mainTarget.isShownBy(main);
    if (isHeldRebase
        || (input.hold() == HoldReason.NONE && (entry.local() == null || main != null))) {
      addOperation(operations, layout, entry.path(), main, mainTarget);
    }
    input
        .copies()
        .forEach((path, copy) -> {
          if (!desiredCopies.containsKey(path)) {
            addOperation(operations, layout, path, copy, null);
          }
        });
    return operations;
  }

  private static @Nullable Target getMainTarget(PathView view, Projection projection) {
    Sibling main = projection.main();
    if (projection.isDirectory()) {
      return new Target(
          null, view.selectDirectories(), main == null ? null : main.version(), false);
    }
    return main == null
        ? null
        : new Target(null, view.selectVersions(main.dots()), main.version(), false);
  }

  private static Map<String, Target> listDesiredCopies(Input input, Projection projection) {
    List<Sibling> siblings = new ArrayList<>(projection.copies());
    if (input.hold() != HoldReason.NONE) {
      if (projection.main() != null && !projection.isDirectory()) {
        siblings.add(projection.main());
      }
      LocalFile main = input.entry().getMain();
      siblings.removeIf(sibling ->
          (main != null && main.base().containsAll(sibling.dots()))
              || Snapshot.getHash(sibling.version().item()).equals(input.heldHash()));
    }
    LocalFile.Copy copy =
        new LocalFile.Copy(
            input.entry().path(),
            input.hold() != HoldReason.NONE
                && input.hold() != HoldReason.MODIFIED
                && !projection.isConflict());
    Map<String, Target> targets = new LinkedHashMap<>();
    PathView view = input.entry().view();
    DotSet shownDots = siblings.isEmpty() ? DotSet.EMPTY : view.getVersionDots();
    for (Sibling sibling : siblings) {
      targets.put(
          chooseCopyPath(copy, sibling.version(), input.isTaken().or(targets::containsKey)),
          new Target(
              copy, view.selectVersions(sibling.dots(), shownDots), sibling.version(), false));
    }
    return targets;
  }

  /** An ordinary file can have a copy's name; the copy then takes a name with another hash. */
  private static String chooseCopyPath(
      LocalFile.Copy copy, Version version, Predicate<String> isTaken) {
    for (int attempt = 0; ; attempt++) {
      String path = copy.getPath(version, attempt);
      if (!isTaken.test(path)) {
        return path;
      }
    }
  }

  private static void addOperation(
      List<Operation> operations,
      Layout layout,
      String path,
      @Nullable LocalFile current,
      @Nullable Target target) {
    if (current == null) {
      if (target != null) {
        operations.add(new Operation(path, null, target));
      }
    } else if (target != null && target.isShownBy(current)) {
      if (!current.view().equals(target.view())) {
        operations.add(new Operation(path, current, target));
      }
    } else if (current.isDirectory() || isExpendable(layout, path, current, target)) {
      // No swap turns a file into a directory or back, so that takes a removal first.
      boolean changesKind = target != null && target.isDirectory() != current.isDirectory();
      operations.add(new Operation(path, current, changesKind ? null : target));
    }
  }

  /**
   * Returns whether each live version that {@code file} shows stays visible without it. That
   * includes one that has its content under another dot.
   */
  private static boolean isExpendable(
      Layout layout, String path, LocalFile file, @Nullable Target replacement) {
    for (Version version : layout.input().entry().getLive()) {
      Dot dot = version.dot();
      if ((file.base().containsDot(dot) || file.snapshot().hasContentOf(version.item()))
          && (replacement == null || !replacement.getVersionDots().containsDot(dot))
          && !isShownElsewhere(layout, path, version)) {
        return false;
      }
    }
    return true;
  }

  private static boolean isShownElsewhere(Layout layout, String path, Version version) {
    Input input = layout.input();
    LocalFile main = input.entry().getMain();
    if (!path.equals(input.entry().path())) {
      // A copy yields to the main file only if that is going to keep the version.
      boolean isInMain =
          main != null
              && main.base().containsDot(version.dot())
              && (input.hold() != HoldReason.NONE || isMainVersion(layout, version));
      if (isInMain || Snapshot.getHash(version.item()).equals(input.heldHash())) {
        return true;
      }
    }
    return layout.desiredCopies().keySet().stream()
        .filter(copyPath -> !copyPath.equals(path))
        .map(input.copies()::get)
        .anyMatch(copy -> copy != null && copy.base().containsDot(version.dot()));
  }

  private static boolean isMainVersion(Layout layout, Version version) {
    Sibling main = layout.projection().main();
    return main != null && main.dots().containsDot(version.dot());
  }
}
