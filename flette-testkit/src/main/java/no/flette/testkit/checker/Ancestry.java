package no.flette.testkit.checker;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import no.flette.core.PathKeys;

/**
 * Every version of a run with the operations that displaced it. It uses no vector and prunes
 * nothing: a version is dead exactly if some operation took it out of a working copy.
 */
final class Ancestry {
  /** The allowed difference between the clocks of two machines. */
  static final long CLOCK_TOLERANCE_MILLIS = 250;

  /** The operations that have one required outcome against a concurrent rename. */
  private static final Set<OperationKind> MOVE_KINDS =
      Set.of(
          OperationKind.SAVE_BY_SWAP,
          OperationKind.SAVE_IN_PLACE,
          OperationKind.SAVE_OPEN_DOCUMENT,
          OperationKind.DELETE,
          OperationKind.RENAME,
          OperationKind.RENAME_DIRECTORY);

  /** Content at a path. A resolution writes content again, so there can be several writers. */
  static final class Version {
    final FileContent key;

    /** The original writer first. */
    final List<Operation> writers = new ArrayList<>();

    /** The operations that may have written the content again, concurrently with a displacer. */
    final Set<Operation> possibleWriters = new HashSet<>();

    /** The removals of other versions that may have kept this one as a conflict copy. */
    final Set<Operation> choices = new HashSet<>();

    /** The renames of a main file that may have moved this version as one of its copies. */
    final Set<Operation> ownerRenames = new HashSet<>();

    final List<Operation> displacers = new ArrayList<>();

    /** The resolutions of its path whose devices provably did not show it during the call. */
    final Set<Operation> concurrentResolutions = new HashSet<>();

    /** Whether the content was written at another path, and has followed a rename to this one. */
    boolean hasFollowedRename;

    /** The directory rename that the content's writer had applied, and that this path lacks. */
    Optional<Operation> skippedRename = Optional.empty();

    Version(FileContent key) {
      this.key = key;
    }

    @Override
    public String toString() {
      return key + " by " + writers.getFirst();
    }
  }

  final RenamedPaths paths;
  private final Map<FileContent, Version> versions = new LinkedHashMap<>();
  private final Map<String, List<Version>> versionsByPath = new HashMap<>();
  private final Map<String, List<Version>> versionsByContentId = new HashMap<>();
  private final List<Operation> renames = new ArrayList<>();
  private final Set<String> operationIds = new HashSet<>();

  /** Resolutions and incomplete operations, which may displace more than they recorded. */
  private final List<Operation> inexactOperations = new ArrayList<>();

  private final Map<String, List<Operation>> inexactOperationsByPath = new HashMap<>();

  Ancestry(List<Operation> operations) {
    paths = new RenamedPaths(operations);
    for (Operation operation : operations) {
      operationIds.add(operation.start().id());
      if (!operation.isExact()) {
        inexactOperations.add(operation);
      }
      if (operation.getKind().isSave()) {
        addVersion(new FileContent(operation.start().path(), operation.start().id()), operation);
      } else if (operation.getKind().isRename()) {
        renames.add(operation);
        operation.written().forEach(written -> addVersion(written.toVersionKey(), operation));
      }
    }
    for (Operation operation : operations) {
      if (operation.getKind() == OperationKind.RESOLVE) {
        findVersion(new FileContent(operation.start().path(), operation.start().target()))
            .ifPresent(version -> version.writers.add(operation));
      }
      for (FileContent displaced : operation.displaced()) {
        // Deleting an incoming copy deletes nothing.
        findVersion(displaced)
            .filter(_ -> !FileNames.isIncomingCopy(displaced.file()))
            .ifPresent(version -> version.displacers.add(operation));
      }
    }
  }

  Collection<Version> listVersions() {
    return versions.values();
  }

  List<Version> listVersions(String path) {
    return versionsByPath.getOrDefault(path, List.of());
  }

  /** Returns the version that a file shows, or nothing if no operation explains the file. */
  Optional<Version> findVersion(FileContent shown) {
    FileContent key = shown.toVersionKey();
    Version version = versions.get(key);
    if (version != null || !operationIds.contains(key.contentId())) {
      return Optional.ofNullable(version);
    }
    for (Operation rename : inexactOperations) {
      if (rename.getKind().isRename() && FileNames.isWithin(key.file(), rename.start().target())) {
        return Optional.of(addVersion(key, rename));
      }
    }
    for (Version source : versionsByContentId.getOrDefault(key.contentId(), List.of())) {
      if (paths.canFollow(source.key.file(), shown.file())) {
        Version moved = addVersion(key, source.writers.getFirst());
        moved.hasFollowedRename = true;
        return Optional.of(moved);
      }
    }
    for (Version source : versionsByContentId.getOrDefault(key.contentId(), List.of())) {
      Optional<Operation> rename = paths.findSkippedRename(source.key.file(), shown.file());
      if (rename.isPresent()) {
        Version moved = addVersion(key, source.writers.getFirst());
        moved.hasFollowedRename = true;
        moved.skippedRename = rename;
        return Optional.of(moved);
      }
    }
    return Optional.empty();
  }

