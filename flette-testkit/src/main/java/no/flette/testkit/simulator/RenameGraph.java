package no.flette.testkit.simulator;

import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Stream;
import no.flette.core.PathKeys;

/**
 * The users' renames, and the paths to which they can carry a version.
 *
 * <p>Whether a rename is published as a move, or as a delete and a create, depends on what the
 * device had scanned and merged. No user sees that, so the graph allows both. {@link RaceRunner}
 * checks the exact outcomes from known states.
 */
final class RenameGraph {
  /** One rename of a file, or of a directory with everything below it. */
  static final class Rename {
    final String source;
    final String target;
    final boolean isDirectory;

    /** The machine whose user made it. */
    String machine = "";

    /**
     * Whether an application used its paths, the device could not read them, or they had an
     * inherited change, before its acknowledgement.
     */
    boolean isAmbiguous;

    /** Whether neither an inode number nor an event of the watcher may relate the two names. */
    boolean isUntraceable;

    private Rename(String source, String target, boolean isDirectory) {
      this.source = source;
      this.target = target;
      this.isDirectory = isDirectory;
    }

    private Stream<String> mapPath(String path, String from, String to) {
      return path.equals(from) || (isDirectory && path.startsWith(from + "/"))
          ? Stream.of(to + path.substring(from.length()))
          : Stream.empty();
    }
  }

  private final List<Rename> renames = new ArrayList<>();

  /** A directory's {@code target} must be new and below no source, which keeps the graph finite. */
  Rename addRename(String source, String target, boolean isDirectory) {
    renames.add(new Rename(source, target, isDirectory));
    return renames.getLast();
  }

  /** Returns {@code path} and every path that renames connect it with, in either direction. */
  Set<String> listConnectedPaths(String path) {
    return listConnectedPaths(path, renames);
  }

  /** Returns {@code path} and where the renames of others than {@code machine} lead from it. */
  Set<String> listNewPaths(String path, String machine) {
    return computeClosure(
        path,
        name ->
            renames.stream()
                .filter(rename -> !rename.machine.equals(machine))
                .flatMap(rename -> rename.mapPath(name, rename.source, rename.target)));
  }

  /** Returns whether {@code version} was written at {@code path}, or can follow renames to it. */
  boolean canAppearAt(Write version, String path) {
    if (version.path.equals(path)
        || version.deferredPaths.contains(path)
        || version.earlyPaths.contains(path)) {
      return true;
    }
    if (renames.isEmpty()
        || !(hasSameExtension(version.path, path) || regainsExtension(version, path))) {
      return false;
    }
    // No user renames a file to the name of a copy.
    if (!WorkingCopyReader.removeCopyMarkers(path).equals(path)
        && !PathKeys.getName(path).equals(PathKeys.getName(version.path))) {
      return false;
    }
    // A rename that is known to have carried the version has a write of its own for its target.
    List<Rename> usable = new ArrayList<>(renames);
    if (!version.isRepeatable) {
      version.renameTargets.stream()
          .filter(target -> target.renameSources.size() == 1)
          .forEach(target -> usable.remove(target.rename));
    }
    Set<String> connected = listConnectedPaths(version.path, usable);
    // Only as an edit of a file that another user has renamed can it return to a former path.
    listRenameAncestors(version).stream()
        .filter(ancestor -> ancestor.path.equals(path))
        .filter(ancestor -> !version.replacesFile || ancestor.machine.equals(version.machine))
        .forEach(ancestor -> usable.remove(ancestor.rename));
    return usable.stream()
        .flatMap(rename -> rename.mapPath(path, rename.target, rename.source))
        .anyMatch(connected::contains);
  }

  /**
   * A device defers a rename while the file has a local change, and meanwhile shows newer versions
   * as copies beside the old name. Allows that if {@code path} is one of the file's names.
   */
  void allowCopyBeside(Write version, String path) {
    if (hasSameExtension(version.path, path) && listConnectedPaths(path).contains(version.path)) {
      version.deferredPaths.add(path);
    }
  }

  /**
   * A version can arrive before the earlier rename of its directory. Allows it at {@code path}
   * until the devices converge, if renames of directories lead from there to where it was saved.
   */
  void allowOldDirectory(Write version, String path) {
    Function<String, Stream<String>> listTargets =
        name ->
            renames.stream()
                .filter(rename -> rename.isDirectory)
                .flatMap(rename -> rename.mapPath(name, rename.source, rename.target));
    if (computeClosure(path, listTargets).contains(version.path)) {
      version.earlyPaths.add(path);
    }
  }

  /** Returns {@code version} and the writes that may be the same version under other names. */
  static List<Write> listAliases(Write version) {
    return computeClosure(
            version, w -> Stream.concat(w.renameSources.stream(), w.renameTargets.stream()))
        .stream()
        .filter(alias ->
            hasSameExtension(alias.path, version.path) || regainsExtension(alias, version.path))
        .toList();
  }

  /**
   * Returns the writes whose paths {@code version} has left. Of several possible sources, one at
   * another path may be the target of a concurrent rename, which may win.
   */
  static Set<Write> listOldNames(Write version) {
    Set<Write> oldNames =
        computeClosure(
            version,
            write ->
                write.renameSources.stream()
                    .filter(source ->
                        write.renameSources.size() == 1
                            || (write.rename != null
                                && PathKeys.isWithin(source.path, write.rename.source))));
    oldNames.remove(version);
    return oldNames;
  }

  /**
   * Returns whether the file of {@code alias} had the extension of {@code path}, and got it back
   * after an edit and before the publication of {@code alias}. A device publishes that as one move
   * and an edit.
   */
  private static boolean regainsExtension(Write alias, String path) {
    long endSequence = Math.min(alias.publishedSequence, alias.acknowledgedSequence);
    Function<Write, Stream<Write>> listSuccessors =
        write ->
            Stream.concat(write.possibleChildren.stream(), write.renameTargets.stream())
                .filter(next -> next.machine.equals(alias.machine) && next.sequence < endSequence);
    return listRenameAncestors(alias).stream().anyMatch(old -> hasSameExtension(old.path, path))
        && computeClosure(alias, listSuccessors).stream()
            .anyMatch(target ->
                target.rename != null
                    && target.contentId != alias.contentId
                    && hasSameExtension(target.path, path));
  }

  /** Returns {@code version} and the writes that it may have been renamed from. */
  private static Set<Write> listRenameAncestors(Write version) {
    return computeClosure(version, write -> write.renameSources.stream());
  }

  private static Set<String> listConnectedPaths(String start, List<Rename> renames) {
    return computeClosure(
        start,
        path ->
            renames.stream()
                .flatMap(rename ->
                    Stream.concat(
                        rename.mapPath(path, rename.source, rename.target),
                        rename.mapPath(path, rename.target, rename.source))));
  }

  /** Nothing follows a change of the extension, such as a rename to a backup name. */
  static boolean hasSameExtension(String first, String second) {
    return getExtension(first).equals(getExtension(second));
  }

  private static String getExtension(String path) {
    int dotIndex = path.lastIndexOf('.');
    return dotIndex > path.lastIndexOf('/') ? path.substring(dotIndex) : "";
  }

  static <T> Set<T> computeClosure(T start, Function<T, Stream<T>> listNeighbors) {
    Set<T> visited = new LinkedHashSet<>(List.of(start));
    for (List<T> pending = new ArrayList<>(visited); !pending.isEmpty(); ) {
      listNeighbors.apply(pending.removeLast()).filter(visited::add).forEach(pending::add);
    }
    return visited;
  }
}