  /** Returns {@code version} and the same content under the other names of its file. */
  List<Version> listAliases(Version version) {
    String origin = paths.findOrigin(version.key.file());
    return versionsByContentId.getOrDefault(version.key.contentId(), List.of()).stream()
        .filter(alias -> paths.findOrigin(alias.key.file()).equals(origin))
        .toList();
  }

  /** Returns the renames that can change the path of {@code version}. */
  List<Operation> listRenames(Version version) {
    String origin = paths.findOrigin(version.key.file());
    return renames.stream().filter(rename -> canAffect(rename, origin)).toList();
  }

  /** Returns the choices that can keep {@code version}: it or a successor must be deleted. */
  List<Operation> listChoicesAgainstDelete(Version version) {
    List<Operation> choices =
        listAliases(version).stream().flatMap(alias -> alias.choices.stream()).toList();
    return choices.isEmpty() || isDeletedLater(version.key.contentId()) ? choices : List.of();
  }

  /**
   * Returns whether a choice has kept {@code ancestor} against a delete, and a choice or a rename
   * has kept {@code descendant} or a version between them. Any other successor hides it.
   */
  boolean areBothKept(Version ancestor, Version descendant) {
    return !listChoicesAgainstDelete(ancestor).isEmpty()
        && listVersions(descendant.key.file()).stream()
            .filter(middle -> middle.equals(descendant) || isAncestor(middle, descendant))
            .filter(middle -> isAncestor(ancestor, middle))
            .anyMatch(middle ->
                !listChoicesAgainstDelete(middle).isEmpty()
                    || (isDeletedLater(middle.key.contentId())
                        && (listAliases(middle).size() > 1
                            || !listRepeatedWriters(middle).isEmpty())));
  }

  /** Returns the renames that can keep {@code version} at its path against a delete. */
  List<Operation> listOwnerRenamesAgainstDelete(Version version) {
    String name = PathKeys.getName(version.key.file());
    return listAliases(version).stream()
        .flatMap(alias -> alias.ownerRenames.stream())
        .filter(rename -> PathKeys.getName(rename.start().target()).equals(name))
        .filter(_ -> isDeletedLater(version.key.contentId()))
        .toList();
  }

  /** Returns whether the content, or an edit that descends from it, was deleted. */
  boolean isDeletedLater(String contentId) {
    return isDeletedLater(contentId, new HashSet<>());
  }

  private boolean isDeletedLater(String contentId, Set<String> visitedIds) {
    return visitedIds.add(contentId)
        && versionsByContentId.getOrDefault(contentId, List.of()).stream()
            .flatMap(alias -> alias.displacers.stream())
            .filter(displacer -> !displacer.isMove())
            .anyMatch(displacer ->
                !displacer.getKind().isSave()
                    || isDeletedLater(displacer.start().id(), visitedIds));
  }

  /** Returns the operations that may have written {@code version} again, under any name. */
  List<Operation> listRepeatedWriters(Version version) {
    return listAliases(version).stream()
        .flatMap(
            alias -> Stream.concat(alias.writers.stream().skip(1), alias.possibleWriters.stream()))
        .toList();
  }

  /**
   * Returns the displacers of {@code version}, and those under other names that must follow renames
   * to it: edits, and deletes inside a renamed directory.
   */
  List<Operation> listCertainDisplacers(Version version) {
    List<Version> aliases = listAliases(version);
    List<Operation> displacers =
        aliases.stream().flatMap(alias -> alias.displacers.stream()).toList();
    if (aliases.stream().noneMatch(alias -> alias.writers.getFirst().getKind().isRename())) {
      // No user has moved this content, so no rename can preserve it.
      return displacers;
    }
    Set<OperationKind> kinds = new HashSet<>();
    displacers.forEach(displacer -> kinds.add(displacer.getKind()));
    boolean isOneVersion =
        MOVE_KINDS.containsAll(kinds)
            && !kinds.containsAll(List.of(OperationKind.RENAME, OperationKind.DELETE))
            && aliases.stream().allMatch(alias -> alias.writers.getFirst().isPublishedAlone())
            && displacers.stream()
                .allMatch(
                    other -> other.isPublishedAlone() && !FileNames.isCopy(other.start().path()));
    return displacers.stream()
        .filter(displacer ->
            version.displacers.contains(displacer)
                || (isOneVersion
                    && !displacer.getKind().isRename()
                    && !isDeletedElsewhere(displacer, version)))
        .toList();
  }

  /** Returns whether {@code operation} worked on a path whose origin is {@code origin}. */
  boolean canAffect(Operation operation, String origin) {
    return FileNames.isWithin(origin, paths.findOrigin(operation.start().path()));
  }

  List<Operation> listInexactOperations(Version version) {
    return inexactOperationsByPath.computeIfAbsent(
        paths.findOrigin(version.key.file()),
        origin ->
            inexactOperations.stream().filter(operation -> canAffect(operation, origin)).toList());
  }

  /** Returns the earliest time at which what {@code writer} wrote may have lost its last name. */
  long findFirstDisplacementMillis(Version version, Operation writer) {
    List<Operation> inexact = new ArrayList<>(listInexactOperations(version));
    inexact.removeAll(version.concurrentResolutions);
    List<Operation> aliasDisplacers = new ArrayList<>();
    long writeMillis = writer.getStartMillis();
    for (Version alias : listAliases(version)) {
      if (!alias.equals(version)) {
        alias.displacers.stream()
            .filter(displacer ->
                canFollowRename(displacer, alias, writer)
                    || hasFollowingEdit(version, alias, displacer))
            .forEach(aliasDisplacers::add);
      }
      // A rename keeps the version, so whatever displaced it before the rename counts too.
      if (writer.getKind().isRename()) {
        writeMillis = Math.min(writeMillis, alias.writers.getFirst().getStartMillis());
      }
    }
    long firstMillis = Long.MAX_VALUE;
    for (List<Operation> candidates : List.of(version.displacers, aliasDisplacers, inexact)) {
      for (Operation operation : candidates) {
        if (!operation.equals(writer)
            && !operation.isMove()
            && operation.endMillis() + CLOCK_TOLERANCE_MILLIS >= writeMillis) {
          firstMillis = Math.min(firstMillis, operation.getStartMillis());
        }
      }
    }
    return firstMillis;
  }

  /** Returns whether a chain of edits leads from {@code ancestor} to {@code descendant}. */
  boolean isAncestor(Version ancestor, Version descendant) {
    long limitMillis = descendant.writers.getFirst().endMillis() + CLOCK_TOLERANCE_MILLIS;
    Set<Version> visited = new HashSet<>();
    Deque<Version> pending = new ArrayDeque<>(List.of(ancestor));
    while (!pending.isEmpty()) {
      Version version = pending.pop();
      for (Operation edit : version.displacers) {
        Version child = versions.get(new FileContent(version.key.file(), edit.start().id()));
        if (child != null
            && edit.hasBase()
            && edit.getStartMillis() <= limitMillis
            && visited.add(child)) {
          pending.push(child);
        }
      }
    }
    return visited.contains(descendant);
  }

  /**
   * Returns whether {@code displacer} of {@code alias} can also remove what {@code writer} wrote. A
   * renamed file survives a delete of its old name.
   */
  private static boolean canFollowRename(Operation displacer, Version alias, Operation writer) {
    return displacer.isEdit()
        || !displacer.isIsolated()
        || !displacer.displaced().contains(alias.key)
        || writer.getKind() != OperationKind.RENAME
        || !writer.displaced().contains(alias.key);
  }

  /**
   * Returns whether what {@code edit} or a successor wrote was deleted under another name, together
   * with the entry whose rename led to {@code renamed}. That version then survives.
   */
  private boolean isDeletedElsewhere(Operation edit, Version renamed) {
    boolean isFileRenamed =
        listAliases(renamed).stream()
            .anyMatch(alias -> alias.writers.getFirst().getKind() == OperationKind.RENAME);
    return versionsByContentId.getOrDefault(edit.start().id(), List.of()).stream()
        .filter(alias -> !alias.key.file().equals(renamed.key.file()))
        .flatMap(alias -> alias.displacers.stream())
        .filter(displacer -> !displacer.isMove())
        .anyMatch(displacer ->
            displacer.getKind().isSave()
                ? isDeletedElsewhere(displacer, renamed)
                : isFileRenamed || displacer.getKind() == OperationKind.DELETE_DIRECTORY);
  }

  /**
   * A renamed file needs no protection from {@code delete} if an edit of {@code oldName} that the
   * delete had not seen has followed to its new name.
   */
  private boolean hasFollowingEdit(Version renamed, Version oldName, Operation delete) {
    return listVersions(renamed.key.file()).stream()
        .filter(other -> other.hasFollowedRename)
        .map(other ->
            versions.getOrDefault(
                new FileContent(oldName.key.file(), other.key.contentId()),
                listAliases(other).getFirst()))
        .anyMatch(edit -> !edit.displacers.contains(delete) && !isAncestor(edit, oldName));
  }

  private Version addVersion(FileContent key, Operation writer) {
    // A directory can be renamed while both a copy and the main file show one version.
    Version existing = versions.get(key);
    if (existing != null) {
      return existing;
    }
    Version version = new Version(key);
    version.writers.add(writer);
    versions.put(key, version);
    versionsByPath.computeIfAbsent(key.file(), _ -> new ArrayList<>()).add(version);
    versionsByContentId.computeIfAbsent(key.contentId(), _ -> new ArrayList<>()).add(version);
    return version;
  }
}
